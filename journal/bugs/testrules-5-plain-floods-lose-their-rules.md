# testrules-5: two plain floods lost their rules

**Found by** the review of the last fixes to rules. Both are regressions of the second pass at testalerts-2.

**Symptom.** The second pulse of a DNS reflection with replies of 400 to 540 bytes was `ordinary`. With `sample_retention: 1m`, a UDP flood of many lengths on one port is always `inconclusive`.

**Cause.** Any DNS replies of up to 560 bytes passed for those of a resolver that returns from an outage. And a term that may be a service needs the baseline of 130 s earlier, which such an edge never has.

**Fix.** Replies count as a resolver's only if over 1% of them have up to 300 bytes. A resolver gets many short replies, and a reflection fills its replies.

**Test.** A case of `TestRuleSparesWhatAnyBaselineShows`, and [`plain_flood_loses_rule.py`](../process-tests.md).

**Cost.** A service that gets only DNS replies of over 300 bytes can get an unproved rule after an outage.

**Open: the short retention** (`TestKnownBugShortRetentionWithholdsTheRuleOfAUDPFlood`, and the script with `--retention`). With the baselines that such an edge gives, the samples are also those of a QUIC service that returns beside a web service. Undoing the fix would drop that service, which is worse than a flood that has its alert and terms but no rule.

The review suggested the oldest retained epoch. That was not tried in code. A draw does not say whether an edge lacks an epoch through its retention or a restart, so a younger baseline would also count after a reboot, and lie in the outage that follows it. A fix needs the edges to report their retention in a draw. The default retention is not affected.

**The reported retention would not be a fix either** (argued, not coded). Take two edges that have run for an hour with `sample_retention: 1m`. On one, a UDP flood starts. On the other, a QUIC service returns with its crowd after 70 s. Both have the same retention and the same samples, and the second is `inconclusive` today. A younger oldest baseline gives both a rule.

The coordinators' history is longer, but it has only the pushed dimensions, which lack the protocol and the address. It cannot tell QUIC from HTTPS on port 443, nor one server's port 80 from another's. Keeping older samples for draws would ignore the setting.
