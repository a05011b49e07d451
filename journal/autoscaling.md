# Autoscaling

An autoscaled host needed the admin token to enroll, spoiled its first epoch, and stayed missing after it was gone.

## Joining

The join is a call on the ingest port, because an edge links no API client and the API port need not be open to edges. The count is part of the catalog change that enrolls the edge, so the catalog's version check makes it exact under concurrency and failover. It counts all joins. A limit on the edges enrolled at once would suit an autoscaler better, but would let a leaked token grow the catalog without bound.

What a declared start declares had three candidates.

- No traffic before the process starts. The edge would have to count before it has an ID, a schema and a customer map, and rewrite spooled summaries. Not built.
- No traffic before the next boundary. Simple, but it delays every host by up to 10 s, and without limit while the coordinators are away.
- No traffic before the edge reports ready, which it does after 5 s at the latest. If it is not counting by then, the declaration is void. Chosen: an outage of the monitor costs epochs, never traffic.

A host that reaches no coordinator cannot mark any answer. Its enrollment is dated back to its first attempt, which corrects those epochs later. [unknown-hosts.md](unknown-hosts.md) has the later work on refused and pending hosts.

## Leaving

The edge's own shard stores the leave in a blob and forwards it. Forwarding at once was simpler, but a host cannot outwait a partition of the first shard. The credential is renamed before the leave is sent. Otherwise a lost reply and a reboot would leave a host that carries traffic with a revoked credential, while answers read as complete. For the same reason, only an edge with a join token can leave.

systemd sends the same SIGTERM for a restart and a shutdown. `ExecStop` asks `systemctl is-system-running` and creates a file under /run. A second signal would race with SIGTERM, and the sandboxed edge may be unable to ask systemd itself. The command is tested against a stub, and the unit [in a container](bugs/K42-shutdown-by-systemd.md).

## A month of churn

400 edges that replace 5% a minute leave 893,000 records. The machine was heavily loaded, and repeated runs differed by up to a factor of six.

| Operation | One slice and one map | With archived segments |
| --- | --- | --- |
| Clone, one join and one leave | 42 ms | 1.6 ms |
| The roster of an epoch | 20 ms | 0.08 ms |
| Prune, on the apply path every 256 changes | 1,494 ms | 1.7 to 10 ms |
| Heap | 194 MB | 209 MB |

The roster of 30 days took 2.0 s with four maps of one entry per edge, and 0.75 and 1.3 s with sorted slices. It still grows with the edges in the range. Replaying the changes at start takes 26 s (36 s while each enrollment searched every segment for its name). Less needs a stored checkpoint, which is not built.

## The cost of a join

A join cost five times more at 16,000 edges than at 2,000. Three things on every member grew with the fleet: the catalog's clone copied a slice and a map of all edges, ingest checked every session for a revocation, and every cached roster was keyed by the catalog's version.

The records, the names and the roster's epochs are now copy-on-write B-trees. The catalog also lists its last 512 to 1,024 edits of records. Ingest checks only the edited edges, and a roster is keyed by the last edit that reaches its epoch, so a join leaves the rosters of ended epochs cached. A two-level map was the other option for the names, but it would have left the slices.

| `BenchmarkJoin`, µs for a clone, a join and a leave (two runs, load 34) | 2,000 edges | 16,000 | 100,000 |
| --- | --- | --- | --- |
| Slice and map | 116, 135 | 522, 525 | 1,608, 1,692 |
| B-trees | 55, 66 | 45, 47 | 47, 48 |

The other two changes were not timed by themselves. What still grows: the planner reconfigures at its next step after any change. Once a region has moved, ingest recomputes every session's route once an epoch, and not after each join.

The whole cost is not flat. These are milliseconds of CPU for a join, summed over three members in one process, less their idle CPU, with no edge connected, on a machine at load 80 to 105:

| | 2,000 edges | 16,000 |
| --- | --- | --- |
| 300 joins back to back (two runs) | 14.6, 12.3 | 18.9, 20.3 |
| Four joins a second | 34.5, 25.8 | 128, 121 |
| Back to back, once the leader deletes only the edited edges' plans (one run) | 9.6 | 12.2 |
| Four a second, likewise | 26.1 | 81.8 |

What remains is the planner, which reconfigures and plans every edge at its next step. That is bounded by two steps a second, however many hosts join.

## The start after a month of churn

Decoding the 1.8 million changes in parallel took it from 10.2 to 6.5 s on four processors (`BenchmarkRestoreMonthOfChurn`, one run each). Applying them is sequential, and takes 2.9 s of that. Two checkpoints were designed:

- A recent snapshot, with the archive loaded later. A change that names an archived edge, such as `fleet remove --as-of`, would then apply differently on a member that has just started.
- A second encoding of the whole catalog. It must follow every unexported field, and would still load 893,000 records.

The second was built later. A test fills every field of the catalog, and fails for one that is empty or not restored. The archive's segments are separate gobs, so they decode in parallel. `BenchmarkRestoreMonthOfChurn`, three iterations each on four processors of a machine at load 66 to 85:

| | Time, s |
| --- | --- |
| A start from the changes alone | 8.6 |
| A start from the checkpoint and 65,535 later changes, the worst case | 0.69 |
| Writing the checkpoint of 99 MB | 0.77 |

The write is in the apply path, so it delays that shard's commands, for this fleet once in 27 hours. A write in the background would avoid that, but would have to be ordered against rollbacks and snapshots. Writing only the new segments needs an identity for each, since corrections replace them. Neither was built. The start still grows with the records, by about a twentieth of the earlier rate.

## Real processes

The first small run found that a range query failed once the last edge had left, because it probed the newest epoch for the time. The full run had 10 `paused` edge-epochs among about 14,500, none in an edge's first or last epoch. The process had been descheduled inside its last rate change ([ebpf-program.md](ebpf-program.md#a-late-process)).

With that fixed, the run passed at a load average of about 130: every epoch and range was complete and equalled the frames sent, and the slowest of 100 replacements was ready after 0.96 s. A run on a separate machine, beside another benchmark, had 47 complete epochs of 47. Its own timeout of 8 minutes then ended it, before the checks of ranges and of the roster.
