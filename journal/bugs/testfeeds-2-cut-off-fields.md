# testfeeds-2: a field that the copy of a header lacked counted as `none`

Found by the review of the feeds.

**How it showed.** An sFlow exporter copied 64 bytes of IPv6 SYN packets, or 128 bytes of them in Geneve from a listed balancer. The complete count of `syn` was 0 for 500,000, and a rule neither fired nor had an error. In the tunnel, so was that of the port.

**Cause.** The parser gave `none` both to a packet without the field and to a copy that ended before it. Capture files with a short snapshot length, and live capture with over 256 bytes of headers, had the same fault.

**Fix.** The parser records that it ran out of bytes. If the frame was longer than its copy, each of the three inputs counts the sample under the fields that it has, and also as a lost sample. That raises every upper bound and degrades the edge, as for a packet of an unknown customer. An sFlow sample's IP record still supplies the fields, and now the flags too.

| Option | Why not |
| --- | --- |
| State `tcp_flags` as unobserved | One packet with long extension headers would take the edge out of every rule on flags for the epoch. Loss is in proportion. |
| Count the sample only as lost | Its customer and prefix are usually known, and a flood of such packets would fire no rule on those. |

That was too broad: [such a sample is now loss only without its addresses](testcapture-1-cut-off-fields-as-loss.md).

**Tests.** `TestEveryCaptureThatLacksAFieldIsCutOff` cuts each frame of the parser's tests at every length. `TestCutOffFieldIsCountedAndIsNoLoss`, `TestCutOffFieldsWidenOnlyTheCountsThatReadThem`, `TestFieldsBeyondTheSnapshotAreCutOffSamples` and [`sflow_cut_header.py`](../process-tests.md) cover the inputs. A case of `TestDecodesEachSampleOnce` had expected no loss for cut ports, and has moved to the first of those.

**Cost of this first fix.** One comparison for each sample. Answers with such samples are partial for every field, also for those that the copies hold. Their lower bounds for `none`, or for a tunnel's outer keys, include those samples.
