# testinputs-5: the allowance for short segments had no sampling variance

Found by the review of the changes to the inputs, in the [fix of inputs-7](inputs-7-sflow-short-segments.md).

## How it showed

With `mtu: 1500`, `min_mtu: 576`, segments of that size and 3,000 samples an epoch, 112 of 1,080 complete answers missed the true count. At most 5% may.

## Cause

The further segments of a buffer are estimated from the same samples as the count, so an epoch with few samples is low in both. Only the count had a margin. The loss `offloaded_buffers`, of an exporter without `mtu`, had the same mistake.

## Fix

Both now add Z deviations of their estimate. A sample at rate r with k further segments adds k²r(r − 1) to the variance. The margin of the ambiguous packets is computed apart from that of the loss, so it degrades no edge.

## Test and cost

`TestBoundsAllowForVarianceOfFurtherSegments` and [`ambiguity_lacks_variance.py`](../process-tests.md). Two older tests expected the allowance without a margin, and now expect its exact new value.

With n equal samples in an epoch, the allowance grows by 2.05/√n of itself: 4% at 3,000, and 65% at 10. A range adds up its epochs' margins, which is more than it needs.
