# K24: analyze --sflow doubled packets that are sampled at both ends

Known from the journal of the sFlow input.

## How it showed

Without `--direction`, the estimate was twice the traffic, with halved lower bounds. If the ingress samples named no output, even the bounds were wrong and nothing was printed.

## Cause

Every sample counted, to match tshark's sum. Repeats were looked for only among samples with the same input and output.

## Fix

The file is counted twice in one pass: every sample, and ingress only. If an egress sample's input port is sampled on ingress, the second count is the answer. Where directions or inputs are unknown, the halved lower bounds remain.

Keeping only the first sampler of each path was rejected: a path with one sample would always count, whichever end took it, so sparse traffic would still be doubled.

## Test and cost

`TestSFlowCountsEachPacketOnceWithoutDirection`. Without `--direction`, the time and memory double. The comparison with tshark turns the choice off, since one real capture has both ends of a path.
