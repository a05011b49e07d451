# Customer lookup

## Problem

A hot edge has about 150 ns for each sample. `bart` had been measured at 220 to 300 ns with 100,000 prefixes, and the map must hold a million rows of either family on an edge with little memory.

## Options

- **A direct table of /24s** takes 64 MiB whatever the map's size, and does nothing for IPv6. Not built.
- **A trie with 8-bit strides** takes 1 KiB a node: about a gigabyte for a million scattered host routes. Not built.
- **Sorted ranges behind an index on the top bits** degrades to a binary search when prefixes cluster in one block, as a content network's do. Not built.
- **A level- and path-compressed trie in one array.** Each node divides the range that its own prefixes span into equal slots, so clustering does not matter, and one loop serves both families. Chosen.

`go test ./internal/customer -run - -bench Lookup -count 3`, in ns for each lookup, with addresses uniform over the prefixes (the worst case for caches), on a loaded 32-core AMD EPYC virtual machine:

| Map | `bart` | Trie | Trie, batches of 64 | Trie size |
| --- | --- | --- | --- | --- |
| 20,000 /24s in one /8 | 30 to 34 | 9 to 11 | 8 to 9 | 0.25 MiB |
| 100,000 IPv4, /16 to /28 | 342 to 378 | 52 to 86 | 32 to 37 | 2.7 MiB |
| 1,000,000 IPv4, /20 to /32 | 572 to 605 | 153 to 196 | 99 to 118 | 28 MiB |
| 1,000,000 IPv6, /48 to /64 | 732 to 957 | 142 to 171 | 92 to 103 | 23 MiB |

`bart` took 94 to 233 ns on the second map in earlier runs, when less else competed for the cache.

## Each change by itself

- **Batches.** Descending one level for 64 addresses at a time overlaps their cache misses. It gains 1.2 to 2 times in the table above, and gained up to 5 times over the first version of the single lookup. The meter uses it for every input.
- **Slots for each prefix.** 4, 8 and 16 gave 74, 68 and 75 ns (batched, a million IPv4 prefixes) in 28, 33 and 47 MiB. The expected gain from fewer child nodes did not appear, so it is 4.
- **Decoding.** An edge decodes the map that the coordinator sends. Counting the rows before allocating them, doubling the array, and keeping the received bytes instead of encoding again cut the allocation for a million rows from 231 MB to 52 MB.

A million rows load from CSV in 1.4 to 1.6 s, and decode in 0.11 s (`-bench Load`).
