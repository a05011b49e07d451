# inputs-17, the rest: a silent exporter dropped the counts of the others

Found by the review of this round's [first fix](r5-inputs-12-14-17-unproved-bounds.md).

## How it showed

One dead switch made its edge missing, without the counts of any other, unless it had `max_packet_rate`. An idle agent whose counter samples had come in one burst was dead after a second. Before that, and in the epoch of a late start, the upper bound still assumed the usual load.

## Cause

A summary could state only a bounded loss, or no counts at all.

## Fix

Any loss without a bound now [keeps the counts of the other streams](../silent-streams.md), and answers list the edge as missing with `unbounded_loss`. That includes an exporter that has not been heard, lacks a template or a rate, or has lost flows. The edge has no counts only if no stream is healthy, or if two processes share a NetFlow domain, whose records may then be decoded wrongly.

No epoch has an assumed load any more, so [the longer reach of tinputs-1](r5-tinputs-1-long-outage-keeps-an-assumed-bound.md) is deleted. An exporter that never returns after a restart of the edge now amends the epochs that it had not confirmed.

## Tests

`TestSilentAgentHasOnlyADeclaredBoundAndKeepsTheOthersCounts`, `TestIdleAgentIsNotDeadWithinTheSilenceTimeout`, `TestUnboundedLossKeepsTheCountsOfTheOtherExporters`, `TestEdgeWithAnUnboundedLossIsMissingAndKeepsItsCounts` and `TestCountsBesideAnUnboundedLossFireAndClearAlerts`.

## Cost

The summary has a new flag, and sample rows a new degradation. Both need feature version 5.

The test of alerts found that a standing query still added the estimate to its bounds, so its alert never cleared. The check of corrected dates has no test for this reason.
