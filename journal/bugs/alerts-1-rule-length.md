# alerts-1: a printed rule had the frame's length less 14, not the IP length

**Found by** the review of the alerts. Behind a tunnel or on a tagged port, the rule for a SYN flood dropped none of the flood and a third or more of the clients' SYNs, while its signature stated 100% and 0%.

**Cause.** A sample had only its frame length. The signature subtracted an Ethernet header, and widened the range for tags only if no client had a nearby length, which is when it matters least.

**Fix.** A sample records `EncapsulationBytes`, from the IP header's own length, and a draw returns the IP length. The search, both shares and the rule use that length. Lengths up to 46 are one value, since padding hides them in offloaded frames and decoded records. An unknown length never selects a flood, and always counts as a match in a baseline. A baseline is no longer limited to the alert's `packet_length`, since another frame length can have the same IP length.

| Option | Outcome |
| --- | --- |
| One range of overheads for each edge and epoch | Rejected on paper: a few direct packets on an edge behind a balancer would make every length ambiguous. |
| A long record for every encapsulated packet | Rejected: a tagged port would keep a third as many samples. |
| Short records share the encapsulation of their chain's first sample | Chosen. |

**Tests.** `TestNftablesDropsTheFloodAndSparesNormalTraffic` with a tag, a tunnel and a mix, and the frame length in `TestRuleSparesWhatAnyBaselineShows`.

**Cost.** One more load and store for each parsed packet. An edge with mixed encapsulations uses long records for a part of its samples. Edges of earlier releases give no length condition, so their fixed-length SYN floods are `inseparable` until they are upgraded.
