# testclients-5 and testclients-7: a lossy capture read as exact

A lead of the review of the inputs, shown by the review of the clients. A pcapng file with 100 packets and 900 declared drops gave the complete bounds 100 to 100. And `analyze` exited with 0 even if its answer was partial.

The reader skipped statistics blocks and the packets' drop counts, and the command returned only its printer's error.

The reader now sums the drops of each interface, taking the larger of the two statements. They are loss in `analyze`, and in every epoch of a replay, because a statistics block does not date them. With `--sflow` the datagrams' numbers already show the drops that matter. A partial answer exits with 3, as in the other commands.

`TestReadsDeclaredDrops`, `TestReplayReportsDeclaredDropsAsLoss` and `TestAnalyzeOfLossyCaptureIsPartial` show it. A script that ran `analyze` on a lossy file now sees the exit code 3.
