# Verifying a filter rule on the traffic that it drops

## Problem

Seven finds had one cause. A signature was searched in the alert's own traffic: its filters, its region, its customer's ID and its first epoch. A Flowspec route has none of these, so it dropped real SYNs, a service in another region, a nested customer, and traffic that only the customer map had renamed.

## Options

| Option | Outcome |
| --- | --- |
| Widen the first draw | Rejected on paper. A rule on a port or a source does not know its destinations until the search has ended, and the search needs its samples where the rise is. |
| A condition in the classifier for each find | Rejected. The classifier already has a dozen such conditions, and each find was a new combination. |
| A second draw of the rule's destinations, unfiltered, on all edges | Chosen. It is independent of how the rule was found, and only ever changes `attack` to `unproved`. |

The second draw asks every edge again, so a proved rule costs about twice the requests of the evidence budget. I did not measure the added delay at 4,000 edges.

## Missing edges

A fleet of thousands always lacks some edges, and then gets no route. I considered tolerating 2% of the edges. But a unicast destination can lie wholly on the missing edge, and the flood may be why it is missing. Nothing that is pushed tells which edges carry an address. So the proof needs every edge, and is repeated while the alert fires. An edge that only lacks the baseline counts with its recent packets, so an idle edge that has just joined withholds nothing.

## New connections

A service with long connections has 0.3% of SYNs, so 3,200 samples of all packets hold about ten. Handshakes therefore have their own selection. My first plan was to accept realistic SYNs at a port without connections. That is also what the clients of a service that is down send, and the route would then keep it down for as long as they retry. Such SYNs now need earlier handshakes that differ.

SYNs without options have the opposite burden of proof, since scanners send them to every host all day. A launch whose clients all send SYNs without options, under a rule that counts only SYNs, would still get a route.

## Renewal

Searching again and announcing each result would add a route for every small difference in the lengths. The first rule therefore stays while it matches 5% of the alert's traffic, and only its time advances. That needs no baseline, so it also works after the edges have dropped theirs. A new vector needs the first baselines, and gets no route once those are gone. Newer baselines would make the flood usual, and show no rise when one vector replaces another.

## Floods that have lost their route

- Any flood while an edge of the layer is missing.
- UDP of which half comes from eight source prefixes or fewer.
- SYNs and SYN-ACKs with options, unless about 500 earlier ones of the destination have other lengths.
- A rule without any address. It was printed, and never announced. The generic test found that it drops a small resolver wholly.
- A carpet over more than 64 prefixes, after the nested customers are subtracted.
