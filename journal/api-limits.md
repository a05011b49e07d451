# API limits and client failover

## Rate limit

The first version refused reads beyond 50,000 a second with 429, on the guess that 200 clients would never get there. `wrk -t4 -c200 -d12s` against the 4,000-edge demo on a shared 32-core machine did: 1.3 M of 1.95 M `top` requests were refused, and 2.6 M of 3.3 M `count` requests. A closed-loop client exceeds any fixed rate that the hardware allows, and a refusal only makes it faster.

Reads over the rate now wait, and the rate is 100,000 a second. At most 2,000 reads are in progress, so the wait is at most 20 ms, and 2 ms for 200 clients. Only the 2,001st concurrent read is refused. Limits by client address were rejected because a dashboard proxy puts all users behind one.

## Sharing identical reads

During an incident, many clients ask the same question. With 200 of them, a top-100 cost 305 µs of coordinator CPU, of which `perf` put 26% in intervals and key text, and 16% in JSON. Four cores cannot then meet a p99 of 20 ms.

A cache of encoded replies would need a probe of the epoch and revision, and rules for unreachable shards and new customer maps. Joining a computation that is already running could return a reply older than an acknowledged summary. Instead, identical reads that arrive during a computation share the next one. That needs no invalidation, works for every GET, and delays a read by at most 5 ms.

`wrk -t2 -c200 -d10s` on one coordinator with `GOMAXPROCS=4`, 200 edges reporting, three alternating runs on a shared machine:

| Requests | Batching | CPU per request | Requests/s | p99 |
| --- | --- | --- | --- | --- |
| The same top-100 | off | 196, 205, 214 µs | 17,600, 17,000, 16,200 | 33, 28, 35 ms |
| | on | 59, 63, 66 µs | 48,000, 47,800, 41,100 | 13, 14, 21 ms |
| `count` of random ports | off | 89, 97, 99 µs | 29,400, 25,400, 26,200 | 20, 22, 23 ms |
| | on | 95, 95, 97 µs | 26,700, 29,600, 26,600 | 25, 18, 22 ms |

Distinct requests gain nothing and lose nothing measurable.

## Failover

A paused coordinator accepts connections and never replies, so trying coordinators in turn costs a full timeout of 7 s for each command. A read now also goes to the next coordinator after a tenth of its timeout. A fixed 0.5 s was the first choice, but would run every slow range query on all three coordinators.

The first client returned as soon as it had response headers. A test in which a coordinator dies in the middle of its body failed with `unexpected EOF`. Each attempt now reads its whole reply, which also removed code.

## Enrollment

If the coordinator drew tokens, a lost reply would leave an enrolled edge whose credential nobody has, and a retry could not be told from a second operator. The client draws them, syncs them to one pending file, and sends hashes. A repeat with the same hash is then a no-op. Reusing the token of any existing credential file was the first draft, and wrong: removing a compromised edge and adding it again would have revived its token. Such a file is now an error.

The fleet CSV was checked against 60 spreadsheet and typing variants of one file. None was misread: 31 gave the same roster, 2 the deliberately changed name, and 27 an error that named the cause.
