# queries-3, record-3, testcore-14: a range from a corrected first epoch gives 404

- **Found by:** the reviews of the queries and of the record.
- **How it showed:** after `fleet update --since` had moved the cluster's first epoch into a minute, and that minute's epochs had expired, every range from the start failed. With several shards it lacked a whole shard.
- **Cause:** the router clamps a range to the catalog's first epoch. History accepted a roll-up only at its start or at the index's first epoch, which never rises.
- **Fix:** `canEnter` also accepts a period whose epochs before the range have an empty roster. It applies to every level and does not ask why the roster is empty, so it covers hours and `--as-of` too.
- **Test:** `TestRangeStartsWithinThePeriodOfACorrectedFirstEpoch`, for a minute and an hour.
- **Cost:** up to three roster lookups for a range that starts within a period.
- **Tried and rejected:** raising the stored index. Its first epoch also decides which late summaries are accepted, and the date can be moved back.
