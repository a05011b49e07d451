# A streamed export looked whole, or hung

The tester of the clients and connectors found both on real processes.

## testclients-1: a cut CSV behind nginx

With a plain `proxy_pass`, an export by steps whose coordinator stopped had status 200 and 1 of 9 steps. A late failure was reported only by aborting the connection. nginx speaks HTTP/1.0 to its upstream, in which a closed connection is the regular end of a body, and CSV has no end marker.

Such a request now gets its CSV only once that is whole, with a `Content-Length`, or else the error. JSON lines and Parquet have their own ends, and `/export` always had a length.

| Option | Result |
| --- | --- |
| Refuse HTTP/1.0 | Rejected. The download on a customer's page would fail behind every default nginx. |
| Write a marker at the abort | Rejected. A crash writes none. |
| Spool to a file | Rejected. The API has no directory or budget of disk. |
| Buffer up to 32 MiB, and refuse more with the name of nginx's setting | Chosen. The queue of exports bounds the buffers, and the pool of unsent replies holds the finished one. |

Test: `TestCSVExportOverHTTP10IsWholeOrRefused`.

## testclients-3: a paused coordinator

`export --step` still waited 180 s after SIGSTOP, because the client stopped its timer at the headers of a stream.

The tester suggested a timeout on each read. An export of sample rows can rightly be silent for minutes, and Parquet has no place for a keepalive. The client instead asks the same URL for `/healthz` after 10 s of silence, and gives up if that takes 20 s. The export then continues at the next coordinator. Behind a load balancer another coordinator may answer that check, and the balancer's own read timeout must end the stream.

Test: `TestExportLeavesAPausedCoordinatorAndWaitsForASlowOne`, in virtual time.
