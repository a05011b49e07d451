# testwire-6: pmacct's sent packets counted as ingress

**Found by** the second review of the inputs, with Debian's pmacctd 1.7.7 and its default settings.

**How it showed.** A host received 5,000 packets in an epoch and sent 15,000. Its ingress was a complete 19,920. With outbound capture and `sampled_direction: egress`, the sent packets were still ingress.

**Cause.** pmacct states the device itself as both input and output. The edge took that output for a local delivery, which shows ingress and precedes `sampled_direction`.

**Fix.** Equal interfaces show no direction, as on a one-armed router. `sampled_direction` decides, or the port's other samples; otherwise the sample is loss by `unknown_direction`.

**Tests.** `TestSampleWithoutInterfacesShowsNoDirection` and [`pmacct_direction.py`](../process-tests.md).

**Cost.** An agent that samples only ingress and states the device at both ends was right by chance, and now needs `sampled_direction: ingress`. Its samples cannot be told from those of pmacct's default.

## testlinks-1: a regression of the first version

I had treated two unknown interfaces the same way, on the guess that no common agent sends them. The review of this change read in hsflowd's source that it does, for each received broadcast or multicast, and showed with constructed datagrams that one such sample degraded both directions of a healthy host.

Such a sample is ingress again, unless `sampled_direction` says otherwise. Requiring other samples that name the port was not chosen: a mirror port has none. An agent that states no interface for sent packets would still count them as ingress without that setting; none is known. The cases about hosts in `TestCountsEachPacketOnceInOneDirection` and [`hsflowd_received_multicast.py`](../process-tests.md) show it.
