# The blind span ended before a repeated change applied

**Found by** the model test, in its first seeds against activation.

**Trigger.** After an activation, `customers set` without `--since` late in epoch e, and `fleet confirm` in the same epoch. The map applies from e+2, because edges need time to download it. The span ended at e+1, so epoch e+1 was complete under the backup's map. An update after a repeated move has the same gap.

**Cause.** The span assumed that every change applies from the next epoch.

**Fix.** The confirmation applies from the latest date of any schema, record, move or fence, and the span lasts until then. Dates over 30 minutes ahead come only from a wrong clock and are ignored, or one would mark every epoch until it.

**Test.** `TestBlindSpanLastsUntilTheRepeatedChangesApply`.
