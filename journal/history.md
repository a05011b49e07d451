# History: who computes it, and what a day's query reads

## Problem

Summaries take 14.7 MB an epoch at 4,000 edges, 127 GB a day. A 24-hour series or top-100 must return in 500 ms, with a valid bound and with coverage.

## Who computes the tables

| Option | Outcome |
| --- | --- |
| Every replica rolls up in its state machine | Rejected without a trial. Rounding is random and uses floating point, so replicas would need identical draws and arithmetic across releases and architectures. A roll-up would also stall the apply loop. |
| Every replica rolls up by itself, outside the log | Rejected without a trial. Replicas would give different answers, and a replaced disk could not rebuild what is past retention. |
| The leader computes, and replicates a Pebble batch | Chosen. Followers do no work, and a snapshot carries history. A sequence number refuses a deposed leader's batch. |

The price is log traffic: 10.3 MB an epoch, two thirds as much as the summaries. In a 60 s profile at 4,000 edges, recording took 0.64 CPU-seconds an epoch, 13% of the leader's CPU. At 12,500 edges on a loaded machine it took 3 to 4 s on one goroutine. It stays on one: it runs after the epoch is answered, where more processors would only compete with queries, and a shard of 19,000 edges stayed fresh.

The starting design rolled up an epoch once, when it closes to late summaries. That leaves the newest 30 minutes, which an incident needs most, to be merged from summaries at query time. Epochs are instead recorded at once, and again when their revision has changed and settled. The cutoff waits for history, so a summary is never deleted before it is recorded.

## Ranking a day

A day that is not aligned takes 23 hours, 118 minutes and 10 epochs. `BenchmarkDay` builds those tables at full size.

| Version | top-100 | top-1000 | series by minute | count |
| --- | --- | --- | --- | --- |
| Heads for short rankings only, periods read in turn | 398 ms | 4.5 s, 1 GB | 256 ms | 43 ms |
| Heads for every long range, periods read in parallel | 133 to 149 ms | 134 to 156 ms | 131 to 138 ms | 31 to 34 ms |

The first row was measured on a busier machine, so only the top-1000 gain is certainly the change's own.

A head is a copy of a table that is rounded further, to about 4,096 keys. Keeping the 4,096 largest keys instead would be biased: a key just under the limit in each period would vanish. Threshold sampling keeps the same large keys exactly and stays unbiased for the rest.

## Wrong guess: one threshold for each table

The gamma interval needs the largest weight that could have applied to a key. The first version gave any key that was absent from one period the largest threshold of the whole range. In the demo, the nearly empty first epoch lacked most keys, so a rank-10 key read 827 k [825 k, 879 k] in a 15-minute top, where `count` was within 0.4%. Each entry now carries the largest threshold that its own key was below, in one byte. `TestQuietEpochDoesNotWidenLargeKey` covers it.
