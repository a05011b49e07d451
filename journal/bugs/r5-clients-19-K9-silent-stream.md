# clients-19 and K9: the first pull through a follower lacked edges

**Found by** the tester of clients, behind a firewall that forgets idle connections. K9 was known from a blocked route.

**How it showed.** The first pull through each follower named most edges as `pull_timeout`. A repeat was complete.

**Cause.** A follower sent a request through its leader if the stream was closed, or had timed out before. A stream whose packets are dropped is neither, the first time.

**Fix.** It also does so after this pull's own timeout, for the time that is left.

**Test.** `TestFirstPullThroughAFollowerHasAnEdgeWhoseLinkIsSilent`, which asserted the gap before.

**Cost.** Such a pull takes up to 4 s in place of 3.5 s. The first pull after an edge has really gone silent waits for both timeouts.
