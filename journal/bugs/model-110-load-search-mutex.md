# model-110: a read waits for another's search of loads without a timeout

- **Found by:** the work on the recovery fixes, with seed 110 of `TestReadsMatchModel`.
- **How it showed:** the test hung for five minutes, with readers waiting for a mutex in `searchLoads`.
- **Cause:** the mutex was held during a call to another shard. `synctest` does not advance time while a goroutine waits for a mutex, so that call never timed out. A real read could wait past the end of its context.
- **Fix:** the mutex is now a channel of capacity 1, and the wait ends with the context.
- **Test:** `TestWaitForAnotherSearchEndsWithItsContext`, which uses the channel, and so does not compile without the fix. Seed 110 passed once afterwards.
- **Cost:** none.
