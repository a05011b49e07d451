# testcapture-2: an sFlow IP record replaced a tunnel's inner keys

Found by the review of capture, as a regression of [testfeeds-2](testfeeds-2-cut-off-fields.md).

**How it showed.** A header had a balancer's inner ports but not the flags, and the agent added an IP record of the outer packet, with the same destination. Port 443 was a complete 0 for 100,000.

**Cause.** The record was matched by its destination alone, and replaced the whole header. Cut-off inner ports had the same fault before.

**Fix.** The record must agree with every field that the header has. That of a balancer's UDP datagram is never used, since it would also hide that the inner addresses are cut off. A header that ends before a balancer's outer protocol or ports likewise counts as a tunnel whose addresses are unknown.

**Tests.** `TestCutOffFieldIsCountedAndIsNoLoss`, `TestCutOffTunnelIsLoss` and [`analyze_cut_captures.py`](../process-tests.md). A case of `TestDecodesEachSampleOnce` had paired a UDP frame with a TCP record, and now has a UDP record.

**Cost.** An agent that describes the inner packet no longer completes a header that has only the outer one. That sample is loss.
