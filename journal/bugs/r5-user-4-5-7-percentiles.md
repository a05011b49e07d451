# A percentile omitted its scope and its open period, and was too wide for a link

The tester of a first deployment found all three.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| user-4 | `percentile --all` for a month in progress did not say `not_ended`. | The end is moved to the newest epoch, so that all batches have the same steps. The rest was forgotten. | Each batch names it. |
| user-5 | A link's percentile was labelled "(all traffic)". | The reply had no scope. | It has the scope and the filters, in every format. |
| user-7 | An sFlow link with 22,000 samples a step had ±15% and `below_resolution`. | A total's variance is its value times the largest weight, which assumes packets of 65,535 bytes. A key's row has its own variance. | The total of one edge, or of one value of a label, is asked for as that key. |

The tests are `TestPercentilesStateTheirScopeAndTheTimeThatHasNotEnded` and `TestPercentileOfASampledLinkHasTheBoundsOfItsPackets`.

Other totals of sampled bytes, such as a region's or that of `series`, keep the wider bounds, which hold. To narrow them, a shard's reply would have to carry the total's variance.
