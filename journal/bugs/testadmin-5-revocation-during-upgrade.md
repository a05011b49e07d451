# testadmin-5: a revocation during the upgrade erased refused hosts

- **Found by:** the review of the operator's tools.
- **How it showed:** the new `fleet token revoke` reached a coordinator of release 2b44958, and said that further hosts would be missing. A partial epoch became complete with 200 packets of 360.
- **Cause:** that release treats every revocation as a leak, and the client sent the parameter `leaked` only if it was true. An upgraded coordinator of a further shard could also pass the call to such a member of the first shard.
- **Fix:** the client always sends the parameter, which that release refuses, and the error names the remedy. Before feature version 3, a coordinator of a further shard refuses the call.
- **Test:** `TestEarlierReleaseRefusesEveryRevocation`, `TestFurtherShardForwardsNoRevocationDuringTheUpgrade`, `revocation_during_upgrade.py` (since deleted) and `revocation_through_further_shard.py` (since deleted).
- **Cost:** during the upgrade, a revocation needs an upgraded coordinator of the first shard, or the earlier command.
- **Rejected:** refusing every plain revocation until the upgrade has finished, which would leave only the one that erases hosts.
