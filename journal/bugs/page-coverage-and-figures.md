# page-1 to page-6, page-9 to page-11, page-15: the page disagreed with the API

**Found by** the review of the page, in a browser against `sketchmon demo`, without scripts. Each test below fails with the page of 2b44958. They are in `internal/api/web`.

| ID | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| page-1 | Alerts was green, with "None.", while half the fleet was missing. | The banner came only from the counts of listed alerts. | The view also counts the scope of each rule. | `TestAlertsViewIsPartialWithoutAnAlert` |
| page-2 | A missing edge's page was green, "at 0 packets/s". | It read only the plan, whose load is a forecast. | It counts the edge, and has that answer's banner and rate. | `TestEdgeViewHasNoRateWhileTheEdgeIsMissing` |
| page-3, page-4 | The filtered total was below one of its rows, and shares were 33% for 85%. | The total came from a stored table beside a pulled ranking, and for the uncut time. | It follows the ranking, with its time and its source. `top` on the command line had the first mistake too. | `TestFilteredTotalHasTheSourceAndTheTimeOfItsRows` |
| page-5 | Changes did not say that smaller keys may have changed more. | `max_omitted_difference` was not read. | It is shown. | `TestChangesViewStatesThatSmallerKeysWereNotCompared` |
| page-6 | A link showed other changes later, with no banner. | A widened baseline was compared with an unbounded time, or ignored. | A baseline that is longer than the period has a banner. | `TestLinkStatesThatItsBaselineWasWidened` |
| page-9 | The export lacked `uncovered`. | It asked for the time that was already cut. | It asks for the selected time. | `TestExportAsksForTheSelectedTime` |
| page-10 | The chart and the only row of Changes differed. | The chart had only the coarser series. | It gets the epoch's count, as in Traffic. | `TestChangesChartHasTheFigureOfItsOnlyRow` |
| page-11 | A paused view lacked a key's earlier firing. | The state keeps only the newest. | It adds the history's firings of that time, from the 1,000 that began last before it. | `TestPausedAlertsViewHasAnEarlierFiringOfAKey` |
| page-15 | `acme` opened `Acme`. February 31 opened March 3. A huge epoch read as an outage. Expired time read as "100%". An alert inside the epoch showed late. Absent evidence had the wrong reason. | One each. | One each. | `TestSearchPrefersTheTypedLetterCase`, `TestTimesOutsideTheCalendarAreRefused`, `TestExpiredTimeIsNotDescribedAsFullCoverage`, `TestOpenAlertsViewShowsAnAlertBeforeTheNextEpoch`, `TestEvidenceStatesWhyItIsAbsent` |

The walk of all views against the API had missed page-3 because it made the page's own requests: it compared the card with the same stored table. It now asks for the pulled total of a pulled ranking.

**Cost.** A filtered, pulled view makes one more pull for each epoch, and waits for the ranking before it counts the total. A live Alerts view loads every 1.5 s instead of twice an epoch.

**Not fixed.** One edge's chart is pulled, so it has no points while that edge is down, although its summaries are stored. The points are marked partial. The pull banner names a shorter retention as a possibility, and not its value, which the status lacks.
