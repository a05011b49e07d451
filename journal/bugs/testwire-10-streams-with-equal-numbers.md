# testwire-10: the stop of one of two streams with one identity is unmarked

**Open.** Found by the second review of the inputs, as a missed case of [inputs-6](inputs-6-sflow-second-stream.md).

**How it showed.** Two pmacct processes, one for each direction, had the default sub-agent ID. They started together under equal packet rates, so their datagram numbers stayed close. After the inbound one stopped, ingress was a complete 0 for 5,000 packets in each epoch.

**Cause.** The edge takes a number that is used again for a restart, so both streams are one exporter, which the survivor keeps active.

**Failed attempt.** I let a reused number of at least 64, from the same sender and clock, start a second exporter.

| Case | With the change | Without |
| --- | --- | --- |
| The stop, with pmacct | Partial in 3 of 3 runs. In 2, the upper bound was still too low: 300 and 2,744. | Complete |
| Both processes running | False loss in every epoch, in 2 of those runs | Complete after the first epoch, in one run |
| One healthy stream that repeats one number, in a replay | Degraded from a minute later to the end of the replay | Complete |

Numbers that are this close do not say which stream a datagram belongs to, so the two exporters mixed their samples and loads. The last row adds a new fault, and I undid the change.

Marking every edge that sees reused numbers was not built. It would degrade such pairs while their counts are right, and the evidence ends with the stop, so a restart of the edge would forget it.

**Test.** `TestKnownBugStopOfAStreamWithTheNumbersOfAnotherIsUnmarked`. With a sub-agent ID for each process, the review saw the stop marked, with a valid bound.

**A lead of the same review** is no bug of the edge. With `pcap_interfaces_map` naming one interface in both directions, ingress was doubled. I decoded the datagrams without an edge: at a rate of 1, pmacct 1.7.7 exported 296 of 300 received packets twice, from one source with the same interfaces, and no sent packet.

## Fixed later, by a declaration

See [sFlow declarations](../sflow-declarations.md). `TestSharedSubAgentDegradesUntilTheOperatorClearsIt` replaces the expected failure.
