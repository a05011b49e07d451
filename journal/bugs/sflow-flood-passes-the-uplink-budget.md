# The automatic uplink budget did not limit a flood on an sFlow edge

**Found by** reading `bytebudget.CountKeys`, which took a table's counts for samples. An sFlow sample adds its exporter's rate to a count, so every key had "at least 10 samples". From a rate of 1,024 on, every key was an outlier too, and each spoofed key then explained 128 others.

**Trigger.** A real coordinator and a real sFlow edge, at 1 in 4,096. The exporter sends 400 skewed samples a second, and then 1,600 random ones in addition. The summaries grew from 2.9 kB to 50.3 kB, `status` named no budget, and the flood became the usual size. All floods in the tests had packets as their samples.

**Second cause.** `fitQuanta` started its searches at the edge's own weight, far below the packets of one sample, where a quantum drops nothing. Its six trials ended before they got there. A summary with a limit of 91 kB took 148 kB. This applied to a fixed budget too.

**Fix.** Counts are divided by the packets of one sample: the highest exporter's rate, or the table's lowest count if that is lower. With exporters of unequal rates, the samples of the higher rate thus still look heavier than they are, which errs toward no limit (`TestKnownBugExporterWithALowRateHidesAnothersFlood`). The searches start at `Header.SampleWeight`. The tests are `TestExportersRateHidesNoFloodAndCausesNone` and `TestLimitHoldsForAnExportersSamples`.
