# testresend-1 to -4: gaps in the resend of converted summaries

**Found by** the review of the fixes for cut-off packets, who also proposed both changes. The first three need a rollback to 2b44958, after which an edge resends a refused summary with its cut-off packets as loss.

**testresend-1.** The old coordinator stored the converted summary, and the edge crashed before the acknowledgement. After the next upgrade it sent the original, and the counted epoch became an `identity_conflict`. The edge remembers a conversion only in memory. The store now takes the original of a stored, converted summary for a duplicate. That precedes the proposal, so no replicated command changes. [Another fix](testlinks-6-converted-summary-after-retention.md) extends it past the retention. `TestOriginalOfAConvertedSummaryIsADuplicate` and `rollback_resend.py --conflict` (since deleted) show it.

**testresend-2.** In a failover, both leaders refused the original, and the second refusal discarded the summary before its conversion was sent. A refusal is now final only from the link that sent the converted form. `TestInvalidSummaryIsSentOnceMoreWithoutAmbiguity` and `--second-refusal` show it.

**testresend-3.** During a second upgrade, a new leader accepted a spooled summary with the new flags at feature version 2. An old member could not read it, and refused that single epoch while it led. The leader announced that it accepts no such flags, and never checked. It now converts the summary before the proposal, as the edge does for an old leader, unless the original is already stored. The catalog's version decides, as for the announcement. `TestSummaryIsConvertedWhileAnEarlierReleaseMayReadIt` and `--mixed` show it.

The review suggested a retry until feature version 3. That would keep the bounds exact, but leave the epoch missing for as long as one old member remains, and lose it when the spool expires. The conversion costs a second parse of each summary during an upgrade. After the restore of a backup from before the upgrade, spooled ambiguity is also marked as loss until the version has risen again, like that of new epochs.

**testresend-4**, open. A rule in bit/s on an idle customer gets the error about cut-off packets from such packets to an unmapped address, if its shared address gets later fragments. The error's amount is the least of three unrelated ones, and no small exact form was seen. No summary counts the packets that are both undecided and cut off, so the exact amount needs a new field. [`false_shared_address_error.py`](../process-tests.md) is the expected failure.
