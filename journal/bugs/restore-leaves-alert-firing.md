# A restore leaves an alert firing in Alertmanager

**Symptom.** An alert fires after a backup, its shard is lost, and the flood ends before the restore. Alertmanager got no resolution, and kept the alert for 24 hours. That held for the first shard's alerts, and for a further shard's with `fallback_shard`. `alerts list` showed neither.

**Cause.** Only the lost state had the alert's labels.

| Option | Outcome |
| --- | --- |
| A shorter `endsAt` | Rejected. A lost quorum would resolve the alerts of floods that go on. |
| A resolution of the ordinary labels with each late alert after a restore | Rejected. It misses a flood that no minute proves, and the fallback's alerts. |
| Resolve every alert of this cluster in Alertmanager that the state lacks | Rejected. A deposed leader would resolve its successor's alerts. |
| Resolve those that name an earlier generation of the shard | Chosen. |

**Fix.** The first idea needed a label with the cluster's name, which would have changed the identity of every firing alert. An annotation does as well: Alertmanager returns it, and replaces it with each post. It names the cluster, the shard and its generation, so after one delivery only lost alerts have an earlier generation, and no labels need comparing. The search waits a minute plus the rule's `for`, so that a flood that goes on gets no resolution. A shard that was never recovered makes no request. [A later fix](r5-model-5-alert-of-a-later-generation.md) covers generations out of order.

**Tests.** `test/alerts/restore_test.go`.
