# A host whose repeated join is refused stays missing after its shutdown

Found by reading, and reproduced with a mock coordinator. It is open.

**How it shows.** A restore loses a host's join, its token refuses the repetition, and the host then shuts down. The leave fails after 45 s, and the refused record has no end. Answers stay partial until `fleet remove --as-of`. No count is wrong.

**Cause.** A leave first delivers the spool, which the cluster does not accept from that host. A host whose first join is refused has no spool, and sends its end.

**Why it was left.** I designed two fixes, and built neither.

| Option | Why not |
| --- | --- |
| Delete the credential and send the end, as for a first join | A reboot leaves too. The host would join as a new edge and abandon its spool, which it now delivers once it has a usable token or a merge returns its edge. That trades a marked gap for lost counts. |
| Send the end and keep the credential | The coordinator cannot tell that end from an operator's removal. It would ignore the host's next refusal, unmarked, and date a later join after the spool. |

**Test.** `TestKnownBugHostStaysMissingAfterItsRepeatedJoinIsRefused`, which also shows that the next start delivers the spool.
