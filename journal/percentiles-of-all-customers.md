# Percentiles of all customers

## Problem

`percentile` took 100 keys, because each step of each key was a `Row` of about 200 bytes with a parsed name, and each key sorted its 8,928 steps three times. A month of 300,000 customers is 2.7 billion samples. The goal is 30 s.

## Options

| Option | Why not, or why |
| --- | --- |
| Call the existing query 3,000 times | Each call proves the coverage of all steps again. |
| Precompute a day's highest steps | A month's 95th percentile discards 446 steps, and a day has 288, so no step can be dropped. A percentile also does not add over shards. |
| One pass with a heap of 447 steps for each customer | 1.6 GB for 300,000 customers, and the estimate's correction needs the steps below the rank too. Results would differ from those of a named customer. |
| Batches of customers, each step as two dense arrays | Chosen. It reuses the series' coverage, fan-out and late tables, and gives the same numbers as a named customer. |
