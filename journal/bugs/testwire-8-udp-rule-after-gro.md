# testwire-8: a UDP rule's length missed the datagrams that GRO had merged

**Found by** the second review of the inputs, as a missed case of [testconnect-6](testconnect-6-rule-misses-merged-segments.md).

**How it showed.** The service's socket had `UDP_GRO`, or the interface `rx-udp-gro-forwarding`. The nftables rule for bursts from one prefix tested a length, dropped 0.1% of them, and had no warning.

**Cause.** The search and the warning took only TCP for mergeable.

**Fix.** Both now include UDP, apart from later fragments. A term that few sources separate as well omits its length.

**Tests.** The case `own-port` of `TestRuleForFewSourcesDropsMergedSegments`, and [`udp_rule_after_gro.py`](../process-tests.md).

**Cost.** A second search for a UDP term with a length. Every UDP table with a length has the warning, also on a host that merges no UDP, since the coordinator does not know the sockets' options.

**Open, and marked in the table.** A flood from many sources needs its length, for which nftables has no fix, as with TCP. `TestKnownBugRuleThatNeedsALengthMissesMergedSegments` shows both protocols.
