# The generic test of procedures interrupts after each write

**Problem.** `test/procedures` cut the power only between the steps of a procedure, and lacked `recover empty`, the replacement of a member and a new authority.

**Decision.** `Cluster.InterruptAfterSyncs` clones every disk at the n-th sync of any log. Each command is repeated with a rising n until it succeeds. An activation took 2 to 7 interruptions, and the replacement of a member 17. The commands that write to a stopped coordinator's directory are not interrupted here; the replica's own tests inject their faults.

**What failed.** The first version blocked that sync until the test had cut the power. Pebble can hold a mutex across it, and a goroutine that waits for a mutex stops the virtual time, so the test hung. The sync now makes the clones itself.

**Result.** The added procedures and interruptions showed no bug.
