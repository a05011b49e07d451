# Announcing filter rules by BGP

## Problem

Filter rules were only printed. An operator had to read an alert, print its rule and load it, while FastNetMon and Kentik announce theirs. An announcement can also do more harm than the flood: a route that never expires, or one for someone else's prefix.

## Where it runs

| Option | Outcome |
| --- | --- |
| A BGP speaker in the coordinator | Rejected on paper. The session would move with the leader, and each election would withdraw every route. |
| A client of the API under ExaBGP | Chosen. It needs no replicated state, and expires routes by its own clock while the cluster is down. |

## Expiry when the announcer dies

Flowspec routes have no lifetime, and ExaBGP keeps those of a process that has ended.

| Option | Outcome |
| --- | --- |
| `clear adj-rib out` at each start | Rejected on paper. It takes the routes of other processes too, and a crash would let a hidden flood through. |
| `exabgp.api.terminate` | Not enough. In the source of 4.2.21 it applies only when a process cannot be started. |
| A state file, written before each announcement | Chosen. ExaBGP starts a successor, and BIRD counted no withdrawal over a SIGKILL. |
| A second process that withdraws when the first stops renewing | Not built. It alone would cover SIGSTOP, and is itself a process that can be stopped. |

I had read in ExaBGP's source that it stops its peers when it cannot execute the process, and took that for a withdrawal. The test with a deleted executable showed otherwise: BIRD still had every route after 60 s. ExaBGP marks the peer as stopped, and then never runs it again, so it sends no notification. With `run /usr/bin/env sketchmon`, the same fault is a process that exits, and ExaBGP ends after five of those. The manual's configuration has that form, and so has the test's.

## Allowed sources

Most proved rules name no source, so refusing each route that could match an allowed one would announce almost nothing. The complement of the allowed prefixes needs up to 32 routes for one address. A route that accepts needs one, and RFC 8955 orders it first.

## Flapping

A filter hides its flood, so neither the alert nor its end says when to withdraw. With a fixed hold of 10 minutes, a flood of 5 hours gets through 30 times. Doubling makes that 5. The count belongs to the destination, not the route, since the next signature can differ in its lengths. Reading the routers' counters would need no probe at all, but has no common interface.

An alert that keeps firing renews its route only while its own lower bound is over the clearing threshold. A missing edge can keep an alert firing without end, and would otherwise keep a route too.

## The manual's run line

The first run with a real cluster failed at once: ExaBGP splits `--prefixes A,B` into three arguments. The test had hidden its flags in a script. It now takes them from the manual, and the command names that cause.
