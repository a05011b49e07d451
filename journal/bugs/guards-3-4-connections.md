# guards-3, guards-4: clients without a token exhausted a coordinator's files or memory

**Found by** the review of the guards, with [`api_connection_limit.py`](../process-tests.md) and [`api_unfinished_body.py`](../process-tests.md).

**Symptom.** With the documented limit on open files, 1,200 connections to the API ended all three coordinators with `too many open files`. A request whose body never came held its connection and 10 MB of parsed headers without end.

**Cause.** Only the ingest port had a limit on connections. The API, the peer port and the database shared 1,000 files, and the database alone could take 1,000. The HTTP server had no timeout for a body, which `net/http` reads before it sends a 401.

**Fix.** `connlimit.FileBudget` divides the files between the database and the three ports. `connlimit.Listener` enforces each share, and `NewHTTPServer` gives every wait for a client a timeout. The edge's metrics port and `simulate --listen` had the same gap, and use the same server.

| Option | Why not |
| --- | --- |
| `netutil.LimitListener` on each port | It stops the crash, but silent clients then take every slot, and lock out `status`, admin calls and the other coordinators. The listener therefore closes the oldest connection that has no request in progress or no certificate. |
| A fixed share for the API | With the documented "edges plus 1,000" it is 250, even where the limit is 65,536 for 4,000 edges. The share follows the roster instead. |
| A timeout alone | In 10 s, a fast client can still send 1,600 sets of headers of 1 MB. They cannot be made smaller, since a count of 1,000 long keys needs them. The bytes of unpinned connections are limited to 32 MiB in all. |

Reads get 429 once 7/8 of the API's connections are busy, so that event streams leave room for admin calls.

The review of this change found that one silent connection to the peer port delayed a stop by up to two minutes, as it had before (testedge-8, [`idle_connection_delays_stop.py`](../process-tests.md)). Closing a listener now closes its unpinned connections. With a limit of 1,024 files, that review also had 702 of 6,000 requests of 600 keep-alive clients closed, since the API then has about 380 connections.

**Tests.** The package `connlimit`, `TestSilentClientsOfThePeerPortAreLimited` and `TestOnlyReadsAreRefusedWhileConnectionsAreScarce`.

**Cost.** One atomic load in each read of a connection. Below a limit of 192,000 files, the database keeps fewer than 1,000 files open (333 at up to 64,000). A body must arrive within 2 minutes.

**Not covered.** A client that starts a TLS handshake on the ingest port is pinned until that port's own timeouts end it. Such clients can keep edges out at the limit, but take no file from another port.
