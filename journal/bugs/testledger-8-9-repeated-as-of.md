# testledger-8, testledger-9: a repeated `fleet remove --as-of` conflicted with itself, or erased another edge

Both were leads of the review of the bookkeeping. [`as_of_is_repeated.py`](../process-tests.md) shows them, the second with `--enrolled-again`.

## The conflict

- **How it showed:** the command exited with 1 and "another call changed edge", although no other call ran and the correction was in force.
- **Cause:** the first attempt was stored, and failed because the edge's shard could not copy it. The client's next attempt read that shard's stale end, and so prepared the same departure again, under the old base version.
- **Fix:** a date that the first shard already has overwrites nothing, and needs no base version. The attempt now succeeds, or fails with "the correction is stored".
- **Test:** `TestDateThatIsInForceOverwritesNothing`.
- **Cost:** each such attempt adds a change to the catalog.

## The erased edge

- **How it showed:** the name was enrolled again, and the operator repeated the command. It erased the new edge, which had no summary yet, and answers were complete without it.
- **Cause:** a name selects its newest edge, and only a summary could refuse the time.
- **Fix:** if the time would erase the newest edge, and an earlier edge of the name lasted until then, the call is a conflict that offers `NAME#ID` for each.
- **Test:** `TestRepeatedEndDoesNotEraseTheNextEdgeOfTheName`.
- **Cost:** erasing such an edge on purpose needs its ID. A call that erases any edge reads all records once.
- **Rejected:** choosing the earlier edge silently. An operator who meant the newest would be told that its credential is revoked.
- **Limit:** an age moves with each repetition, so it can fall within the new edge's life, and is then a valid statement about that edge.
