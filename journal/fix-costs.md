# What the fixes after 2b44958 cost

**Method.** An otherwise idle 32-core AMD EPYC ran 2b44958 and the candidate alternately, three times each. The table has the range of those runs. The candidates were dd06979 and bf80321, which have the first pass of every fix.

| Measure | 2b44958 | Candidate |
| --- | --- | --- |
| A sampled frame, keyed sketch | 49 to 73 ns | 52 to 62 ns |
| A sampled frame, count sketch | 146 to 217 ns | 141 to 246 ns |
| Parsing a frame | 14 to 17 ns | 11 to 18 ns |
| The `Record` benchmark of sFlow | 3.97 to 4.80 µs | 3.84 to 4.77 µs |
| eBPF, added to each packet at 1 in 64 | 5.4 to 7.5 ns | 5.9 to 6.9 ns |
| eBPF at 1 in 1 | 65 to 101 ns | 64 to 98 ns |
| An XDP drop at 1 in 64 | 26.5 to 32.0 ns | 25.9 to 31.3 ns |
| An XDP drop at 1 in 1,000 | 23.8 to 27.0 ns | 30.1 to 32.0 ns |
| `bench --edges 4000 --epochs 5`: median freshness | 0.66 to 0.80 s | 0.69 to 0.74 s |
| Its coordinators' mean cores | 0.185 to 0.227 | 0.186 to 0.197 |
| Their largest memory | 0.95 to 0.97 GB | 0.97 to 0.99 GB |
| Its summaries in an epoch | 14.63 to 14.64 MB | 14.63 to 14.69 MB |
| Its samples in an epoch | 30.35 to 30.37 million | 30.38 to 30.40 million |

No run of `bench` had a missing edge, and 99.25% to 99.29% of its intervals held.

**Reading.** The ranges overlap, apart from the XDP drop at 1 in 1,000, the samples (0.1% more) and, nearly, the memory (2% more). The same drop at 1 in 64 is unchanged, so that difference may be noise; it was not repeated.

**The follow-up fixes.** 7f00f1af, which has most of them, ran against 2b44958 in the same way with `--epochs 4 --warmup 2`. That host delayed the machine's processors by 100 to 630 s in each run of two minutes, so these ranges are wide.

| Measure | 2b44958 | 7f00f1af |
| --- | --- | --- |
| A sampled frame, keyed sketch | 47 to 76 ns | 49 to 80 ns |
| A sampled frame, count sketch | 142 to 253 ns | 172 to 240 ns |
| The `Record` benchmark of sFlow | 3.2 to 5.2 µs, 672 bytes | 5.2 to 5.7 µs, 719 bytes |
| Median freshness | 0.71 to 1.51 s | 0.76 to 1.57 s |
| Coordinators' mean cores | 0.20 to 0.48 | 0.22 to 0.28 |
| Their largest memory | 0.93 to 1.09 GB | 0.83 to 1.01 GB |

sFlow was slower in all three pairs, by 10%, 62% and 13%. The candidate had no missing edge; the release's most delayed run had up to 369.

**The later fixes.** 58e39f58 also has the VLAN tag, the eBPF programs without stack spills and the allowance for cut-off fields. It ran in the same way, on a host that delayed the processors by 2 to 22 s in each run.

| Measure | 2b44958 | 58e39f58 |
| --- | --- | --- |
| Parsing a frame | 12 to 17 ns | 11 to 15 ns |
| A sampled frame, keyed sketch | 48 to 77 ns | 47 to 58 ns |
| The `Record` benchmark of sFlow | 3.4 to 3.9 µs, 672 bytes | 3.5 to 5.2 µs, 727 to 747 bytes |
| eBPF, added to each packet at 1 in 64 | 5.5 to 6.9 ns | 5.0 to 5.5 ns |
| eBPF at 1 in 1 | 68 to 93 ns | 56 to 69 ns |
| Its consumer, for each sample at 1 in 1 | 76 to 100 ns | 89 to 121 ns |
| An XDP drop at 1 in 64 | 25 to 36 ns | 26 to 35 ns |
| An XDP drop at 1 in 1,000 | 24 to 31 ns | 25 to 34 ns |
| Median freshness | 0.66 to 0.96 s | 0.70 to 0.82 s |
| Coordinators' mean cores | 0.17 to 0.23 | 0.19 to 0.20 |
| Their largest memory | 0.87 to 0.93 GB | 0.88 to 0.95 GB |

sFlow was slower in all three pairs, by 34%, 3% and 25%, and so was the eBPF consumer, by 21%, 17% and 48%. No run had a missing edge.

**The last fixes.** e1742909 ran in the same way, on a host that delayed the processors by 4 to 177 s in each run.

| Measure | 2b44958 | e1742909 |
| --- | --- | --- |
| A sampled frame, keyed sketch | 51 to 75 ns | 51 to 75 ns |
| A sampled frame, count sketch | 151 to 208 ns | 176 to 226 ns |
| The `Record` benchmark of sFlow | 3.4 to 4.6 µs, 672 bytes | 4.3 to 5.1 µs, 738 to 747 bytes |
| Median freshness | 0.81 to 1.01 s | 0.69 to 0.94 s |
| Coordinators' mean cores | 0.21 to 0.24 | 0.20 to 0.21 |
| Their largest memory | 0.82 to 0.86 GB | 0.83 to 0.92 GB |

sFlow took 27%, -1% and 27% more time in the three pairs. No run had a missing edge, every run counted the same number of packets, and 99.24% to 99.29% of the intervals held. The path of late summaries, and the eBPF programs since 58e39f58, were not timed.

**A wasted run.** An earlier `bench` shared its machine with the whole test suite, at a load average above 800, and had 2,161 missing edges on average. It measured the machine.
