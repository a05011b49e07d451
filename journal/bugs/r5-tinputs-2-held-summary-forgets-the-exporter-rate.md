# tinputs-2: an outage of the coordinators left an sFlow edge without samples

Found by the tester of the changes to the inputs, with real processes.

## How it showed

From 50 s into an outage until the second epoch after it, an edge whose exporters sample 1 in 1,000 kept only one in 1,000 of their samples. A key of 3,496,000 packets read 0 (0 to 3,895,623), complete. The samples were lost for good.

## Cause

The controller multiplies its probability by the exporter rate of the last summary. Each held summary has a replacement, which is encoded from an empty measurement and reset that rate to 1. The previous release held summaries after 1,000 s, and the [fix for a fast drift](r5-D24-fast-drift.md) after 50 s.

## Fix and test

A measurement without an exporter rate leaves the previous one. See `TestSummaryWithoutAnExporterRateKeepsTheProbability`.

A restart forgot the rate too, so its first whole epoch read 4,000,000 (999,859 to 10,496,243) for 3,458,000 packets. The rate is now stored with the plan, and restored for an input that has exporters (`TestRestoredStateKeepsTheExporterRate`). An edge's very first whole epoch still has no rate.
