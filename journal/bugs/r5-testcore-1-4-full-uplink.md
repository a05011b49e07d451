# testcore-1 and testcore-4: a full uplink delayed live summaries, and drove edges from their relays

The tester of the core found both, with an HTB class on a site's uplink.

**Backfill.** Every edge got at least 256 KiB or 16 summaries, and a further grant after 3 s, so 100 edges queued minutes of backfill before their live summaries. A grant now has what arrived in a second at the rate of the last, down to one summary, and at most doubles. The rate is measured to the arrival and not to the commit, so a slow disk does not shrink it. No grant follows while the last is in transit, for up to 30 s. `TestSlowEdgeHasOneSummaryInTransit` shows it. That alone left 66 to 100 of the edges in an epoch after 5 s, since the link was still full at each boundary. So an edge whose summary has taken a second also gets no grant from 2.5 s before a boundary to 3.5 s after it. All 18 epochs of two runs then had 100 edges. The costs are three more round trips until an edge has its full grant, and an idle part of each epoch on a slow link.

**Relays.** The relay read its own queue as a silent coordinator, and its edges then multiplied the bytes on the full link. There were four causes:

| Cause | Fix |
| --- | --- |
| A ping waited behind rows. | Each write that has blocked and then succeeded restarts the wait for a reply. |
| A congested link drops the pings to all coordinators, which looked like a cut after 0.9 s. | For two minutes after writes have blocked for 0.9 s, the timeout is 5 s. |
| Bundles waited behind batches of 256 KiB and the socket's buffer, and the opening of a channel behind all backfill. | Such a relay sends batches of 8 KiB, and gives gRPC the next only when the last is written. The socket queues 16 KiB, small frames pass those of other channels, and an opening may take 15 s instead of 8. |
| After an outage, the TLS handshakes of the edges filled the link before the relay had connected. | An edge whose dial ends an outage tries its relays for 6 s before it starts TLS. |

`TestEdgesStayOnARelayWhoseUplinkIsFull` and `TestSiteReturnsToItsRelayAfterAnOutageWithoutHandshakes` show it. The costs are a failover of 5 s on a congested link, and 6 s more after an outage if no relay returns.

Remembering congestion for only 5 s failed, since rows come once a minute. Remembering every blocked write for two minutes would have slowed the failover of any site with a long round trip. Pongs between batches were not tried, because one frame can be a megabyte.

The first version let gRPC queue its 96 KiB. It passed the script once and failed once: openings of channels timed out, those edges dialed directly, and the relay's share of the link fell until all had left. That feedback remains, so a site that has left its relays may not find back while its link is full. Long frames [are now split](r5-relay-long-message-blocks-bundles.md).

With a wait of 3 s for the relays, the script passed 2 of 3 runs. In the third, openings of channels exceeded the relay's 10 s, which is now 15 s. With 6 s, all four runs had every summary bundled from the second minute on. Two had no backlog after 210 s. The other two had about 400 missing edge-epochs then, and were still catching up on a full link; what took their bytes was not measured.
