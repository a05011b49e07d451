# The page showed old, foreign or unknown figures as answers

The tester of the command line and the page found these in Chromium. Each test is in `internal/api/web`, and runs in a real browser.

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| clients-5 | With its coordinator paused, a customer's page kept old figures as "Last 10m", also under another unit. | A refresh began every 30 s and discarded the one before it, whose failure took 35 s. | One load runs at a time. The current rate is read every 5 s with a timeout of 12 s, and its failure shows the banner. Another selection empties the page at once. | `TestCustomerPageMarksOldFiguresWhileTheCoordinatorIsPaused` |
| clients-6 | A search for an edge, on another edge's page, gave the old heading with an exact 0. | The search set the scope and kept the key. The intersection is truly empty. | The search opens the found key. A key that the scope's list excludes is refused. | `TestSearchFromTheViewOfAnEdgeOpensTheOtherEdge` |
| clients-7 | A region without a covered edge had 0 in the card, the chart, Changes and the CSV. A covered region was partial for others' edges. | Only the coverage of the whole scope was tested. | Every view and format reads `no_covered_edge`, which `changes` now has too. `narrowToKey` gives a key's view the scope of its own edges. | `TestKeyWithoutACoveredEdgeIsUnknown`, and `TestKeyWithoutACoveredEdgeHasNoNumbers` in `display` |
| clients-8 | A paused Overview was green during an earlier firing. | It read only each key's newest firing. The Alerts tab read the history, but took its failure for an empty list. | Both call `loadShownAlerts`, which returns a caveat if the history fails or is cut. Paused rates are counted in the shown epoch. | `TestPausedOverviewHasTheAlertsAndTheRatesOfItsEpoch` |
| clients-10 | At 16:55, "16:45 until 18:00" selected yesterday's 18:00 until 16:45. | Each time was dated alone, and the two were then sorted. | `parseEndTime` dates the end by the start. A future end becomes now. | `TestRangeThatEndsLaterEndsNow` |
| clients-11 | A link to an expired epoch of one edge said "past retention". | The second measure was asked for by `epoch`, which does not fall back. | It uses `at` if the first came from rows or history. | `TestLinkToAnExpiredEpochReadsBothMeasuresFromRows` |
| clients-12 | A link's figures changed without a banner. | Only a pull had one. | Sample rows and labels have one too. | The same |
| clients-14 | Several faults of the customer's page. | | It has a current rate, keeps its controls in the URL, marks noise, states the steps of a percentile, and ends with its token. | `TestCustomerPageKeepsItsSelectionAndEndsWithItsToken` |
| clients-15 | A token in curly quotes read as an outage. A filter with a space could not be removed. | `fetch` throws the same error for such a header as for a dead server. The toolbar is not drawn if the choices fail. | The token is refused before it is sent. Lists lose their spaces, and the refusal has a link that removes the filters. | `TestTokenInCurlyQuotesIsRefused`, `TestFilterListsMayHaveSpacesAndARefusedFilterCanBeRemoved` |
| clients-16, in part | On egress, where only ingress is counted, healthy regions were "missing". | The Overview did not read the reasons. | It says that no edge counts the direction. The usual ranges of a cluster's first 20 minutes are unchanged. | `TestOverviewOfAnUncountedDirectionListsNoOutage` |
| K48 | Without an enrolled edge, no past range could be chosen. | The controls were drawn only once the newest epoch was known. | The browser's clock then gives the epoch. | `TestPageWithoutAnEnrolledEdgeShowsAPastRange` |
| clients-17, 18 | Smaller faults of layout and controls. | | Each as it was reported. | `TestPhoneShowsTheCoverageOfRegions`, `TestCauseOfAnOutageStaysOpen`, `TestChangesRollUpPrefixesAndSearchNamesTheLongest` |

**Cost.** An open customer's page sends one count of the newest epoch every 5 s.

**A wrong test.** `SelectOption` sent an event that does not bubble, so the customer's form never saw it. The old test passed only through the refresh after 30 s.

**Left as it is.** An edge's key under the scope of a region that lacks the edge still counts 0, which is true. The page does not know an edge's region.
