# The sampler

## Problem

Each packet must be sampled independently, at a probability that is never rounded, and a skipped packet must cost nothing. With one dimension at 1/8, a sample has about 25 ns in all, so the draw is a large part of it.

The figures are from one process that alternated the variants, on a shared 32-core AMD EPYC virtual machine: medians of 9 to 41 runs, in CPU time. They were taken after the design was chosen, by switching one part off at a time. Two copies of one variant differed by 1%.

## Options

At 1/64, with no packets or table:

| Option | ns a sample |
| --- | --- |
| A draw and a comparison for each packet, with the inlined generator | 106 |
| Geometric gaps from `math.Log` and PCG | 19 |
| Gaps from `rand.ExpFloat64` and ChaCha8 | 12 |
| Gaps from `rand.ExpFloat64` and PCG | 9.2 |
| `Select(1024)`, which also writes the indexes, with `math.Log` | 20 |
| The same with `rand.ExpFloat64` and PCG | 12.5 |
| The same with a table logarithm and wyrand; chosen | 9.2 |

Every Nth packet, or a rate rounded to a power of two, was not considered: the first is biased by periodic traffic, and the second wastes up to half of the variance budget.

## Each change by itself

| Instead of the table logarithm | One dimension at 1/8 | At 1/64 | A whole hot edge |
| --- | --- | --- | --- |
| `math.Log` | 1.49 times the time | 1.30 | 1.00 |
| `rand.ExpFloat64` with PCG | 1.11 | 1.10 | not measured |

The table is 28 lines for a tenth of the one-dimension cases. A whole edge, which waits for memory, does not notice even `math.Log`. It stays because the goal of twice a Go map at 1/8 has little margin: 2.1 in the worst run.

## Design

- The sampler keeps the absolute positions of the next 64 samples. Drawing a block has no branch, and the selection does not depend on how a stream is split into batches, which a test checks. That makes it a random-access source too: the simulator builds only the sampled packets.
- The logarithm is a 256-entry table and a cubic, with an error below 1e-10. Tests compare it with `math.Log`, apply a chi-square test to pairs of gaps, and would detect a bias of 0.1% in the rate.
- wyrand is not cryptographic. Its seed comes from `crypto/rand` for each worker and epoch, and a sender never learns which packets were sampled.

## What is left

`Select(64)` costs 22 ns a sample, against 9 for `Select(1024)`. At one sample a call, the number of samples cannot be predicted, and the loop's exit is the likely cost. That is 6% of a hot edge.

The eBPF program draws for every packet instead, because gaps gained nothing there ([ebpf-program.md](ebpf-program.md)).
