# Customer maps as patches

## Problem

A map of 300,000 customers has 7.8 MB. Each change sent all of it to every edge: 780 GB for 100,000 edges, also for one changed row.

## Decision

The caller names the digest of a map that it has, and the leader sends a binary patch between the two encodings. The edge checks the result's digest as before, so a patch cannot give a wrong map. A coordinator that lacks the base, or is of an earlier release, sends the whole map.

A list of changed rows was not built: it would repeat the rules of the encoding on the edge, which keeps neither names nor rows. The edge reads its base from its file, so it needs no more memory between changes.

| Rows with a new customer, of 300,000 | Patch | Time to create it, once on each leader |
| --- | --- | --- |
| 1 | 46 bytes | 67 ms |
| 300 | 8.5 KB | 78 ms |
| 30,000 | 1.1 MB | 226 ms |

These are from `go test ./internal/customer -run - -bench CreatePatch`, on a busy machine.

## What remains

A new map still starts only after the time that whole downloads would take, since the catalog does not know which edges have the base. An edge still decodes the whole map, and a relay sends its site whole maps.
