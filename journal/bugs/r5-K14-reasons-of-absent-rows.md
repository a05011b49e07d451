# K14, clients-2: sample rows gave every absent edge one reason

**Found by** the tester of clients, in over 140 answers of each run.

**How it showed.** An edge that was down, paused, in the wrong layer or without the direction was `samples_not_retained` in an answer from sample rows.

**Cause.** Rows are stored only beside a summary with counts, so their store does not know why it has none.

**Fix.** A shard whose reply has that reason reads the coverage of the same epochs from the headers of history's totals, and replaces as many epochs as history explains. Where history has only a longer period at an end of the range, the epochs of that part keep the old reason.

**Tests.** `TestRowsStateWhyAnEdgeLacksTheDirection`, `TestAnswersNameAnEdgeInTheWrongLayer`, and the scenario `rows-count-once-through-failover-and-moves`.

**Cost.** One read of headers for each partial reply from rows. The coverage of `export samples` lists each gap's times, which history does not have, so it keeps the one reason.
