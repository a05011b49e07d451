# model-31070, model-31031, model-32057: three checks of the model were wrong

- **Found by:** 260 new seeds of `TestReadsMatchModel`. Seed 31128 showed [a bug of the product](model-31128-range-needs-newest-epoch.md).
- **Seeds 31012, 31070, 31125 and 31156:** a percentile's covered share was higher than "the crashed hosts leave". No host had crashed. The check took a removed host for a crashed one until the cluster had been healthy after the removal, and in these runs partitions followed each other. The answers were right not to expect a host after its removal. The check now asks whether the host was removed, and is unchanged for every host that has crashed.
- **Seed 31031:** a cut-off shard refused a series of a region whose last step it did not own. The model allows that after a move, but this move was interrupted, and the model had yet to read that it was committed. It now allows it also while a move is undecided, only for that region and for reads that reach the move's first possible epoch. Seed 31128 has such a move too, and still fails without its fix.
- **Seed 32057:** a percentile had 2 steps where the model expected 1. Every host had gone before the second, which [counts 0](testledger-3-percentile-of-empty-steps.md), and the model had no such sample. It now requires one.
- **Seed 31148:** a percentile's share was 0.07 where the model required half of 0.36. A host with 40 times the load of the others was enrolled again after a restore, and so was expected from the end of the backup's summaries, 39 epochs before its traffic. Nothing records its true start, and the answer was partial with `load_unknown`. The check of the share omits such epochs. It no longer applies to them, since the time from a backup until its confirmation may now be unconfirmed, so the model needed no change.
