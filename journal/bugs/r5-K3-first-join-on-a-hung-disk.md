# K3: a host could not join for the first time while its disk hung

**Found by** the testers of the core and of limits, and left open by [the first fix](r5-core-11-edge-waits-for-a-hung-disk.md).

**How it showed.** The host counted nothing, and was in no answer, until its disk responded.

**Cause.** The request is stored before it is sent, since a restart would otherwise enroll the host twice.

**Fix.** If the data directory has no identity and does not sync a probe within 2 s, the request and the credential go to the runtime directory, which outlasts a restart. Whoever then gets the lock moves them to the disk: the running edge, its next start, an announcement or a leave. A disk that has failed meanwhile leaves them staged.

Only announcing the host was the other option. It makes answers partial, and counts nothing.

**Tests.** `TestStagedIdentityEnrollsItsHostOnce`, and the case `host_joins_once_and_counts_while_its_disk_is_frozen`.

**Cost.** One synced write at a first join. A reboot during the hang loses the identity, so that edge stays missing until it is removed, and a fixed `name` is refused meanwhile. Before, its traffic was absent without a mark.

**What remains.** If reads hang too, the host cannot know whether it has an identity, and waits.
