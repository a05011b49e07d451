# How an edge finds the leader

## Problem

After a leader is killed or cut off at a boundary, that epoch's answer must be complete within 3 s. An election takes about 1 s. A cut-off leader sends no reset, so an edge with one stream learns of it only by a timeout.

## Options

| Option | Time after the election | Cost | Verdict |
| --- | --- | --- | --- |
| One stream, redirected to the leader, with an acknowledgement timeout | The timeout (at least 1 s, to stay above a 150 ms round trip with loss), then a TCP and TLS handshake for every edge at once | One connection per edge | Not built. The estimate leaves no slack, and a short timeout turns a slow leader into a reconnect storm. |
| One stream to any coordinator, and followers forward | The same timeout for a third of the edges | Two thirds of all summaries cross one more link | Not built. |
| A stream to every coordinator; the leader announces its term | One message | Three connections per edge | Chosen. |

The edge sends to whichever stream announced leadership in the highest term. `TestEdgeFollowsNewLeaderWhileOldOneIsSilent` delivers the summary within 1 ms of virtual time after the announcement.

## What the choice needed

- A standby stream can die unseen, when its coordinator loses power. The edge therefore probes every stream when a live summary has waited 1.5 s, or when it seals with no leader. The probe draws a reset, and the edge reconnects.
- After a long partition TCP's retransmission backoff can be two minutes. A stream that owes a reply for 15 s is closed, and a dial is given 3 s, so that no backoff is older than that when the partition heals.
- Three streams give three clock readings. With one, a leader with a wrong clock would have marked every edge `clock_offset` and discarded the whole fleet's counts. Now the edge needs a majority.

## A wrong guess

The first mock coordinator granted one credit per request, and the backlog test stalled after one summary. The mock was at fault, but it showed that an edge never asked twice: a coordinator that forgot a request would have stranded a backlog until the next leader. The edge now restates its backlog once per epoch.

## A stored configuration that hides the leader

The edge stores the last configuration, with the coordinators' addresses, and at first let it replace the credential's addresses. The fault harness inverted one byte of the file. The partly decoded message held one address, only a leader sends a new configuration, and the edge stayed silent while that coordinator was a follower. An intact but old file has the same effect, so a checksum alone is not enough. The file now has a checksum, and the edge also dials the credential's addresses until a leader has spoken. Dialling them for ever was rejected: every edge would retry a retired machine every 2 s.
