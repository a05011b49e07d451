# queries-4 and access-4: an export by steps depended on a table that it does not read

**Found by** the testers of queries and of access.

**How it showed.** Under the count sketch, every export by steps was refused with an error about `src_prefix`. A customer's token could not export steps that were over 30 days old.

**Cause.** The export found the cluster's first epoch by a count of history in the first pushed dimension. A customer's filter made that a pair.

**Fix.** `Backend.FindOrigin` reads that time from the catalog. The count had also refused a wholly expired export. Now, if the first step has expired, the export counts its last one to decide that.

**Test.** `TestExportByStepsNeedsOnlyItsOwnSource`.

**Cost.** One count of the whole range fewer, and one further step where the first has expired.
