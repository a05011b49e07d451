# Runs on many machines

What each run showed, in order. [first-release-figures.md](first-release-figures.md#separate-machines) has the final figures and the hardware. Coordinators have 4 cores unless stated.

## 4,000 edges

| Commit | Edge machines | Freshness | What it showed |
| --- | --- | --- | --- |
| 84980d3 | 20 of 1 core | 0.9 to 1.2 s (6 epochs) | Two power losses of all coordinators lost nothing. A 10-minute outage drained in 36 s. The log grew to 1.2 GB. |
| 6bdcb96 | 100 of 1 core | 0.71 to 1.40 s (10) | Summaries arrived by 0.3 s, and merging took 0.5 s. System time equalled user time: page faults. 200 clients: p99 176 ms. |
| a563dce | 100 of 1 core | 0.59 to 1.01 s without faults; 1.28 to 2.04 s in a surge epoch | The rehearsal of the 1,000-machine run. |
| 381d1e4 | 20 of 2 cores | 0.44 to 0.79 s (16) | After the [heap reserve](coordinator-speed.md) and the [faster merge](merge-speed.md), measured only together. 200 clients: p99 100 ms paced, 57 ms back to back. |
| 373f650 | 20 of 2 cores | 0.39 to 0.57 s (6) | After the [read barrier](read-barrier.md): 47 ms and 37 ms. |
| c03c0ea | 996 of 1 core | 0.41 to 0.71 s without faults | The surge epoch took 0.66 s. So the rehearsal's 1.3 to 2.0 s was probably mostly 40 surging edges sealing on one core, although the merge also changed. |
| 1e727db | 20 of 2 cores | 0.40 to 0.80 s (100) | 200 clients: 47 ms and 38 ms, unchanged. |

The first 3 epochs of the 1,000-machine run were not measured: copying the program to the machines took longer than allowed for, and the edges started in epoch 1. The audit found epoch 0 `no_summary` and epoch 1 `started_mid_epoch` for all 4,000, as it should.

With an MTU of 60,000 a summary is one packet, so 1% loss costs little: 0.68 to 0.79 s over 18 epochs at 381d1e4. The figure in the docs limits the edges' packets to 1,500 bytes.

## One shard's capacity

At 42f668e, 19,000 edges took 1.12 to 1.55 s on 8 cores, and 1.50 to 2.09 s with the same processes pinned to 4. That suggested a capacity of about 19,000 on 4 cores, and so 122,000 edges as the test of 0.8 times linear. The guess went stale: at 869e9a9, with the faster merge and the spools in memory, 4 cores took 1.13 to 1.58 s. The descriptor limit of the machines kept the test from going further.

## Eight shards

| Commit | Edges | Edge machines | Spools | Freshness |
| --- | --- | --- | --- | --- |
| 34920d0 | 100,000 | 64 | disk | 1.33 to 3.45 s (16 epochs) |
| 34920d0 | 100,000 | 64 | memory, `GOGC=200` | 1.28 to 1.52 s (10) |
| 15c0244 | 125,000 | 64 | memory, `GOGC=200` | 1.85 to 2.91 s (8); 4 more epochs were partial |
| 869e9a9 | 125,000 | 96 | memory, `GOGC=200` | 2.13 to 3.85 s (14) |
| 05037ad | 125,000 | 96 | memory, `GOGC=200` | 1.55 to 2.37 s (8, after 2 unmeasured) |
| 68ca538, with a switch for the variants | 125,000 | 80 | memory, `GOGC=200` | 1.72 to 4.24 s (10) |

- In the first run, 1% of the summaries arrived over 1.5 s late. Restarting only the edge processes, with the same coordinators, brought every arrival under 1 s. The spool and the collector were changed together, so which one mattered is unknown. Each machine holds 1.6% of the edges, so freshness at 99.9% waits for the slowest of 64.
- With 1,953 edges a machine, 472 and then 130 edges woke over 2 s late and reported `paused`. The answers were partial, as promised. One epoch's 110,000 intervals held 99.2% of the time.
- Wrong guess: that the edge machines were then the only limit. With half as many again, no edge paused, but freshness was no better. The fifth run, on other machines, read every coordinator's metrics in each epoch. 99.9% of a shard's summaries arrived within 0.75 s in 63 of 64 cases. Merging took 0.5 to 1.9 s of wall time, and the slowest of the 24 replicas 1.2 to 1.9 s; leaders, which also read the streams, were slower than their followers. 8-core coordinators are untried.
- The sixth run tested [reading from the fastest replica](shards.md#fleet-answers-while-summaries-arrive), and was the slowest. Its coordinators' steal time was 5 to 47% of their user time; the earlier runs did not record it. The leader with the most steal lost its leadership in mid-run. All 19 epochs were complete with exact totals, and 99.2% of 111,318 intervals held.
- In the first, third and sixth runs, several shards changed leader while the edges first connected. After the limit on new connections, none did in the fourth. The 1,000-machine run had that limit and still held two elections, so it is not a proven cure.
- A poll of an incomplete epoch listed up to 100,000 missing edges, and cost the coordinator 5 CPU-seconds an epoch in a rehearsal on one machine. The API gained `omit=missing` for it.

## Three shards of 18,000

Each coordinator holds a connection to every edge of its shard, so nine with 20,000 file descriptors end at 57,000 edges, short of the goal of 100,000. Nine served 54,000 edges on 300 one-core machines, with spools in memory. All edges started in the same second. To separate the network from sketchmon, another process sent a UDP datagram every 10 ms between the members of each shard.

| Version | Leader changes in 70 s, by shard | Silences of the probe over 0.6 s, and the longest | Freshness from the fourth epoch |
| --- | --- | --- | --- |
| With [campaigns in turns](replica-failover.md#turns-instead-of-a-random-timeout); the third shard's leader was killed after 50 s | 1, 11, 5 | 3, 0.88 s | About 20 s or more in all 5 |
| b89c8a0 | 1, 6, 0 | 5, 1.28 s | Over 20, 11.1, 5.0, 2.7 s |
| Current | 2, 3, 0 | 6, 1.09 s | 14.4, 11.3, 6.4, 9.7 s |

- The probe's sender never stalled, so its packets waited in the network, for longer than the election timeout. The tunnel process had used about as much CPU time as the coordinator by then, and the hosts withheld 2 to 38% of the processors. That is probably also what left the 1,000-machine run without a leader. It was not repeated at that size.
- First packets alone are not the cause: one bare connection from each of the 300 machines at once caused no silence over 0.25 s.
- The probe explains only some of the elections. One shard kept electing for a minute, probably because each election makes 18,000 edges resend to a new leader. A timeout that grows after each election might break that cycle, and is untried.
- The runs were too short to show whether the current version settles, and its audit was interrupted. No run was without leader changes, so that goal is missed at this size. At 4,000 edges, 62 runs had none.

[bug-K39-elections-on-slow-links.md](bugs/K39-elections-on-slow-links.md) has the cause of the repeated elections.
