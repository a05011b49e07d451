# A missing edge's share was a guess, and not marked as one

**Found by** the tester who kept a record of answers (record-9), and known as J18.

**How it showed.** Under `--label provider=lumen`, `changes` said `rose`, from 3,991 to 403,524, for constant traffic. The missing edge had nearly all of the selected links' packets.

**Cause.** Pulls and sample rows know only whole edges' loads. The covered share was therefore that of whole edges, which says nothing about a selection of their interfaces. `changes` multiplied the selected total by it, and `--min-coverage` trusted it. Also, once the search for gaps' loads in sample rows reached its limit, the other edges silently got their newest load.

**Fix.** Both cases set `load_unknown`, for which `changes` gives no trend and `--min-coverage` fails. An answer about one edge, and one from the totals of interfaces, keep their shares.

**Tried first.** Bounding the uncounted traffic in `changes` by the missing edges' whole loads. That fixes the trend alone, and leaves the share wrong for every other reader.

**Cost.** Under a filter of interfaces, one missing edge of the selection makes every trend from samples unclear.

**Tests.** `TestMissingEdgeHasAnUnknownLoadUnderAFilterOfInterfaces`, `TestGapLoadsBeyondTheLimitAreTruncated`.
