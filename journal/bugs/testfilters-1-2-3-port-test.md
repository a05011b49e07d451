# testfilters-1, testfilters-2 and testfilters-3: the test of ports had new wrong verdicts

**Found by** the review of the [fix of testend-1](testend-1-2-ports-of-floods-and-transfers.md), who also proposed the change. All three were regressions of that fix.

**Symptoms.** A crowd between many ports and ports 512 to 1023 got a rule that dropped it, although the baseline had those ports. So did uploads of which 0.25% had a privileged client port. Floods from random ports to a list or to two ranges lost their rule.

**Causes.** The case of many destination ports counted those below 1024, read no baseline, and needed half of the rise. The Kolmogorov-Smirnov test resolves about 3% of the distribution, and all privileged ports are only 1.6% of it.

**Fix.** That case needs many ports below 512 that the baseline lacks, and a tenth of the rise. A uniform range must also have half of its density below 1024.

**Tests.** New rows of `TestFullSegmentsOnGeneratedPortsHaveARule` and `TestTransfersOnClientPortsHaveNoRule`, `TestUploadsWithRarePrivilegedPortsHaveNoRule`, and [`port_regressions.py`](../process-tests.md), with and without `--rare`.

**Cost.** By reading, new downloads from peers get a rule again if over a tenth of them go to low ports.

**Open.** A sweep that wraps around port 65535, and a flood on all ports of a proxy whose own ports are uniform, are still `ordinary` (`TestKnownBugFloodOfFullSegmentsOnAWrappedRangeHasNoRule`, and the script's `--floods`). The fix of testend-1 was kept, because the crowds that it spares lost their service to a rule, and these floods only lack one.

**testcuts-6**, open. The review of this change found that a scan of low ports in the baseline now takes the rule from a flood on ports 1 to 500, since any nine earlier ports count, whatever their share. It was not tuned again: seven versions have each moved the error. [`scan_hides_low_port_flood.py`](../process-tests.md) is its expected failure.
