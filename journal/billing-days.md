# Regional bills by the day

## Problem

Two months' exports of one region at +05:30, made three days after the month's end, both contained the UTC hour around midnight, and both were complete. A region's customers were kept by the minute for two days and by the hour for 30, and a range was widened to whole periods. A month of 31 days had also begun to expire when it ended.

## Decision

1. **An export is cut at its stated times, or refused.** The check compares the answer's times with the request's, so it covers every source and every level. Ages are still widened, since they state no instant.
2. **A level of days holds every region's customers** for `report_retention_days`, cut in `billing_time_zone`.

## Options

None was timed. The sizes are estimates from the 0.8 GB that whole hourly customer tables take for 30 days of 20 regions and 12,000 customers.

| Option | Result |
| --- | --- |
| Round both ends down, so that each period belongs to one range | It fails across time: November is exported by the minute on December 1, and December by the hour a month later. The half hour is then billed twice. It would also make `top` omit the end of a range. |
| Keep the regions' hours for 62 days, and the minutes of each midnight's hour | About 1.7 GB, but 24 times the tables of days. That grows with regions times customers, and was estimated at 220 GB for 2,000 regions. |
| Days of a fixed 8,640 epochs with an offset | Wrong for half of the year in any zone with daylight saving time. |
| Days whose boundaries are a function of the current zone | A change of zone would make stored days overlap the new ones, or unreadable. |
| **Days that store their own end, in a chain** | About 0.2 GB. No two overlap under any sequence of zones. |

## Details that were not obvious

- **The router cannot read the boundaries.** Its own shard may have no regions, or be younger than the one that has the data. It assumes the current zone's midnights. A shard that lacks such a day names its edges as `not_recorded` up to the next period that it has, so a wrong assumption gives a partial answer.
- **An upgraded cluster cuts its retained hours in UTC first,** because the contract can name a zone only after the upgrade. A new zone therefore cuts again whatever the retained hours and minutes allow.
- **Greedy reading can strand a range.** A day can end at 18:30 in a range that ends at 19:00, whose minutes have expired. `selectDays` leaves out days back to the last boundary from which shorter periods continue.
- **A day of 25 hours outlives its first minutes.** Late summaries arrive for a day after its end, and its late tables are rebuilt from minutes that last 48 hours. `limitHorizon` holds expiry back for that hour.
- **`time.Date` does not define which instant it returns** for a skipped or repeated 00:00, as in Santiago and Havana. Comparing dates every 15 minutes needs no such case.
