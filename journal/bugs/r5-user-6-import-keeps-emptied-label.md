# A repeated `fleet import` kept a label whose cell was emptied

**Found by** the tester of a first deployment. The edge's traffic still counted for its former provider.

**Cause.** An empty cell was skipped, while a changed one applied.

**Fix.** An empty cell removes that label from the edge. A removal of an absent label changes nothing in the catalog.

**Test.** `TestRepeatedImportRemovesTheLabelOfAnEmptiedCell`.
