# A confirmation missed an adopted edge that was removed by mistake

**Found by** the older reproduction of a repeated `fleet remove`, run against activation.

**Trigger.** After the backup, an edge is removed and its name enrolled again. An intact shard has both changes, so the activation adopts them. The operator repeats the removal, which hits the new edge. `fleet confirm` passed although that edge still called, and answers were complete without it.

**Cause.** The check of callers covered the edges that began at or after `unconfirmed_epoch`. That used to be the backup's epoch, and is now later if an intact shard was current. The Go test of the check passed because its epochs were adjacent.

**Fix.** The check starts at the activation's `lost_epoch`.

**Test.** `TestAdoptedEdgeThatIsRemovedAgainIsAnUnknownCaller`.
