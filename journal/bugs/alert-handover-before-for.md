# A fallback alert with `for` resolved before the first shard had one

**Symptom.** A rule on `dst_addr` with `for: 2m` fired from a further shard during an outage of the first. After the outage it resolved as `handed_over` while the flood went on, and no alert fired until the first shard had pulled the earlier epochs.

**Cause.** The handover waited only for the first shard's newest epoch. That proves an alert only for a rule without `for`.

**Fix.** With `for`, it waits until the first shard fires the same key, or has evaluated that much time since the contact. The limit of 10 minutes stays.

**Test.** `TestFallbackWithForFiresUntilTheFirstShardDoes`.
