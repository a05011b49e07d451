# alerts-6: a `dst_addr` filter replaced the customer's prefixes in a rule

**Found by** the review of the alerts. A rule on `customer` with the filter `dst_addr: 198.18.0.0/16` printed a rule for the whole /16, which dropped another customer's DNS replies.

**Cause.** The plan of a draw took any `dst_addr` for a single address, and skipped the customer's prefixes. The baseline still had only that customer's packets.

**Fix.** The destinations are the intersection of the prefixes and the filter.

**Test.** The wider filter in `TestRuleSparesWhatAnyBaselineShows`. **Cost.** None.
