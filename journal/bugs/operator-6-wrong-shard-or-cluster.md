# operator-6, testoperator-4 and testoperator-5: nothing checked the shard or the cluster

**Found by** the two reviews of the operator's tools.

| ID | Symptom | Fix |
| --- | --- | --- |
| operator-6 | A replacement whose `shard` was wrong joined its group, applied every summary as another shard's, and passed that state on. | Members publish the number in their Raft metadata. A process with another one exits before it votes or is admitted. The manual keeps `cluster.yaml` under a new authority. |
| testoperator-5 | A coordinator at another shard's retired address answered for that shard, and answers were complete and short. | Each call names its shard, and any other refuses it as unreachable. |
| testoperator-4 | `restore` took another cluster's backup, and the intact first shard copied that catalog's removals. | A backup records a digest of the authority, which `restore` compares. Each call also names its cluster, by a digest of the hash secret. That covers earlier backups and `--new-authority`. |

**Cause.** A name, an address and a certificate were taken for an identity.

A member compares its number with the other members' records, not with its own. Otherwise a wrong number that was published during the upgrade could never be corrected. A configuration directory holds nothing of the hash secret, so `restore` cannot use that, and the authority needs an override.

**Open: a backup that release 2b44958 wrote.** The last review of the operator's tools restored another cluster's. Such a backup has no digest, and nothing else in it derives from the authority or the tokens. Its addresses prove nothing, since a drill has other ones and a rebuilt cluster the same. Refusing every such backup without a flag would break the released procedure for all correct ones. `restore` therefore says that it cannot check, and the manual no longer promises it. Intact shards refuse the restored one's calls, and `fleet confirm` objects to the unknown edges. `TestKnownBugRestoreAcceptsAnotherClustersEarlierBackup` shows it.

**Tests.** `TestMemberWithAnotherSharedValueStopsBeforeItJoins`, `TestCoordinatorAtAReusedAddressAnswersForNoOtherShard`, `TestShardWithAnotherClustersDataChangesNoOtherShard`, `TestRecoveryCommands`.

**Cost.** Two headers on each call between coordinators. A coordinator of an earlier release neither sends nor checks them.
