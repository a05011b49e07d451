# testrecheck-2: the error for an edge that has left comes 12 minutes late

**Found by** the review of the last record check, in one of twelve runs (seed 93608, during a rolling upgrade).

**Symptoms.** A host was cut off, restarted, delivered its spool and left. Six of its floods fired no rule on a field that is not pushed, as testbook-2 explains. When the run ended 150 s later, the rule's error did not cover their epochs yet.

**Cause,** by reading. A pull treats an edge that has left like one that is unreachable for now, and the error waits for the last retry, after 12 min 15 s.

**Fix.** `markEndedEdges` makes the gap of an edge that has ended in the catalog `samples_not_retained`, which is final. The rule has its error with the first pull, and no retry follows. No alert is possible, since the samples have left with the host.

**Test.** `TestRetriesOfAPullEndOnceItsEdgeHasLeft`.
