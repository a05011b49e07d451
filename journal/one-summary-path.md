# One path for live and late summaries

## Problem

After an outage of all coordinators, history caught up at 1 to 6 times real time, and every new range was `not_recorded` meanwhile. The store, history and the recorder each had a second set of maps, loaders and loops for late summaries.

`go run ./bench/outage` reproduces it. In a profile of the leader of 4,000 edges after an hour's outage, 73 of history's 128 core-seconds went into recording the 360 epochs as *empty*, before their summaries arrived. An empty epoch names 4,000 missing edges in each table, and costs 0.2 core-seconds. The rest recorded a few epochs again and again, as further edges reached them. All of it ran on one goroutine, which also waited for each megabyte to commit.

## Design

- **One feed.** `feed.Feed` is the store's only index in memory: an immutable sorted list of the epochs with stored summaries, late or not, each with its revision.
- **One planner.** It divides the feed into units, an epoch or a late minute, and compares each with the revision in its marker. That is history's cursor, and it commits with the unit's last table. The difference becomes jobs, as do roll-ups, days and expiry. A job locks a range of epochs, in the own or the late tables.
- **Out of order.** Any epoch past the index gets a provisional record, and a cheap job later rewrites only its marker. So the newest epochs go first without being recorded twice, which is what had ruled that out, and a backlog can use every worker. Release 94e35a2e reads such records, so nothing waits for a feature version.
- **One committer.** A command must name its predecessor, so only one can be in flight. Jobs append to the next one and go on.
- **History waits for backfill.** It leaves alone the epochs that [a group of edges](backfill-by-epoch.md) is delivering, and the empty ones after them, and so does the cutoff. The wait ends when the retention plus 180 later epochs are stored, since those cannot expire meanwhile.

## Options

| Option | Outcome |
| --- | --- |
| A global sequence number as the cursor | One number cannot describe a consumer that takes the newest epoch first. It would also be a new stored field, and so need the fourth feature version. Revisions are already durable. |
| One map for the feed | Each command clones it. With a day of late epochs, that is 8,640 entries for each live command. A slice of pointers is 69 kB. |
| Add late summaries to the tables in place, each table with its own cursor | It would delete `compacted.go`, but only from the fourth feature version: a leader of 94e35a2e stops at a late minute whose copy is missing. Both forms would be needed for one release, and each addition would round again. The copy stays. |
| Send the whole backlog through the late tables, which skip single epochs | The own tables must then be recorded empty first, at half the cost of full ones, and keep 4,000 gaps each for good. |
| Keep the limit of half the time for late work | It bounded the rebuilds of one minute when summaries came in any order. Grants by epoch now order them. |

## Figures

`bench/outage`, 4,000 edges of `steady`, on an otherwise idle 32-core AMD EPYC virtual machine. The short runs have coordinators of 4 cores, an outage of 30 minutes and `retention` 2m, and include the seconds in which the edges connect. They ran alternately, and the old code was stopped after 95 s.

| | Before | After |
| --- | --- | --- |
| History, times real time | 1.4, 1.6, 1.8 | 17.9, 19.8, 20.3 |
| Delivery | 1.8, 2.6, 2.8 | 19.4, 20.4, 21.0 |
| Worst freshness of a new range, s | 7.1, 3.2, 5.0 | 0.33, 0.33, 0.31 |
| Largest lead of an edge, epochs | 49, 48, 48 | 13, 39, 17 |

The leader was then bound by its cores, at 1.6 core-seconds an epoch: 0.85 for history, of which 0.5 summed the summaries, and 0.24 for ingest. Each summary was decoded for its region and again for the fleet, so `ScanTable` now sums the fleet from its regions where it has no running sums. Six hours then took 605 s on 8 cores, or 35.7 times real time, in one run.

Each row below is one short run of the final code with one change taken out, one after another.

| Variant | History, times real time | Seconds that the machine's processors waited for their host |
| --- | --- | --- |
| Nothing taken out | 12.6 | 290 |
| The fleet is summed from the summaries | 19.2 | 22 |
| One worker beside that of the newest epochs | 9.6 | 4 |
| History does not wait for backfill | 11.5 | 1 |

The host disturbed the first run, so compare the last two with the 19 to 20 of the other runs: the workers and the wait each about double the speed. The gain of summing the fleet from its regions is **not shown**. I expected 0.2 core-seconds an epoch. Measure it again, and delete `fleetsum.go` if it gains nothing. Grants by epoch were not measured alone, since the wait needs their spans.

At 300 edges on a loaded machine, an hour that was all late, with the leader killed 15 s into it, healed at 41 and 42 times real time with exact totals.

Not built: an epoch that is already past the retention needs no tables of its own. Summing its minute directly would save their rounding, 12 of each epoch's 28 MB and the minute's roll-up, about a quarter of the leader's time by the profile. It needs the fourth feature version, since the cutoff would have to pass whole minutes.

## What went wrong

- The first version read a late minute's epochs from the whole feed. When the cutoff was inside the minute, that included retained epochs, which were then counted twice. Three tests of the coordinator failed, but the new random test did not, because its fixture had the guard that the product lacked. The job now iterates over its unit's entries only.
- A failed job canceled all others, so one that always failed would have stopped every new record. The others now finish.
- Four variants were run at once, to give each change's gain. Twelve replicas on one disk held even the whole design to 6.4 times real time, and only the variant that does not wait for backfill differed, at 1.9.
- The benchmark first showed new ranges as fresh in 0.1 s on the old code. A range is clamped to the default epoch, and the benchmark had accepted the shorter answer.

## Stored summaries that read as `no_summary`

There were three ways. A late minute was not recorded yet. It was recorded, but its hour or five minutes had not been rolled up again. Or a gap took the reason of its first epoch. A range now compares the late minutes with the feed, reads the minutes of a stale roll-up, and gives `not_recorded` to any edge that has a stored summary which it may lack.
