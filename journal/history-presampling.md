# Summing only the keys that history keeps

## Problem

In `global` with 4,000 edges and 72,000 customers, an epoch has 10.5 million entries. Its record took 1,060 ms and its share of a minute 160: 240 to decode, 250 to hash, 290 to round, 115 for coverage and 100 to encode. Source prefixes hardly repeat within a region: the largest ones have 1.6 million entries and 1.34 million keys, and keep at most 4,096 each.
