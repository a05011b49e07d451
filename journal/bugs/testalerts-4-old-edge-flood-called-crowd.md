# testalerts-4: with an old edge, a flood was called a flash crowd

**Found by** the review of the alert fixes. Long DNS replies on a resolver were `ordinary` if its edge ran the previous release. It was a regression of the fix for alerts-1.

**Cause.** The search ignored the lengths of samples without an IP length, and still concluded that nothing set the flood apart.

**Fix.** The search repeats on the lengths of the frames. If those give a rule, the verdict is `inconclusive`, with the terms and the reason. Making every such verdict `inconclusive` would have hidden the real crowds.

**Test.** `TestEdgesWithoutDrawsGiveSignaturesOfThreeFields` again requires terms that match 95% of each flood and under 1% of the normal traffic. The script is [`separable_flood_refused.py --old-edge`](../process-tests.md).

**Cost.** A second search for such an alert, during an upgrade.
