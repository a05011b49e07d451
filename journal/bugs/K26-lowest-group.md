# K26: one group of intervals held 94.68% of the time

- **Found by:** a benchmark run in [third-release-figures.md](../third-release-figures.md), whose output names neither the group nor its size.
- **Investigation:** `sketchmon simulate --scenario steady --epochs 6 --seed N` has the benchmark's 4,000 edges and its 118 groups. In 2 of the seeds 1 to 14 the lowest group was below 95%. Those two groups, pooled over all 14 seeds:

  | Group | Lowest run | Pooled |
  | --- | --- | --- |
  | Fleet, bytes, keys with 10⁷ packets | 94.44% of 180 | 96.98% of 2,520 |
  | Edge, packets, keys with 10⁵ packets | 94.77% of 555 | 97.04% of 8,004 |

  The lowest of all pooled groups held 96.77% of 124.
- **Conclusion:** it is chance, and no bug. Large keys have the least slack, at about 97%, and one run has few of them. At a true 97%, a group of 180 is below 95% in about one run of 20, and the figure is the lowest of many groups. The two pooled shares are 4.6 and 8.4 standard deviations above 95%, if their intervals are independent.
- **Test:** `TestEachGroupOfPooledRunsHoldsTheConfidence` pools four seeds of a small fleet, and allows no group of 1,000 intervals below 95%. `TestEachClassOfKeyIsValid` covers the classes of key.
- **Cost:** none. No formula has changed.
