# testsecond-3: a trickle made a UDP flood a flash crowd

**Found by** the review of the follow-up changes. It is a regression of the fix of testalerts-2.

**Symptom.** A server with only TCP had 250 packets/s of UDP in the oldest baseline. A UDP flood of 50,000 packets/s is then `ordinary`, even to random ports, and one that is 90% NTP reflection is `inseparable`. Release 2b44958 gives each a rule. The alert itself fires.

**Cause.** To spare a service that returns from an outage, any older baseline in which a term has 1% of the traffic now vetoes the rule. `mayBeService` in `describe.go` needs no common port for that, and the veto ignores how much larger the flood is.

**Fix.** Older matches are taken for a probe, and the rule is called unproved, if two things hold. The term has one length or random ports, and the flood has 50 times their rate (the term itself 10 times).

The review suggested requiring a common destination port, and keeping any rule that has a known vector. Both were rejected on paper. The first gives a rule to a media relay that returns from an outage, and none to the flood on port 80. The second drops a service that returns during a reflection. The ratio alone would drop a small service with a large crowd. Each of the three is now a case of the test.

**Test.** `TestRuleSparesWhatAnyBaselineShows`, and [`probe_makes_flood_ordinary.py`](../process-tests.md).

**Cost.** A service of one length or of random ports gets an unproved rule if it returns from an outage with 50 times its traffic. A flood of many lengths on one port is still `ordinary` after a trickle, since its samples are those of a small service and its crowd. `TestKnownBugCrowdGetsARuleOrFloodGetsNone` shows both.

[The entry of testalerts-2](testalerts-2-crowd-after-service-outage.md) says why older baselines, the egress and the stored history do not settle what remains.
