# operator-4: a replaced machine deletes retained data

**Found by** the review of the operator's tools.

**Symptom.** `retention` was raised in every `coordinator.yaml`. A machine was replaced with `init --reissue`, became the leader, and deleted everything past the first retention. `report_retention_days` fell to 62 in the same way.

**Cause.** The reissued file had the settings of `init`, and the leader's own file alone decided.

**Fix.** Each member publishes both settings in its Raft metadata, and the shard uses the longest. That alone fails once all three machines are replaced, or a backup is restored onto reissued ones. So a reissued file has neither key, and a member without a key inherits the value that is published for its name. The membership is in every backup, and needs no new command or feature version.

**Test.** `TestReplacedMachinesKeepARaisedRetention` replaces all three machines, and then lowers the setting.

**Cost.** Deleting a key from a file no longer restores the default. A release before this one publishes nothing, so a machine that is replaced before its predecessor was upgraded, or restored from such a backup, starts from the `retention` of `init` (see testreplica-1) and the default `report_retention_days`.
