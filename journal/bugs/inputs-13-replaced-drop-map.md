# inputs-13: XDP's drops went uncounted after a new map, or with a short-lived program

Found by the review of the inputs, on TAP devices, whose driver does not count these drops.

## How it showed, and why

- Two interfaces used one drop map, and the operator upgraded the program of one with a new map. The edge closed the last descriptor of the old map, so the kernel emptied it. The other interface's 2,000 drops then read as a complete 0.
- With no map pinned, a program that was attached from second 1 to second 6 went unnoticed, because the edge slept until just before the boundary.

## Fix

The edge keeps the last 256 replaced maps open, with their entries, and pins them in a handover. It does not sleep while `xdp_drop_map` is set and no map is in use.

The suggested fix was to close an old map once every interface's program ID had changed. A dispatcher changes its ID and keeps its other programs, and a rollback attaches an old program again, so the IDs prove nothing. Listing a program's maps needs `CAP_SYS_ADMIN`.

A crash of the edge still lets the kernel empty the replaced maps, and a program that lives for less than the 500 ms between two observations is still missed.

## Tests and cost

`TestCountsDropsOfProgramThatUsesReplacedMap` and `TestEdgeDoesNotSleepWhileDropMapIsAbsent`. Each replaced map holds a descriptor and 8 bytes of kernel memory for each entry. An edge that waits for its map wakes twice a second.

## Fixed later: the crash

Each held map now has a pin in `pin_directory` from the moment that the edge takes it, not only during a handover. The next process opens them all, and puts its own program in each, since the old one counts into the dead process's maps. The pins are named by map ID, so that a new pin never has to replace one. They go when `xdp_drop_map` is unset, or the file system is unmounted. Without `pin_directory`, nothing outlasts the process: see `drop-map-without-pins.md`. `TestCountsDropsOfProgramThatUsesReplacedMap` now also crashes the edge.
