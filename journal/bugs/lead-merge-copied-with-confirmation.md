# A shard that copied a merge with its confirmation forwarded no summary

A lead of the review of the merges, reproduced by the work on the recovery.

**How it showed.** An edge was enrolled on shard 1 after the backup, and again on shard 2 after the restore. Shard 2 was paused while shard 1 returned and the operator confirmed. An epoch that had been complete with 200 packets then had 80, and named the edge as `no_summary`. Its summary stayed on shard 2 until the retention or a restart.

**Cause.** The merge gave the edge back to shard 1 without a move. A leader scanned for such summaries only if it saw the roster unconfirmed, and this one went from one confirmed catalog to the next.

**Fix.** The catalog keeps the version of its last merge, and each new one starts a scan. The retention waits for that scan.

**Test.** `TestMergeThatIsCopiedWithItsConfirmationRestartsTheForwarding`, and [`merge_copied_with_confirmation.py`](../process-tests.md).

**Cost.** One number in the checkpoint, and one scan of the stored epochs for each merge.

**Rejected.** A scan after every late change of the roster, because joins make those all the time.
