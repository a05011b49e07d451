# K33: an alert clears while its flood has moved to a missing edge

**Known** from the manual and the model test. It stays open, and `TestExpectedFailureAlertClearsWhileItsFloodIsOnAMissingEdge` shows it.

A flood that has moved to a missing edge gives the coordinators exactly the summaries of one that has ended while an idle edge stopped. The second must clear, since a large fleet always lacks some edge and a held alert hides the key's next flood. No rule on those inputs gets both right. The resolution is marked partial, and the flood fires again, live or late, when the edge reports.

## After a restore

**An alert cleared (fixed).** A restore of an edge's shard lost the summary with its last rate. The edge then looked as if it had been missing all along, and counted as 0. If the last evaluated epoch no longer has the alert's traffic, and only absent summaries explain that, those edges now get the difference, as when that epoch has expired. `TestAlertOutlastsARestoreThatErasesItsCarrier` shows it. It costs one more count in each epoch for a rule with several alerts while an edge is missing. An idle edge that was missing too can hold such an alert until it returns or is removed, unless the alert's evidence excludes it.

Rules that pull were first left out, since two pulls of one epoch can differ. They differ beyond their bounds only if an edge fails one of them, and the answer names that edge. The same test now applies to a pull that every edge with a summary has answered, as the case "pulled" shows. If one has not, it may have been the carrier, and blaming the absent edges would hold the alert for as long as any idle edge is down.

That last case is fixed too. A rule that pulls now stores how many summaries each recent epoch has had in its scope. Only a restore or a correction of the roster lowers that number, whatever the edges answer. `TestPulledAlertOutlastsARestoreIfAnEdgeFailsThePull` shows it, and that an edge which was down all along holds nothing. Treating every absent edge as a suspect was rejected on paper: each restart of a carrier would hold its alert while any idle edge is down. The cost is under 2 kB of state for each such rule. The model test no longer excuses a resolution after a restore, and passed 40 seeds so.

**A regional alert fires (open).** A repeated `fleet update` has lost its date, so a spooled flood of that edge can be in either region. It fires the rule of the backup's region, marked as partial. The summaries do not state a region, so the inputs equal those of a flood from before the update, for which that alert is right. Withholding it would lose that flood's only alert. `TestKnownBugSpooledFloodFiresForTheRegionOfTheBackup` shows it.
