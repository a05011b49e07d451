# queries-11: without the first shard, `src_asn` and `src_country` are refused

- **Found by:** the review of the queries.
- **How it showed:** every coordinator of a healthy shard gave 503, unless it had answered such a query since its start.
- **Cause:** a coordinator compares its databases with those of the first shard's leader on demand, and failed if it never had.
- **Fix:** until it has, it compares them with those of its own shard's leader. The shards of one query still compare theirs with each other, and the answer names the database.
- **Test:** `TestDerivedFieldIsAnsweredWithoutTheFirstShard`.
- **Cost:** during the outage, a shard whose files all differ from the first shard's answers under its own.
- **Tried and rejected:** a refresh in the background. It does not help a coordinator that starts during the outage.
