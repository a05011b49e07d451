# testadmin-8: an earlier release's backup loses an edited retention

Open. **Found by** the review of the operator's tools, as a case that the fix of operator-4 missed.

**Symptom.** All machines were lost, and the backup from before the upgrade was restored onto reissued ones. An edited `retention` of 24 hours was gone, and the restored summaries expired within two minutes. Answers name the expiry, and the backup file still has the data.

**Cause.** A reissued file takes the retention settings from the members' metadata, which release 2b44958 does not write.

**Attempts.**

- The backup's cutoff would give the retention, but it is 0 until the cluster is that old.
- `restore` refused such a backup while a reissued file stated no `retention`. To make those files recognizable, `init --reissue` always wrote `fallback_retention`. The script passed, but two others no longer ran: the refusal also stopped every right restore in which nothing had been edited, which the released manual permits. Release 2b44958 would also have refused every reissued file. It was undone.

`restore` now names both settings, which is no fix.

**Expected failure.** [`old_backup_loses_retention.py`](../process-tests.md).

## Since activation

`restore` refuses a backup that names no cluster without `--retention` and `--report-retention-days`, and writes both into the metadata of every member, from which a reissued configuration inherits them. See [activation](../activation.md).
