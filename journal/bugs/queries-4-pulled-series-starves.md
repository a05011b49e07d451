# queries-4: a pulled series always gets 429 beside another client

- **Found by:** the review of the queries.
- **How it showed:** under load, a client's `top` succeeded 24 of 24 times, its `series` 0 and its `changes` 2.
- **Cause:** such a client could have one waiting request. A series asks for its one pull from 16 steps at once, and `changes` counted both periods at once.
- **Fix:** requests for the same round wait together, and a pulled `changes` counts its periods in turn.
- **Test:** `TestEqualRoundsOfOneClientWaitTogether`.
- **Cost:** a pulled `changes` takes one more round trip to the edges.
