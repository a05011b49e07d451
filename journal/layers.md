# Layers

## Problem

Routers and servers see the same packets, and flow records are counted at their export, up to two minutes late. Both must share a cluster without ever being added to the servers' counts. A mistake here is a wrong answer that is marked complete.

## Options

Neither was timed. The choice is about where a mistake is possible, which I counted in the source.

| | A layer is a set of regions on any shard | **A layer is a set of shards** |
| --- | --- | --- |
| Code that means "the whole shard", and must learn of layers | The running sums, 22 uses of the empty scope, history's fleet tables and markers, the totals of interfaces, billing days, the markers and weights of sample rows, key lists, the uplink budget, and the planner's fleet target | None |
| Code that lists shards, and must list a layer's | The same | 8 loops of the router, 7 uses of the planner, and the choice of an edge's standing queries |
| Stored formats | A layer in every table's key and in every marker | One field of the shard map |
| A flood or an outage in one layer | Shares the other's leader, queues and disk budget | Stays on its shards |
| Set-up of a second layer | One command | One command, and one more coordinator process on each machine |
| A fleet of one layer | Pays for a further index in each table | Pays nothing |

The second costs its users a process, and leaves no table in which two layers could meet. `traffic.TableID` had been given a field for the first design, which now stays empty.

## Where the layer is declared

A command such as `layer create --shards 1` would race with an automatic enrollment that puts a region on the new shard first. A shard that was emptied long ago would also bring its history into the new layer. So the layer is part of the shard's configuration: its members must agree on it to start, and the shard map takes it once, at the registration.

## How a read gets its layer

A verdict, a comparison, the fleet view and the metrics each build requests of their own, in 12 places, and one that omitted the layer would silently read the default. The HTTP handler therefore puts the layer in the request's context, and the router takes it from there. Rules have no such context, and set `Request.Layer`.

A region names its layer, so `--region fra-core` could have implied it. That is refused with the flag to add instead, since the checks for flows happen before the router knows the region.

## Wrong guesses

Two caches identified a request without its shards: the shared rankings, and the answers of one step of the alerts. Either would have given one layer the other's keys. Both now have the layer in their key.
