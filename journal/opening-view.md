# The page: an opening view, stacked charts, and many regions

## Problem

In a flash crowd, or while a rule fired, the page opened on a green "Live" and a table of prefixes. Calm epochs had more red badges than the crowd, since small keys double in any epoch. The fleet view sent 60 numbers for each region and drew a row for each, and took the planned errors from a status that lists 256 regions.

## Compared with Akvorado's console

From the page "Usage" of its documentation, not from a running one.

| Its console | This page |
| --- | --- |
| The home page has flows per second, exporters and distributions. It does not say what is unusual. | The overview lists alerts, missing regions and unusual keys first. |
| Stacked, lines, grid and Sankey, with a limit and "Other" | Stacked and lines, eight keys and "All others". No grid, no Sankey, and the limit is fixed. |
| Presets and typed ranges in natural language | Presets, ages such as `2h30m`, dates and times |
| Any set of dimensions | Two in the controls, and three in a link |
| A filter language with negation, completion and saved filters | One condition for each field or label, with completion. No negation; a link is the saved filter. |
| Both directions in one chart, a line for the previous period, percent of an interface's speed | None of these. The previous period is a column and the Changes view. |
| Ranks by average, maximum or last value | By the sum over the period |
| Its page mentions no error bounds and no coverage | Bounds in every table, and shaded partial periods |

## What counts as unusual

The usual range comes from `baseline.Read`, which alerts use too. Reading it for every key is out of the question at 27 ranges each, so a key must differ by 0.2% of the fleet's traffic. That bounds the candidates: 500 that have the share now, and 500 that had it. A fixed "top 200" would have needed a note about what it omits.

- Regions' present rates come from their loads, not from a `top`, because each row states whether that region is partial. With a `top`, 1% of missing edges anywhere would hide the fall of every region under 4% of the traffic.
- A history query grouped by region reads every region's tables. The baseline's request therefore also filters by its keys.
- On the demo's `clients-flash-crowd` with 200 edges, and only one to four minutes of history, both crowds were listed in every epoch that I sampled, with the crowded region first. Of 14 calm epochs, one listed a customer and none a region.
- In a later run, the only minute of history held the crowd's start. The crowded region, at 1.8 times that and 71% of the fleet, was not listed while the drained ones were. A difference of a tenth of the fleet now needs only a factor of 1.5.
- The first screenshots had falls in red too. When 60% of the traffic moves, every other region falls, and the one rise drowned. Falls are blue now.

## Charts

- A pulled series for each update would make every edge count 90 epochs every 10 s, so charts of fields that are not pushed read sample rows.
- Choosing the step from the selected period drew a young cluster's six months as one dot. If the series starts late, the page asks again with the steps of the time that exists.
- "All others" is the total minus the estimates. The subtraction left 0.000000000582 when all keys were listed, so a residue counts as 0.

## With 4,000 regions

A demo of 400 edges in 400 regions, and 3,600 more regions that were enrolled and never reported, on a machine with a load of 140 to 320. These are single loads in Chromium, until the content is shown.

| View | Time, s |
| --- | --- |
| Fleet, first and last page | 0.6 to 0.9 |
| Overview, with a chart that read every region in each step | 2.8, 5.6 |
| Overview, with a chart of only the eight regions, and the total as a series of its own | 3.1 while the usual ranges are read, then 1.1 |
| Traffic by region, before and after the same change | 1.9, 0.7 |

`/fleet` sent 1.2 MB for all regions of a cluster two minutes old, and sends 22 kB for a page.

## Left as it was

An edge's gap in a range has one reason and the epochs of all its causes. History stores it so, and counts by cause need a new field there and between shards. The banner says "first cause".
