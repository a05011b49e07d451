# leads-1: an interrupted `recover force` made the intact majority discard its data

**Found by** the tester of the leads, who killed the command between its two writes.

**Symptom.** The other two members set their data aside within a second of their return, although nobody had activated anything.

**Cause.** `startGeneration` wrote the generation to the log database, and then the mark of a copy to the state database. A generation without the mark counts as activated.

**Fix.** The write to the log now holds all that the state needs, as `Identity.unfinished_override`. Opening the data completes it before anything reads the state. The override so happens wholly or not at all.

**Test.** `TestInterruptedForceHappensWhollyOrNotAtAll` cuts the power before each sync of the command, and of the start that completes it.

**Cost.** One more synced write in each restore and forced recovery.

**Rejected.** Writing the mark first leaves a member of the old generation that takes itself for a copy, and undoing that would also delete the mark of a copy that is forced twice. The test's first version hung, since Pebble's `MemFS.Lock` takes its read lock twice, and so deadlocks with `CrashClone`.
