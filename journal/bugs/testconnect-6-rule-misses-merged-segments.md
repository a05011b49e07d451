# testconnect-6: a rule's length missed the segments that GRO had merged

**Found by** the review of the connectors. The nftables rule for bursts of consecutive ACK segments from one prefix dropped 0.5% of them.

**Cause.** The search preferred the length to the source, and every ingress TCP term got a length. nftables sees the merged buffer.

**Fix.** A term of data segments is searched again without lengths, and takes the result if few sources separate it as well. Such a term gets no further length.

Omitting every length that the samples do not need was rejected on paper. A small baseline can lack a set of flags by chance, and the rule would then drop all such segments of the clients.

**Tests.** `TestRuleForFewSourcesDropsMergedSegments`, and [`ingress_rule_after_gro.py`](../process-tests.md).

**Cost.** A second search for such a term.

**Open.** A flood from many sources needs its length, and nftables cannot read the segment size of a merged buffer. The table has a warning, and is still loaded, since it works on spoofed segments, which are not consecutive. `TestKnownBugRuleThatNeedsALengthMissesMergedSegments` shows it.

**No fix is possible in nftables.** Six merged segments of 200 bytes and one client's segment of 1,200 have the same headers and length at every hook, since even the `ingress` hook follows GRO. Only the buffer's segment size differs, and no expression reads it. Listing the multiples of the length would therefore drop clients' segments, in a share that the samples cannot measure, because they do not say which segments GRO joins.
