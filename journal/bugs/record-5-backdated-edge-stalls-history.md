# record-5: an edge that is dated a month back stalls history

- **Found by:** the review of the record.
- **How it showed:** on a young shard, ranges lacked an acknowledged summary for over 20 minutes.
- **Cause:** the writer recorded 259,200 empty epochs backward, one command each, before any changed epoch.
- **Fix:** changed epochs come first. History grows back only to its oldest summary, or by the day that a spool holds. A range names the edge as `not_recorded` before that.
- **Test:** `TestBackdatedEnrollmentDelaysNoChangedEpoch`.
- **Cost:** roll-ups and late summaries still wait for up to 8,640 such commands.
- **Tried and rejected:** the lowest priority for the growth. Each earlier epoch deletes its minute and hour, which would be rolled up again in between, and the horizon would pass epochs whose summaries are still in a spool.
