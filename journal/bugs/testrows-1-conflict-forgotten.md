# testrows-1: sample rows forgot a conflict of identity

**How it showed.** A clone delivered its summaries after the rows of the first host were stored, and stopped before it sent rows. Once retention had deleted the summaries, the answer from rows was complete with only the first host's packets, while history still named the conflict.

**Cause.** A conflict was recorded in two ways: in the feed, which retention deletes, and in a marker, which needed a block of rows after the conflict.

**Fix.** The command that stores the second summary writes the epoch's conflicts under the key `wx`, which expires with the rows. That replaces both earlier ways. Reading the deleted indexes instead would have helped for only a day.

**Test.** `TestConflictOutlastsItsSummaries`. Its first version passed without the fix: with a retention of one minute the conflict was late, and a late one stays in the feed for a day.
