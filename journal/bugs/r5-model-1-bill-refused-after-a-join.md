# model-1: a follower refused a bill at its stated end

**Found by** the model, in the seeds 600124, 600364 and 601092.

**Symptom.** An export that ran just after its end was refused with "has not been counted yet", in a healthy cluster.

**Cause.** The export waits for the default epoch, which the leaders announce. History ended at the finished epoch, which each member derives from its own roster. A host that joined after the announcement, and was dated into the last epoch, made a follower wait for its summary again.

**Fix.** A range reaches at least the default epoch, which is read before the barrier, as for pulls. The host is then named as missing, as on the leader.

**Test.** `TestBillAtItsStatedEndIsAnsweredByEveryMemberAfterAJoin`.

**Cost.** One reading of the clock for each range; not timed.
