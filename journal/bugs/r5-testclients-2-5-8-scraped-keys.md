# A scrape's own selections were wrong, or changed the fleet's metrics

The tester of the clients and connectors found all three.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| testclients-2 | The rate of a link whose edge was down was an exact 0, in a scrape and in the CSV of `series`. | Only the coverage of the whole scope was tested. | A result with `no_covered_edge` has no series, and empty cells. |
| testclients-5 | 1,001 named keys failed the scrape, although 2,000 are permitted. | All keys of a dimension were one query. | They are queried in chunks of `query.MaxKeyCount`. |
| testclients-8 | `top=edge+interface:10` lowered the fleet's rate tenfold, and made `answer_partial` 1 for good. | The total and the mark came from the selections' answers, and the coverage from another. | The fleet's rates are from the answer whose coverage is exported. Each list has `sketchmon_selection_partial`, and a requested one no longer affects `answer_partial`. |

The tests are `TestPartialSelectionHasNoZeroAndLeavesTheFleetComplete` and `TestScrapeHasAsManyKeysOfOneDimensionAsItsLimit`. A scrape makes one more count of one key in each direction.
