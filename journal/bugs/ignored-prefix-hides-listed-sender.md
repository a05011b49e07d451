# A wide `sflow.ignore` prefix hid a sender that `exporters` lists

The manual says that the longest prefix of `exporters` and `ignore` applies. That held for the agent address, but any ignored prefix sufficed for the source address.

With `exporters: [192.0.2.192/28]` and `ignore: [192.0.2.0/24]`, a switch that sends from 192.0.2.201 and states its loopback as the agent address was neither counted nor reported. The answers were complete without it. The same held for a second device with a cloned agent address.

`Config.isIgnored` now applies one rule to both addresses, so such a sender degrades the edge, and the log names its agent address. Test: `TestShorterIgnoredPrefixHidesNoListedSender`.
