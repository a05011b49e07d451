# Five messages of the edge protocol could exceed their limits

**Found by** the author of the table of their largest sizes. None was seen on real processes.

| Message | Size and limit | Result | Fix |
| --- | --- | --- | --- |
| Reports of rules with the reply to a draw, or a batch of replies with draws | Over 3 MB, for 2 MiB | The coordinator ended the stream, and the reply was lost. | A reply waits for the next message, and a batch counts whole replies. |
| A table of a rule with all its candidates | 1.3 MB with the longest keys, for 1 MiB | It blocked all later reports until it expired. | The limit is 1.5 MiB. |
| The row table of 16 million customers | 9.5 MB, for gRPC's default of 4 MiB | The edge could not fetch it. | An edge accepts 16 MiB, as from a relay. |
| A coordinator's message with every field at its largest | 10 MB, for the same | The edge ended the stream. | The same |
| The sample rows of a minute with random IPv6 addresses | 25 MB, for a relay's 16 MiB | The relay closed the connection, at each repetition. | Such a call goes directly to the leader. |

**Tests.** `TestLargestMessageOfEachKindFitsItsLimit`, `TestLargestReportsAndRepliesAreSentWithinTheLimit` and `TestRowsBeyondARelaysFrameAreSentDirectly`. The first restates the maxima that other packages enforce, and the JSON of an exporter.

**Cost.** An edge measures each reply once more.
