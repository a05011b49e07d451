# testrejoin-6: a rotated host with a lost join discarded its spool

- **Found by:** the review of repeated joins.
- **How it showed:** the host joined under a new ID, and its spooled summaries were refused. The epochs were marked.
- **Cause:** the file of `fleet rotate` had no first epoch, so the host took itself for pruned.
- **Fix:** a rotation writes the first epoch of the edge's newest record into the file.
- **Tests:** `TestRotatedCredentialHasTheFirstEpoch` and [`rotated_host_discards_spool.py`](../process-tests.md).
- **Cost:** a comment line in the file. A file from an earlier release's rotation lacks it. After an update of its region or directions, a rotated host repeats its join only from that update.
