# Hosts that the cluster does not know

Answers were complete and short whenever a host carried traffic without being in the roster: it had joined a shard without edges during a partition (192,360 for 432,230), it had stopped while its join was pending (0 for 5,000), its token was used up, or its first start had failed (17 for 270). A waiting join was only a name in one coordinator's memory, for 30 s.

## Where a known host is kept

| Option | Result |
| --- | --- |
| Keep the name in memory for longer | Not built. A restart forgets it, and a host that has stopped never repeats its request. |
| A list on each shard, which makes its answers unconfirmed | Used only while the first shard is unreachable. Alone it has a hole: a token for a new region lists the first shard's addresses, and the region can then be assigned to another shard, which is the only one that a query of that region asks. `fleet remove` would also have to find the shard. |
| A roster record without a credential | Chosen for refusals. Epochs, history, pulls and reports name the host as missing with no code of their own, and removal and `--as-of` apply to it. |

The record is named `NAME (refused HASH)`. Under the requested name, it would let an expired token keep a valid host from joining. The hash of the host's own token is not the record's credential, or a refused host could guess its ID and report.

The list on each shard is a store command, and not a blob like the departures. A host calls three coordinators at once, which would contend for one compare-and-swap of the whole list, and a read of one epoch does not wait for blobs.

An expired token can add records, so their number is limited to 1,000 for each token. Simply ignoring later hosts would make answers complete again once the first 1,000 had shut down, so one last record stands for all of them and has no end. For the same reason an expired token is no longer pruned unless it is revoked.

An unreachable shard is suspect if it has any unrevoked token, and not only a usable one, because it stores refused hosts too.

## Dating a join

A host that booted in 1970 was expected from its token's creation. The request now has an age on `CLOCK_BOOTTIME`, which a restart of the process keeps and which counts a suspension.

Dating every join by the age alone was wrong in both directions near a boundary: a request that takes 20 ms moves the join past the epoch whose summary the edge then sends, and an early date adds an epoch that nobody seals. So the host's own epoch is used whenever the age confirms it. For a wrong clock the date errs early by 0.5 s, which can only make an answer partial.

## A failed start

systemd starts the services that wait for the edge when the edge's start fails. The first attempt is therefore recorded before the configuration is validated. It cannot be recorded in `join.yaml`: a start that fails while a machine image is built would give every clone one credential. `start.yaml` holds no secret, and counts only within its boot.

## Lost leaves

On busy cores 4 of 2,000 leaves were lost without an error. Reading the code found two causes.

- `Run` returned nil if it was stopped while the join was in flight, although the coordinator then enrolled the edge.
- A replica rewrote the list of stored departures without those whose edges its catalog lacked. Its database can be ahead of its published catalog.

After those fixes, [`many_leaves.py`](process-tests.md) ran 2,000 edge processes with live capture, 80 at a time, beside two shards of three on four cores of a loaded machine. Each got its leave file and SIGTERM, and each shard's leader was killed once. All 2,000 exited with 0, none stayed enrolled, and the last answer was complete (K42). Every edge had joined before it acted on the signal, so that run did not reach the first cause.

## Leaving with a stopped edge

A second unit stays active and runs `sketchmon edge --leave` at shutdown. Ordering it before the edge is not enough, since systemd orders only units that have a job, and a stopped edge has none. Its script therefore waits for the services that the edge is ordered before. It is tested against a stub of `systemctl` and with `systemd-analyze verify`, and has not been run through a real shutdown.

## Correcting dates

The store knows an edge's summaries only within the retention, and a host may have crashed days ago. A stored first and last epoch for each edge would be exact, but would not exist for the data that needs repair. The check therefore asks history, whose periods count an edge's missing epochs without dating them. A time inside a period is accepted if the period misses at least as many epochs as the time excludes.
