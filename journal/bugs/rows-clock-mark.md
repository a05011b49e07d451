# Sample rows lost their mark for an unverified clock

**Trigger.** An edge releases a held summary with `clock_unverified`, and crashes within 10 s. The mark for that epoch's rows was still in memory, and the next run sent the rows without it.

| Option | Result |
| --- | --- |
| Write and sync the mark before the release | The rows' spool syncs nothing, and a failed write would have to hold the summary back. |
| **Spool a held epoch's rows with the mark, and clear it at a release without one** | Chosen. The mark and the rows are one record. A crash can now only leave a needless mark. |
