# inputs-1, inputs-16: the members of a listed LAG

Found by the review of the inputs, with constructed datagrams.

## How it showed

With a LAG in `interfaces` and samples that name its members, the first epochs after each start were complete with 200,000 and 313,000 of 400,000 packets. Later ones were right, and partial for good. A port that had left the LAG still counted.

## Cause

A member is known only from its own counter sample, and its earlier samples were dropped without a mark. Its samples were never set against the LAG's counters. Nothing ever cleared a port's LAG.

## Fix

Samples outside the filter are tallied for each port and epoch. When the epoch ends they are loss (`unknown_interface`) if the port has turned out to be a member, or if it has not been polled yet and a listed interface may be a LAG. A port that is not polled within `silence_timeout` is no member; otherwise an exporter that polls only some ports would be partial for good. A member's samples explain the listed LAG's counters, including those that were loss.

Interface counters without a LAG record end a membership, but only if the agent has sent both in one sample before, as the LAG specification requires. An agent that sends them separately would otherwise lose its members at each poll.

Storing the members was rejected: they can change while the edge is down, and stale ones give a complete, wrong answer.

## Test and cost

`TestListedLAGIsBoundedUntilItsMembersAreKnown`, `TestUnpolledPortIsNoMemberAfterTimeout` and `TestPortCountsOnlyWhileItIsAMember`. Such an edge is degraded for one polling interval after each start. A change of members is still seen only at the next poll, as in [K19](K19-sflow-late-evidence.md).
