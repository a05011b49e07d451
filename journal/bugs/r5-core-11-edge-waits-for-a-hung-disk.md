# core-11, limits-13 (K3) and limits-14 (J19): an edge waited for a hung disk at its start and stop

The testers of the core and of limits froze the file system of an edge's data directory. An edge that started then had reported nothing after 70 s, and one that got SIGTERM still ran after 60 s.

The lock, the spool and each small file were opened and closed without a timeout.

- **Start.** Each read waits for 2 s. If the lock or the spool takes longer, the edge reports from a spool in memory. When the disk responds, `Spool.Attach` adds the stored summaries and writes the new ones. A refusal that comes that late, such as another edge's lock, still ends the run. The lock is retried for 10 s first, since the previous process holds it until its last write returns.
- **Stop.** The last writes get 10 s together, and those of an sFlow or NetFlow input another 10 s. They continue in the background, and the lock is released only after them.

The start used to wait because the edge could not know which epochs it had sealed. It only seals epochs that end after its start, or that a handover has left open, so the stored spool can have one of them only if the clock was set back. A failed disk has the same limit.

`TestEdgeStartsAndStopsWhileItsDiskHangs` replaces each of seven files with a pipe, and `TestDetachedSpoolJoinsTheStoredOne` covers the late attachment. My first version still failed the script of limits-14: `Run` returned, and the agent then waited for the input's state.

The cost is a goroutine for each of those calls. A spool that takes over 2 s to open leaves the first summaries in memory until it has.

Still open: a first join, which [was fixed later](r5-K3-first-join-on-a-hung-disk.md). If reads hang too, a host waits for its credential, and an sFlow or NetFlow edge for its exporters. An edge sends no sample rows while its disk hangs.
