# `fleet remove --as-of` failed after a restore of every shard

ID: testtools-9. Found by the last review of the operator's tools, in random recoveries.

**How it showed.** For an edge of another shard, the command stored the removal, and then exited with 4 and "repeat the call", until the roster was confirmed. The manual asks for it before that.

**Cause.** A correction waits until the edge's shard has copied it, through the call that also confirms a fence. A restored shard copies the catalog in that call, and then refuses because it may lack moves.

**Fix.** After that refusal, the caller reads the shard's version of the catalog, which is all that it needs. The same wait serves every other change of an operator.

**Test.** `TestCorrectionSucceedsWhileEveryShardIsRestored`.

**Cost.** One more call to a shard that is recovering.
