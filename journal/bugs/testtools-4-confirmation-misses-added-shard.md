# testtools-4: `fleet confirm` passed without a shard that the backup lacks

- **Found by:** the review of the operator's tools. The fix of testrecovery-1 had missed this case.
- **How it showed:** a shard was added after the first shard's backup, and only one of its three members ran after the restore. The confirmation passed, and an answer was complete with 80 packets of 200.
- **Cause:** the confirmation checked the shards of the catalog, and only a leader registers its shard.
- **Fix:** each call between coordinators states the caller's shard. A member without a leader still polls the first shard, so `status` lists its shard under `unknown_shards`, and the confirmation objects.
- **Test:** `TestConfirmationObjectsToAnAddedShardWithoutALeader`.
- **Cost:** one more header in each call between coordinators.
- **Rejected:** comparing the client file's URLs with the catalog's members, which would also notice a shard that is wholly down. After a forced recovery the file lists machines that are gone for good, so it would refuse the ordinary case, and teach operators to pass `--ignore-unknown`.
- **A shard that is wholly down, fixed later:** nothing in the cluster knows of it, and its edges dial only its own members. The operator's files do. `init` now writes `shard_count` into the admin's client file, and `fleet confirm` objects while the cluster lists fewer. Unlike the URLs, that number stays right after a forced recovery, because a shard is never removed. `TestConfirmationObjectsToAnAddedShardThatIsDown` and the script with `--down` show it. The cost is a key that the client of release 2b44958 refuses, and an objection to a shard that was created and never started.
- **What remains:** a confirmation through the HTTP API, or with a client file from before the shard was added, has no source for that shard. `TestKnownBugOutdatedClientFileMissesAnAddedShardThatIsDown` shows that.
- **Why that has no fix:** the restored shard has the same backup, files and callers as in a cluster that never had the added shard, and there the confirmation must pass. Three further witnesses were designed and not built:
  - A `shard_count` in each reissued coordinator's file is absent from a machine that has kept its file, and release 2b44958 would refuse to start with it after a rollback.
  - A required parameter of the API breaks the released callers, and an outdated file would still state the outdated number.
  - Giving an added shard no edges until the first has a new backup does not keep anyone from restoring an older one.

## Since activation

The operator states the number of shards, also in the API, and the activation needs each of them. See [activation](../activation.md).
