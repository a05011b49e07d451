# An entry in the form ::ffff:a.b.c.d never matches

**Cause.** In `dst_addr`, that form is a key of its own, which a forged IPv6 packet can have (`alerts-17-mapped-destination.md`). An entry of `thresholds` or `except` was normalized as such a key, and so matched no IPv4 traffic.

**Fix.** An entry names the IPv4 address, since such lists come from the logs of dual-stack servers. The forged IPv6 key then has the rule's default threshold. A rule's `key` and its filters are unchanged, because answers must be able to name that key.

**Test.** `TestMappedAddressInAnEntryNamesTheIPv4Address`.
