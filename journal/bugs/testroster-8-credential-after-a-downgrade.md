# testroster-8: the previous edge could not start with a new host's credential

- **Found by:** the review of the roster's fixes.
- **How it showed:** a host joined with this release and was rolled back to 2b44958. The edge exited with `unknown key "first_epoch"`.
- **Cause:** a join stored its first epoch as a key of `credential.yaml`, and every release refuses unknown keys.
- **Fix:** the value is a comment on the file's first line.
- **Test:** `TestFileWithAFirstEpochHasOnlyTheKeysOfThePreviousRelease`, and [`edge_downgrade.py`](../process-tests.md).
- **Cost:** a tool that rewrites the YAML can drop the comment. An enrollment that a recovery has lost is then dated as for a credential of 2b44958.
- **Rejected:** a second file. After a restore, an operator who copied only the credential would get that date without notice.
