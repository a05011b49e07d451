# The test of crash points hung in the in-memory file system

- **Found by:** a run of CI, under the race detector.
- **How it showed:** `TestSnapshotInstallationIsAtomicAtEveryCrashPoint` waited for 13 minutes on an idle machine.
- **Cause:** the stacks show it. `MemFS.Link` of Pebble 2.1.7 takes its read lock twice. A compaction's write had the test call `CrashClone` between the two, which waits for the write lock and so blocks the second. The product does not use that file system.
- **Fix:** the test's links hold the mutex under which it clones. It has the same crash points and checks.
