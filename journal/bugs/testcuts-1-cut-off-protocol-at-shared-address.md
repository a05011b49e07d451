# testcuts-1: a cut-off protocol gave a shared address's packets to the wrong customer

Found by the review of cut-off headers.

**How it showed.** With a map that has port rows and no protocol row, IPv6 packets whose copy ends inside the extension headers counted for the enclosing row's customer, in a complete answer.

**Cause.** The lookup took an absent port for a hidden one only if the packet stated a protocol with ports, or the table had a protocol row. Loss had covered the mistake until [testcapture-1](testcapture-1-cut-off-fields-as-loss.md) removed it.

**Fix.** A packet with neither a port nor a protocol is undecided wherever a restricted row applies.

**Tests.** `TestPacketWithoutProtocolAndPortIsUndecidedAtSharedAddress` and [`shared_address_cut_protocol.py`](../process-tests.md). `TestLookupMatchesLinearScanOfPortRows` had exempted exactly this case, and no longer does.

**Cost.** None.

The script's live mode once gave an upper bound of 1,961 for 2,000 packets. It sampled about one packet in seven, and six further runs showed the bound to be the ordinary 95% one of the undecided count. The script now sets a contract that samples every packet, with the same check.
