# A restore leaves an alert firing in Alertmanager (open)

**Symptom.** An alert fires after a backup, its shard is lost, and the flood ends before the restore. Alertmanager gets no resolution, and keeps the alert for 24 hours. That holds for the first shard's alerts, and for a further shard's with `fallback_shard`. `alerts list` shows neither.

**Cause.** Only the lost state had the alert's labels.

**Options.** None is built.

| Option | Drawback |
| --- | --- |
| A shorter `endsAt` | A lost quorum would resolve the alerts of floods that go on. |
| A resolution of the ordinary labels with each late alert after a restore | It misses a flood that no minute proves, and the fallback's alerts. |
| Read the firing alerts from each Alertmanager after a restore | It is complete, but needs a label that names the cluster, since clusters can share an Alertmanager. |

**Tests.** The two `TestKnownBugRestore` tests in `test/alerts`.
