# A regained rule skipped the floods of the outage

**Found by** the model test of alerts, seed 1019.

**Trigger.** Shard 0 starts empty, or from a backup that precedes a rule, and regains the rule from another shard's catalog. A flood falls into the outage.

**Symptom.** No alert fired, and the rule had no error.

**Cause.** The rule had no evaluation, so it began with the newest epoch, as a new rule does.

**Fix.** It begins with the epoch after the configuration's last change. As after a restore, alerts since then can fire again as late ones. The rule may be older than that change, but no shard knows by how much.

**Test.** `TestRegainedRuleEvaluatesTheEpochsSinceItWasConfigured`.
