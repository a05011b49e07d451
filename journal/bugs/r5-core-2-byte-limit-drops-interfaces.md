# core-2: a byte limit dropped all totals of an edge's interfaces

The tester of the core found it. With 2,000 interfaces, whose totals take 16 kB, a half-full spool or `summary_bytes: 31000` left every epoch without them, for good. `Seal` gave the list at most half of the limit.

The list now takes its bytes first, as long as 2 KiB remain for the tables. The spool raises its own limit to hold the list until it is seven eighths full. The last eighth of the default spool holds a day of the smallest summaries, so no epoch is displaced.

Always sending the list was the other option. It would pass `summary_bytes`, and 4,096 long names would fill the spool in hours and then cost whole epochs. So the list is still left out, and marked, under a `summary_bytes` that it alone fills, and late in a very long outage: after 17 hours at 18 kB.

`TestInterfacesOutrankTablesWithinTheByteLimit` and `TestExactTotalsOutlastTablesButDisplaceNoEpoch` cover both limits. The cost is coarser tables in such summaries, and a second encoding of the list at each seal.

Later, the spool began to limit its summaries before it is half full, if that lets a whole day have the list. Lists of up to 27 kB, about 3,000 interfaces, now last the day. A longer list does not shorten the unlimited part, since it would coarsen every short outage and still not fit.
