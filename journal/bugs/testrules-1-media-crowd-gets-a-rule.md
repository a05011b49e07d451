# testrules-1: the crowd of a media service got a rule that dropped it

**Found by** the review of the last fixes to rules. It is a regression of the fix of testsecond-3.

**Symptom.** An RTP server with 1,000 packets/s returned from an outage with 61,000, and got `protocol=udp dst_addr=V`. After a reboot of its edge, six times its traffic was enough.

**Cause.** One length or random ports were taken for the mark of a generator, but every media service has one of them. That mark excused the older baseline as a probe, and waived the need for the oldest one.

**Fix.** A probe must also be at most a tenth of its baseline. Without the oldest baseline, the rule needs other traffic of the victim in the searched one, and no more than a probe in any other. The review suggested only the second of these two conditions. That leaves a rule for a server that returns from a reboot together with its crowd.

**Test.** Four cases of `TestRuleSparesWhatAnyBaselineShows`, and [`media_crowd_gets_rule.py`](../process-tests.md).

**Cost.** A plain UDP flood is `ordinary` after a trickle on an otherwise quiet victim. For 130 s after an edge starts, it is `inconclusive` on such a victim, or if it began in a baseline. A media service can still get an unproved rule if it was under a tenth of its host's traffic and returns with 50 times its own. `TestKnownBugCrowdGetsARuleOrFloodGetsNone` shows that.

[The entry of testalerts-2](testalerts-2-crowd-after-service-outage.md) says why older baselines, the egress and the stored history do not settle what remains.

That rule is now [printed commented out](../unproved-rules.md), and `TestRuleThatCouldDropAServiceIsCommentedOut` replaces the expected failure.
