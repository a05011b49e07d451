# Thresholds by key and by group

## Problem

A rule had one threshold, and a cluster 64 rules. One rule sized for the largest customer missed 10,000 packets/s on a customer that normally gets 1, and 30,000 spread over a /22.

## Decision

A rule stays one unit of state, of queries and of standing tables, and gains a table of thresholds. Its candidates come from one count of the named keys, and one ranking for the default threshold.

| Option | Result |
| --- | --- |
| More rules | Rejected. Each costs a query a second, and an edge's reports have a mask of 64. |
| One ranking down to the lowest threshold | Rejected for named keys. Among 300,000 customers, a small one is beyond any limit. It serves the entries for every group, which cannot be enumerated. |
| A count of the named keys | Chosen. It needs a ranking's correction of its lower bounds: at the usual level, one sample at a low sampling rate passes a small threshold, in some of 10,000 keys in every epoch. |

The evaluation runs every second, since a late summary can revise the newest epoch. A rule with a table first asks a one-key query for the epoch's revision and coverage, and reuses its candidates while those are the same.

With `by`, one grouped ranking finds the candidates, and each alert then belongs to the rule narrowed to its group. Clearing, missing edges and evidence therefore needed no new case. The alternative, one grouped count of all firing keys, would let any shard's outage keep every region's alert firing.

Destination prefixes are sums over the rule's table of addresses, whose rounding is unbiased. Edges did not change. So a ranked prefix fires only at the end of its epoch, while a prefix as the rule's `key` is a filter and fires inside it.

A baseline fits the same shape: the ranking down to the rule's minimum gives the candidates, and `findThresholds` is the one function that gives a key its threshold.

## Measured

The demo with 500 edges in 100 regions and 300,000 customers, on a busy machine, with no alert firing. The leader's CPU seconds in 20 s, taken alternately, show only noise: 2.99, 2.05 and 3.29 with one threshold; 1.83, 2.91 and 2.51 with 10,000; 2.75, 1.93 and 2.97 by region. One profile of 60 s each gives the evaluation 5.5% of the leader's CPU with 10,000 thresholds, and 3.8% by region. Two fifths of the former is the lookup of the customers' names. The gain from reusing candidates was not measured by itself, and neither was `by` at 4,000 regions.

`alerts set` takes 0.9 to 1.4 s with 10,000 thresholds. A dry run of 5 minutes took 1.7 to 3.1 s for one rule.

## Not built

`below` with `by` needs a list of the groups without traffic, and each group's own coverage. Windows take one threshold, so a listed key below the default waits for the end of its epoch. Both are refused or stated, not approximated.
