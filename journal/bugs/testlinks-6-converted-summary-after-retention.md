# testlinks-6: a converted summary that is repeated after the retention is a conflict

**Found by** the review of the fixes for slow links and inputs.

**Symptom.** During an upgrade, a leader stored a summary in its [converted form](testresend-1-to-4-converted-summaries.md), and the edge died before the acknowledgement. It returned after the upgrade and the retention, and sent the original. The count stayed right, but the range was partial with `identity_conflict`.

**Cause.** Once retention has deleted a summary, only its checksum remains. The store compared that with the sent bytes alone. By reading, the reverse failed too: during an upgrade, the repetition of a deleted original was converted, and so conflicted with itself.

**Fix.** Before it proposes a summary of an expired epoch, the leader compares the stored checksum with those of the sent and the converted form. A match is a duplicate.

**Rejected.** The same comparison in the replicated command. It would need a feature version, and every later release would have to convert byte for byte alike.

**Tests.** `TestOriginalOfADeletedSummaryIsADuplicate`, which fails without the fix, and `converted_summary_repeat.py --mixed --late` (since deleted).

**Cost.** The leader reads the epoch's index for each late summary, and its checksums only for a repeated one. The first version read the checksums each time, which the review of this change measured at up to 0.5 ms among 4,000 edges, ten times the cost of applying the summary. Live summaries are not affected.
