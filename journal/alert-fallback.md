# Alerts without the first shard

## Problem

Only the first shard's leader evaluated rules. With it down, a flood on a healthy shard notified 119 s late.

## Decision

Each further shard's leader runs the same evaluation on its own data, with its own stored state, while the first shard is out of contact. A lower bound on one shard is a lower bound on the fleet, so `above` rules stay right. Its alerts have their own label, since Alertmanager lets any sender resolve equal labels.

| Option for the trigger | Result |
| --- | --- |
| The shard probes the first | Rejected. If only the first shard's calls fail, it sees no flood, and the probe still succeeds. |
| The polls of standing queries | Rejected. They wait 2 s for a report, need no quorum, and stop without queries. |
| The step's call for revisions | Not enough. A step can take seconds while a third shard hangs. |
| That call, also from a loop with a read barrier every 500 ms | Chosen. It proves a leader, a quorum and the link in the direction that the rules need. |

The fallback starts cold. The relay's log retains the recent reports, so a burst that began with the outage is read when the timeout ends, and a healthy cluster pays only for the calls. Reads exclude the other shards at the transport. Otherwise each would wait 1 s for the catalog and 2 s for a shard, after the 3 s until an epoch becomes the default.

## Measured

In virtual time, which counts timeouts and no computation, on two shards of three members (`test/alerts`). A burst that began with a power loss, a partition or a lost quorum reached Alertmanager after 1.25 to 1.75 s. The first test reported up to 4.7 s, and the timeout was shortened from 2 s for that, wrongly: the test began its burst only after the harness had spent seconds on stopping the coordinators. The shorter timeout stays, as slack for a real network. A flood without a window arrived 50 ms after the end of its epoch.

## Costs

An election on the first shard that takes over 1.75 s repeats, with the label, each alert whose key is over the threshold on one shard. Sending the firing keys with each call would spare that, but an inhibit rule does too.
