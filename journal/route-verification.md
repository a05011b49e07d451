# Verifying a filter rule on the traffic that it drops

## Problem

Seven finds had one cause. A signature was searched in the alert's own traffic: its filters, its region, its customer's ID and its first epoch. A Flowspec route has none of these, so it dropped real SYNs, a service in another region, a nested customer, and traffic that only the customer map had renamed.

## Options

| Option | Outcome |
| --- | --- |
| Widen the first draw | Rejected on paper. A rule on a port or a source does not know its destinations until the search has ended, and the search needs its samples where the rise is. |
| A condition in the classifier for each find | Rejected. The classifier already has a dozen such conditions, and each find was a new combination. |
| A second draw of the rule's destinations, unfiltered, on all edges | Chosen. It is independent of how the rule was found, and only ever changes `attack` to `unproved`. |

The second draw asks every edge again. `BenchmarkVerification` gave these ranges in three runs on a busy machine. The times are of one core that does the work of all edges, and omit the network, which adds one or two round trips to the slowest edge.

| Edges | Victims | Search: calls, ms | Verification: calls, ms | Evidence budget, of a burst of 12,000 |
| --- | --- | --- | --- | --- |
| 40 | 1 | 40, 18 to 35 | 40, 10 to 21 | 867 |
| 4,000 | 1 | 4,345, 113 to 130 | 4,345, 101 to 142 | 9,415 |
| 4,000 | 24 | 4,328, 1,817 to 1,921 | 4,000, 1,623 to 1,724 | 10,264 |

So 4,000 edges get one batch of new rules at once, and then one every 16 s. A renewal needs no verification.

## Missing edges

A fleet of thousands always lacks some edges. A unicast destination can lie wholly on one of them, and the flood may be why it is missing.

| Option | Outcome |
| --- | --- |
| Require every edge | Built first. Large fleets got no route ([talerts-2](bugs/r5-talerts-2-missing-edge-withholds-routes.md)). |
| Tolerate 2% of the edges | Rejected on paper: that is the one edge with the service. |
| Bound the matches by the edge's last load | Rejected on paper. An edge with 3,000 packets/s excuses only a victim with 300,000. |
| Its last summary's count of the customer | Rejected on paper. Summaries last 30 minutes, and an anycast customer is on every edge. |
| A query of rows for each missing edge | Rejected on paper: 40 edges and 24 rules take 960 scans. |
| The shard adds the edges' last sample rows to the draw | Chosen. Rows have every field of a rule but the IP length, one scan serves a whole batch, and the same tests then judge them. |

Ten minutes of rows are a compromise. An hour would resolve six times less traffic, but hide a service that began minutes before the outage. A row of a reflection stands for 400 packets, or 7 in the mean epoch, and any other for up to 830 at 4,000 edges. Where that is coarser than the edges' own samples, an estimate of 0 no longer passes. After two days I no longer call the rows recent, although they are stored for 30.

An edge that only lacks the baseline counts with its recent packets, so an idle edge that has just joined withholds nothing.

Rows and recent packets count [only where they match](bugs/r5-vroutes-1-2-verification-on-other-times-and-losses.md), and the rows of a lossless time stand in for what a degraded edge has lost.

## New connections

A service with long connections has 0.3% of SYNs, so 3,200 samples of all packets hold about ten. Handshakes therefore have their own selection. My first plan was to accept realistic SYNs at a port without connections. That is also what the clients of a service that is down send, and the route would then keep it down for as long as they retry. Such SYNs now need earlier handshakes that differ.

SYNs without options have the opposite burden of proof, since scanners send them to every host all day. A launch whose clients all send SYNs without options, under a rule that counts only SYNs, would still get a route.

## Renewal

Searching again and announcing each result would add a route for every small difference in the lengths. The first rule therefore stays while it matches 5% of the alert's traffic, and only its time advances. That needs no baseline, so it also works after the edges have dropped theirs. A new vector needs the first baselines, and gets no route once those are gone. Newer baselines would make the flood usual, and show no rise when one vector replaces another.

## Floods that have lost their route

- Any flood while an edge of the layer has never reported, has been missing for over two days, or is on an unreachable shard.
- A flood that only its IP length tells from the traffic of the missing edges, if that is 1% of the victim's. SYN floods on small fleets are the usual case.
- A repeated flood, if its earlier pulse is in the last ten minutes of an edge that is still missing.
- A flood that an edge carries which has started since the baseline, if that edge's part is 1% of the earlier traffic.
- UDP of which half comes from eight source prefixes or fewer.
- SYNs and SYN-ACKs with options, unless about 500 earlier ones of the destination have other lengths.
- A rule without any address. It was printed, and never announced. The generic test found that it drops a small resolver wholly.
- A carpet over more than 64 prefixes, after the nested customers are subtracted.
