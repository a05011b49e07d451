# A day in the spool of a busy edge

The default spool of 256 MiB holds a day of summaries of 31 kB. The busiest edge of `steady` seals 107 kB among 4,000 edges and 332 kB among 150, so its spool held 7.0 and 2.2 hours, and then dropped the oldest epochs. The manual promised a day.

## Options

1. **Size the default from the load**, so that a day fits without any change of a summary.
2. **Round old unsent summaries again** when the spool is full.
3. **Seal new summaries within a byte limit** once the backlog is large. This was built.

The accuracy of each is that of a summary of its size. The simulator ran `steady` with seed 5 for 7 epochs under that `summary_bytes`, and the figures are of the last epoch. For the second option this is the best case, one rounding to an equal share of the spool. For the third it is the worst, the first limited epoch: summaries use about 60% of a limit, so the limit rises towards the second option's during the day. Widths are the median half-width of the fleet's 100 largest prefixes.

| | Sized from the load | Rounded again | Sealed within a limit |
| --- | --- | --- | --- |
| Limit on a summary, kB | none | 31 | 16 |
| 4,000 edges: largest summary, kB | 107 | 19 | 9 |
| Spool of that edge for a day, MB | 920 | 268 | 268 |
| Unchanged for, hours | 24 | 7.0 | 3.5 |
| Width | 1.5% | 1.7% | 2.2% |
| Fleet's keys on target | 100% | 33% | 15% |
| 150 edges: largest summary, kB | 332 | 20 | 10 |
| Spool of that edge for a day, MB | 2,870 | 268 | 268 |
| Unchanged for, hours | 24 | 2.2 | 1.1 |
| Width | 2.0% | 9.5% | 18.9% |
| Fleet's keys on target | 100% | 4% | 2% |
| Intervals that hold the truth | 99.2 to 99.4% | 99.4 to 99.6% | 99.5% |

Sizing is the most accurate by far, and I had expected the gap to be smaller. It needs up to three times the spool on disk, which is 8.6 GB where the manual has told users to allow 768 MiB. The free space of a file system does not show a container's quota, and Kubernetes evicts a pod that exceeds it. An edge whose disk fails would also keep that much in memory. A spool of 870 MB opened in 0.2 s from the page cache, and its rewrite took 1.4 s, which exceeds the 1 s after which a live summary is sent without being durable. So it stays the operator's choice, as `spool_bytes`.

Rounding again is up to twice as accurate as the third option, and starts twice as late. It was not built. A summary states one quantum for each table, so two roundings need a new format and a new variance model. It also changes stored bytes: the edge would have to sync a mark before each first send, or else a crash between the send and its record turns a resend into an identity conflict. The third option changes no stored summary, so it has no such window, and uses the rounding that every summary already has.

## When the limit starts

| Backlog at which it starts | First limit, kB | Busiest of 150 edges is unchanged for |
| --- | --- | --- |
| A quarter of the spool | 24 | 34 minutes |
| Half | 16 | 67 minutes |

Half was chosen, since most outages are short. The price against the earlier behavior is that the epochs between a half and a full spool are coarser than they were. The limit ends as soon as the newest summary is acknowledged, so it affects at most one live epoch after an outage.
