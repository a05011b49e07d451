# A failed process hung on a full log pipe, and a page held a large change

**Found by** the tester of the changes to limits and waits, on real processes.

| How it showed | Cause | Fix and test |
| --- | --- | --- |
| A coordinator whose port was in use, or whose stop had timed out, did not exit while its log pipe was full. | `main` wrote the final error directly. | It goes through the `LogWriter`. `TestFailedCommandExitsWhileItsLogPipeIsFull` |
| A shard that lacked a small change and then one of 5 MB copied neither over 60 kB/s, and did not become ready. It copied the large one alone. | Only a page's first change is fetched in chunks, but a page included the change that passed its limit. That call timed out at each repetition. | A page ends before a change that does not fit. `TestPageEndsBeforeALargeChange` |

**Cost.** The final error is lost if the pipe stays full for a second, and the exit code remains. The change after a page's end is decoded twice.

**What is left.** A change of up to 4 MiB is fetched in one call of a minute. The kernel keeps a process while one of its threads waits for a frozen file system: under `fsfreeze`, the coordinator logged its error after the timeout, and ended at the thaw.
