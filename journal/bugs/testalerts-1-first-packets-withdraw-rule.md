# testalerts-1: the first packets of a flood withdrew its rule

**Found by** the review of the alert fixes. 2 of 20 NTP reflections that ramped up on quiet victims were `inseparable`. It was a regression of the fix for alerts-2.

**Cause.** A baseline was excused only for a significant excess of matches, but it withdrew the rule at an estimate of 1%. One sample of the flood was 3% of a small baseline.

**Fix.** A newer baseline is also excused if its excess cannot be measured, and the rule is called unproved. That does not hold for matches on edges that lack the searched baseline, or if a larger flood dilutes the searched one.

Excusing every such baseline was rejected on paper: 50 samples of a service lack its SYNs about one time in ten, and a flood of realistic SYNs would get a rule.

**Test.** `TestRuleSparesWhatAnyBaselineShows`, and [`ramp_on_quiet_victim.py`](../process-tests.md).

**Second pass.** TCP was not excused in the second-newest baseline at all. It now is if clients do not send such packets: invalid flags, or SYNs of up to 46 bytes.

[`restart_withholds_rule.py --flooded`](../process-tests.md) then failed in one of three runs, for another cause. The first epoch after the restart had about 8 samples, so the searched 40% lacked the service, which got a term of its own beside the reflection. A harmful term is now dropped if the others are complete without it (`TestTinyBaselineAddsNoHarmfulTermToAReflection`, in which 5 of 40 searches failed before). That choice reads the samples that measure the bounds, so it can flatter them slightly; the other baselines still check the rule.

**What remains.** A ramp of realistic SYNs, or of segments with ACK or RST, can be `inseparable` on a quiet victim. One such sample in 50 is as likely to be a client's, so the samples cannot decide, and the rule is withheld.

[The entry of testalerts-2](testalerts-2-crowd-after-service-outage.md) says why older baselines, the egress and the stored history do not settle what remains.
