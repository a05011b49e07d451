# The cost of a quiet edge

## Problem

Nearly all of a fleet's edges are quiet, so their fixed cost is most of the fleet's. The goal is 0.1% of a core and 40 MiB at 3,000 packets/s. An edge took 0.14 to 0.20% and 50 MiB, or 61 MiB if built with cgo.

Counting and sealing were about a tenth of the profile. The rest was about 30 context switches a second, at tens of microseconds each on this virtual machine, and page faults from garbage. The runtime's monitor thread was 40% of the time: after any system call it polls every 20 µs until the process is idle.

One build ranged from 0.09 to 0.14% between runs, and was worse on a less busy machine. So `BenchmarkQuietEdge` runs several builds side by side on one interface, for two minutes. Copies of one build then differ by about 0.01% and 1.5 MiB.

## Each change by itself

Each row compares builds of the same run.

| Change | % of a core | Peak MiB | Decision |
| --- | --- | --- | --- |
| Limit the processors to two, and release start-up memory | 0.21 to 0.14 | 55 to 52 | Earlier work |
| Do not link gopacket ([capture-files.md](capture-files.md)) | 0.147 to 0.158 | 49.0 to 43.2 | Kept. Its 5 MB of global tables counted toward the heap goal. |
| Check the interface at each epoch, and otherwise only if no packet was counted | 0.158 to 0.135 | | Kept |
| Read the counters with a raw system call into one buffer | 0.158 to 0.133 | | Kept. `Map.Lookup` allocated 14 kB each time. |
| Both of those | 0.158 to 0.104 | | |
| One processor instead of two | 0.104 to 0.079; 0.100 to 0.090 | 43.9 to 41.7 | Kept while the edge is quiet |
| Decode the customer map without its names | 0.100 to 0.106 | 43.1 to 39.9 | Kept |
| `GOGC=50` | 0.124 to 0.130 | 40.2 to 38.2 | Kept |
| A timer slack of 1 ms | 0.097 to 0.081 | | |
| A timer slack of 5 ms | 0.097 to 0.070 | | It must come from the service manager: the monitor thread starts before `main`, too early to inherit it from the program. |
| A binary read from disk, not fresh in the page cache | | no change | |

## One processor or two

With one processor, sealing and counting take turns, and the ring must cover the pause. It holds 47 ms at the budget of 1 M samples/s. A flood of 3 M packets/s at a quiet edge's rate lost nothing with one processor either, but that is less than half of the budget. The edge therefore takes a second processor from 100,000 packets/s.

## Not done

- **Unmapping the binary's pages after start-up.** 24 MiB of the resident size is clean pages of the binary, which package initializers touch and the kernel maps in large runs. `madvise` would lower the figure and free nothing.
- **A separate edge binary** without the coordinator's libraries would have fewer such pages. One binary is simpler to deploy.
- **A smaller ring** would save 2 MiB, and halve the pause that an edge survives without loss.
- **Observing the load less often** would delay the hints of a flash crowd.

A build with cgo maps 9 MiB more, and misses the goal. Releases are built without it.
