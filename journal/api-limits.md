# API limits and client failover

## Rate limit

The first version refused reads beyond 50,000 a second with 429, on the guess that 200 clients would never get there. `wrk -t4 -c200 -d12s` against the 4,000-edge demo on a shared 32-core machine did: 1.3 M of 1.95 M `top` requests were refused, and 2.6 M of 3.3 M `count` requests. A closed-loop client exceeds any fixed rate that the hardware allows, and a refusal only makes it faster.

Reads over the rate now wait, and the rate is 100,000 a second. At most 2,000 reads are in progress, so the wait is at most 20 ms, and 2 ms for 200 clients. Only the 2,001st concurrent read is refused. Limits by client address were rejected because a dashboard proxy puts all users behind one.

## Failover

A paused coordinator accepts connections and never replies, so trying coordinators in turn costs a full timeout of 7 s for each command. A read now also goes to the next coordinator after a tenth of its timeout. A fixed 0.5 s was the first choice, but would run every slow range query on all three coordinators.

The first client returned as soon as it had response headers. A test in which a coordinator dies in the middle of its body failed with `unexpected EOF`. Each attempt now reads its whole reply, which also removed code.

## Enrollment

If the coordinator drew tokens, a lost reply would leave an enrolled edge whose credential nobody has, and a retry could not be told from a second operator. The client draws them, syncs them to one pending file, and sends hashes. A repeat with the same hash is then a no-op. Reusing the token of any existing credential file was the first draft, and wrong: removing a compromised edge and adding it again would have revived its token. Such a file is now an error.

The fleet CSV was checked against 60 spreadsheet and typing variants of one file. None was misread: 31 gave the same roster, 2 the deliberately changed name, and 27 an error that named the cause.
