# Three rules that were accepted, and could not work

**Found by** the review of the feeds, as leads.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A rule whose key is wider than its filter on the same field fired inside the epoch, and never cleared. | The edges count the intersection, and a pushed table refuses such a key. | The rule uses the edges' tables, as one on fields that are not pushed does. | [`key_wider_than_filter.py`](../process-tests.md), `TestKeyThatIsWiderThanItsFilterGetsATable` |
| An egress rule had no error while no edge counted egress. | A missing edge is ordinary for an `above` rule. | It has an error if that leaves no edge. | `TestRuleHasAnErrorIfNoEdgeCountsItsDirection` |
| A rule could have the label `late="true"` or `loss="true"`. | Only the labels of a live alert were reserved. Two kinds of alert would then have one identity. | `alerts set` refuses them. Other values, and stored rules, are unchanged. | `TestValidateNamesTheCause` |

**Cost.** The first kind of rule makes the edges send a table with one key. Refusing it was rejected, since it has always worked on fields that are not pushed.
