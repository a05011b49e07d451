# Export by steps, and the keys of /metrics

## Problem

`export` counted only customers, in one range, and held the whole reply in memory. Operators want any dimension by the hour or the day, in DuckDB, and a month of it can take longer than a connection lasts.

## Resuming

| Option | Verdict |
| --- | --- |
| One request for each step | Resuming is trivial, but 8,640 round trips, and `curl` gets no file. |
| Append to the CSV, and truncate to the last whole step | A Parquet file without its footer cannot be continued, and keys would have to be unescaped to be read back. |
| Stream one line of JSON for each step into a spool, and convert at the end | Chosen. A line is a whole step, so an interrupted spool is cut at its last newline. It costs the spool's disk, and one more pass. |

Each step has the export's end, so a resumed `--start 24h` keeps its original range. Resuming needs a flag for the same reason: run again a day later, the same command means another day.

A failure after the first step can only abort the connection. The client then asks again from the last step, and that request fails before its first step, with the real cause.

## Gaps

A step without a count must not read as no traffic, so it has a row of nulls. The router refuses a time before the first edge with the same error as an expired one, so one count of the whole range first finds the cluster's start. A misspelled region would have been a file of empty steps with exit code 0. The export therefore omits the first steps without an edge, and fails if no other follows.

Each step of a field that is not pushed would be a pull of its own, beyond the limit on their rate. Such exports read sample rows.

## /metrics

The keys could have been a setting of the contract or of `coordinator.yaml`. The first needs a feature version, and the second can differ between coordinators whose series are combined with `max`. A scrape's `params` are Prometheus's own way, need no restart, and let two jobs select different keys. A dimension that needs a pull fails the scrape, since a silently absent series is easily missed.

## Two exports to one file

A second run, as from a timer whose first run is still busy, appended to the same spool. Both wrote 38 steps for 19, and one exited with 0, so every sum doubled. The spool is now locked, and the conversion refuses a step that does not start at the end of the previous one.
