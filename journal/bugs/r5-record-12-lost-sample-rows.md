# record-12 and inputs-11: sample rows lost at a leave and at a restart

| Bug | Found by | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- | --- |
| record-12 | The tester of records | A leaving host's last rows stayed `samples_not_retained` if its relay was cut off just after its last summary. | The relay still answered pings, so the link was found silent only after 15 s, and the rows had 5 s. | Last rows wait 2 s for a relay, and then go to the leader on a connection of their own. A shard counts a repeated block once. | `TestLeavingHostDeliversItsRowsPastARelayThatIsCutOff` |
| inputs-11 | The tester of inputs | The epoch of a restart with `pin_directory` had a complete summary and no rows. | The handover had the epoch's tables and not its samples, so the sample memory discarded the epoch. | The handover has the samples, thinned to 131,072. | `TestRestartsKeepTheSamplesOfTheirEpoch`, `TestThinnedPartKeepsItsEpochUnbiased` |

The samples are outside the handover's format description, so a restart from or to 069217c1 still keeps its epoch, without rows. On a hot edge the thinning widens the bounds of pulls for that one epoch.

My first test of record-12 passed without the fix: it waited for the complete answer before the cut, and the rows had arrived by then.
