# limits-4: many new interface names stopped history for good

**Found by** the tester of limits.

**How it showed.** With 205 edges of 4,096 long names, the leader retried a command of 85 MB for ever. Ranges were `not_recorded`, and retention waited.

**Cause.** All new names of an epoch went into one command. So did each table, although those of customers and of interfaces have no limit.

**Fix.** Names are submitted at each megabyte. A table of over about 370,000 entries takes several commands: the first deletes the old table, and the last writes the header. A reader takes a table without a header as `not_recorded`. It did so before only if the result had no gap at all, which the gaps of idle regions defeated.

**Tests.** `TestInterfaceNamesAreSplitAmongCommands`, `TestLargeTableIsSplitAmongCommandsAndNeverReadInPart`.

**Cost.** While such a large table is recorded again, a range with that epoch is partial. The alternative, a second copy with a switch, would have changed the format.

## The gaps of 180,000 edges

The table of largest commands showed that a header, and the idle regions of a period, exceeded a command with 180,000 missing edges of the longest names. Beyond 8 MiB, those names are now left out, and a reader takes them from the roster. The gaps of 400,000 edges then fit (`TestGapsOfTheLargestShardFitACommand`, `TestGapsWithoutNamesAreNamedFromTheRoster`). An earlier release shows such gaps without names.

About 500,000 still do not. Staging the command would store a header that no snapshot can send. Leaving out the idle regions would let a roll-up take those edges for covered.
