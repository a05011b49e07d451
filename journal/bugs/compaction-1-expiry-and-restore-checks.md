# compaction-1: three leads on retention, none of which was a bug

- **A restore after a compaction of the catalog** had never run. [`restore_after_compaction.py`](../process-tests.md) restores each of two shards from a backup of before the compaction and from one of after it. The lost enrollments returned, and every answer was complete and right.
- **Expiry at 30 and 62 days** had run only by jumps of the horizon. A one-off run of the history package's fixture recorded each of 552,000 epochs (64 days, in 11 minutes), and made 7,980 rankings and counts, half of them near the oldest time that `Extent` offers. All were complete and exact. Minutes, hours and five-minute periods then reached back 2.04, 30.04 and 62.04 days. That was one shard in one process, without Raft.
- **The cutoff waits after a long jump of the clocks** if an earlier epoch must be recorded again, because the writer records new epochs first. By reading, that ends with the backlog, and the store must keep the new summaries until then anyway. The old epoch is marked meanwhile, so the order stays.
