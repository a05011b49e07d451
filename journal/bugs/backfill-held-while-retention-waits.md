# Spooled summaries waited for as long as retention did

- **Found by:** a review that read the limits of backfill, as a lead.
- **How it showed:** in a test of one process, a shard that was cut off from the first stopped granting credits for a backlog of 100 epochs. The same holds while the roster is unconfirmed. Those epochs stay partial meanwhile, and are lost if that lasts until the edge's spool drops them, after a day.
- **Cause:** backfill pauses while the store has over 30 epochs beyond the retention, which was taken for a lag of history. A later fix keeps such epochs on purpose while a late change may need them, so the pause had no end.
- **Fix:** backfill does not pause while retention is delayed. That delay ends at 4 GiB, and the pause then applies again.
- **Tests:** `TestBacklogIsDeliveredWhileRetentionIsDelayed`, which gets no further credit without the fix. On real processes with an unconfirmed roster, [`backlog_while_retention_waits.py`](../process-tests.md) (case backfill-1) got 2 of 12 spooled epochs without the fix, and all with it.
- **Cost:** the size is checked every 10 s, so a backlog can pass the 4 GiB by what arrives in that time.
