# testconnect-8 and testconnect-11: printed rules that dropped none of their flood

**Found by** the review of the connectors.

**Behind NAT.** The egress chain had the priority -450 of the ingress one, so it ran before source NAT had written the address and port that the edge samples. It now has 450. The tests are `TestEgressRuleMatchesTheTranslatedAddress` and [`egress_rule_before_nat.py`](../process-tests.md).

**SCTP.** Its term got a port that it did not need, and the port components of Flowspec are defined for TCP and UDP. That is from memory of RFC 8955; no router was tested. Such a term now has a port only where the search needs one, and the Flowspec form then has a warning. The cost is a wider rule, within the same limit of 1%. The test is `TestFlowspecOfSCTPHasPortsOnlyWithAWarning`.

**IPv6 behind an authentication header.** The parser skips that header, and nftables stops at it, so a rule with the inner protocol drops nothing. A sample does not record the header, and nftables has no offset that follows its variable length. The review suggested counting such packets as protocol 51. That was rejected: it would take their ports from every count, and their traffic from each customer that a port decides.

The fix needs neither. A second chain repeats each IPv6 rule with raw offsets for the nine lengths from 16 to 80 bytes, so it also works with the samples of older edges. Linux accepts only a multiple of 8 bytes (`ah6_input`), so any other length is dropped without a test of its ports. The first version used `ah nexthdr`, on which nft 1.0.6 aborts with a failed assertion. The tests are `TestRuleMatchesBehindAnAuthenticationHeader` and [`rule_shapes.py`](../process-tests.md). The cost is up to ten more lines for each IPv6 rule, and one more comparison for each packet that passes.

That Go test was first seen to fail in a later pass, under each of seven mutations of `nftables.go`:

| Mutation | First failure |
| --- | --- |
| No second chain, as before the fix | memcached: 0.0% of the flood dropped |
| Ports read 4 bytes later | memcached: 62.1% |
| No rule for invalid lengths | memcached: 37.9% |
| The length field is too high by 1 | memcached: 62.7%, and 24.5% of the normal traffic |
| No test of ports or flags | memcached: 24.5% of the normal traffic dropped |
| Flags read one byte earlier | invalid flags: 62.1% |
| No rule for a protocol without ports | GRE: 0.0% |

**Open, and marked in the table:** another extension header after the authentication header. Two variable lengths are too many to list. Dropping all such packets was rejected, since destination options there are valid. `TestKnownBugRuleMissesAnExtensionAfterAnAuthenticationHeader` shows it.
