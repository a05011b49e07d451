# Tokens for one customer

## Problem

A customer may see its own traffic, and nothing of another's or of the operator's network. An answer leaks in more places than its keys: the fleet's total, the floor, the edges' names and number, whether a key meets its target, the text of an error, and whether a name exists.

## Options

| Option | Why not, or why |
| --- | --- |
| Check the token in each handler | A new route is open until someone remembers it. |
| Remove the fleet's figures in the backend, beside the filter | A percentile and the choice between sources are computed from those figures, and would become wrong. |
| Delete listed keys from the JSON | A new field is visible until someone lists it, and CSV and Parquet are not JSON. |
| **A token without a role, a backend that forces the filter, and replies that are copied field by field** | Chosen. A new route, parameter or field is refused or hidden until it is listed. |

## Details that were not obvious

- The count of the customer itself must not get the filter. History keeps the table of customers for 13 months only for a request without one, so that request gets the customer as its only key.
- A dimension such as `customer+dst_port` is refused. Its key names a customer, and `unknown_key` would say whether that one exists.
- Concurrent reads with the same query string share one reply, so the customer is written into that string.
- The operator's page asks for the status first, which such a token cannot read. The customer's view is a second, small page, so that no request of the first needs an exception.

## What still shows

The width of a bound gives the sampling rate, from which the fleet's load can be estimated. An upper bound is at most the fleet's total, and so equals it for a customer that has nearly all the traffic. Hiding either would need wider bounds for everyone with such a token.

## Found by a later test

1,872 requests with such a token, over the six endpoints, 13 selections, 8 times and 3 layers, showed nothing of another customer. Two faults were beside the filter:

- With `anonymous_reads`, a revoked or expired token counted as no token. A portal on the coordinator's host then got every customer's counts for the same request. A refused token is now refused.
- The export of flows assumed the key `none`, which the forced filter removes. For a dropped customer no key was left, and the handler panicked. An export by steps makes that call in a goroutine of its own, where a panic ends the process.
