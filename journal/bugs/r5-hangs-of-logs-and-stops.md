# A log that nobody read stopped a process, and a hung disk a coordinator's stop

**Found by** the author of `test/hangs`, which makes each dependency of a coordinator, an edge and a relay hang at the start, in operation and at the stop.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A coordinator did not stop while its disk hung. | Closing the replica waits for its last sync. | The commands give up after 25 s, with an error. A stop at any point is as safe as a crash. |
| With a full pipe as its standard error, a real coordinator neither answered nor stopped. Each goroutine that logged waited for ever. | The log was written directly. | `wait.LogWriter` queues 1 MiB, drops the rest, and states how many lines. |

**Tests.** `TestEachProcessOutlastsEachDependencyThatHangs` and `TestLogWriterQueuesAndThenDropsLinesWhileItsPipeHangs`. The table connects its own `LogWriter`, and that of the command was checked by hand.

**Cost.** Each line starts a goroutine. A program that embeds the collector passes its own logger, and must not let that block.
