# record-1, record-6 and J6: one read ended a majority of coordinators

**Found by** the tester who checks a record of requests. J6 was known from reading the code.

**How it showed.** `top -d ttl --src-country DE` panicked with an index out of range. So did `export -d region --customer C` for a customer that the map had dropped. The panics were in goroutines that nothing guarded, and both the peer transport and the command tried the next coordinator.

**Cause.** record-1: the array of a derived key's values was sized by `SrcCountry`, and `ttl` has a later ID. record-6: a ranking of groups has its filter as its one key, and that key's index marked a result that did not exist. J6: only `net/http` recovered, and only in a handler's own goroutine.

**Fix.**

- The array is sized from the table of fields. Results are marked by their own keys, which also marks those of a split by region.
- `parallel.Run`, `Group` and `WaitGroup` repeat a task's panic in the goroutine that waits, with the original stack. A state machine that uses them therefore still ends the process.
- `panicguard` turns it into `errortype.ErrPanicked` at three boundaries: the API, a peer's read, and a rule's queries and evaluation. It logs the stack, and counts it in `sketchmon_recovered_panics_total`. No member, follower or client repeats such a read, and a shard's panic fails the request instead of making it partial. A stream that has begun is aborted.
- Three caches could outlive a panic half filled. A table's `sync.Once` kept the zero value, which reads as an empty ranking. Running sums kept sources that they lacked. A pull's round never woke its waiters. Each is now computed again, or fails its waiters.

A peer's call that changes state has no guard, since it may have stopped half way. Neither have the alerts that fire inside an epoch, which hold a lock without `defer`.

**Tests.** `TestEveryReadIsRightOrAStatedLimit` and `TestNoWrongNameCountsZero` in `test/reads`; `TestPanicFailsOnlyItsRequest`, `TestOnlyAPeersReadRecoversFromAPanic`, `TestPanicBecomesTheErrorOfItsRule`, `TestLazyValueIsComputedAgainAfterAPanic`, `TestPanicReachesTheWaitingGoroutineAfterAllTasks`, and `TestReadsStartNoPlainGoroutine`, which keeps new code from regressing. No test panics inside running sums or a round.

**Cost.** One deferred call for each task and request.

**Wrong guess.** The Prometheus client recovers from a collector's panic, so `/metrics` seemed safe. It then fails the whole scrape, including the counter of panics. The collector has its own guard.
