# A test of late alerts failed when an epoch ended during it

- **Found by:** a run of CI at a load average of 218.
- **How it showed:** `TestEpochThatIsTooOldGivesItsRuleAnError` still had its error in the last step. It passed at every phase of a minute when it ran alone.
- **Cause:** by reading, each step read the wall clock, so a slow run could pass a boundary between two steps, and a further minute then became too old. I did not reproduce it.
- **Fix:** the steps of the package's fixture count from one reading of the clock. The test's limits are unchanged.
