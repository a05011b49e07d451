# Checking the promises under faults

The replica simulation covers Raft and the restart rule, and each package tests itself. Neither shows that an edge's spool, the uplink, ingest, the store, the merge and the API together keep the five promises. `test/faults` was written without editing the product, and only reads what crosses its boundaries.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Partitions | A proxy on each peer link, and a `net.Conn` wrapper in the edges. No privileges, and a block can deliver its bytes late. | Network namespaces and nftables need root. They would exercise TCP's retransmission backoff, which the proxies do not. |
| Power loss | A `vfs.FS` wrapper that holds file data in the process until it is synced, so SIGKILL drops it. | Plain SIGKILL keeps the page cache, and cannot show a missing fsync. A loop device needs root. |
| Full disk | `prlimit(RLIMIT_FSIZE)` on the running process. | A small tmpfs needs root. The error is `EFBIG` and not `ENOSPC`. |
| What edges send | A gRPC codec wrapper and gRPC's binary log, in the edge's process. | A TLS-terminating proxy would hold 12,000 connections, and cannot kill an edge between an acknowledgement and its spool record. |
| Traffic | The production `meter.Meter`, fed as the clock advances. | `workload.Input` fixes the rate and marks partial epochs itself, so it would hide the two rules under test. |
| Consistency check | Each summary is a write-once register, so one pass in order of response time decides it. | A general linearizability search. |
| Removing a mechanism | `go build -overlay` | A switch in the product |

The rejected options were judged by inspection, and not built.

Totals are exact, so one lost or doubled summary among 4,000 changes them. The estimate of port 443 checks the tables as well, which a correct total alone would not.

## Product bugs found

| Bug | How it showed | Fix |
| --- | --- | --- |
| A spool with a damaged file header stopped its edge for good. | A file truncated to 4 bytes; the edge host exited. | The header has a checksum, and a damaged one is rewritten. |
| A damaged `configuration` file silenced its edge. The partly decoded message kept one coordinator address, a follower's, and only a leader sends a new one. An inverted byte that still decoded changed the edge's dimensions. | No epoch was complete in the 90 s after healing: 2 of 4,000 edges stayed `no_summary`. Others were `configuration_mismatch` for ports. | The file has a checksum, and the credential's addresses are dialled too until a leader speaks. |
| Retention deleted acknowledged epochs early. Two coordinators and some edges were all an hour ahead, so a future epoch was accepted, and "the highest epoch that an edge has reported" protected nothing. One bad time server can do that. | 404 for epochs under 15 minutes old, in two campaigns. With every coordinator and a quarter of the edges an hour ahead for 30 s, it failed before the fix and passed after. | The cutoff leaves as many stored epochs as the retention has. Catalog changes still wait for the future epoch, which is documented. |
| Open: a catalog change is dated by the shard's clock. With two clocks an hour ahead, a removed edge stays expected after they are corrected. | The final campaign with `-instrumented` found no complete epoch in 90 s. | None. The test is unchanged, so such a campaign fails whenever a removal meets that fault. |

None gave a wrong count. The first version of the checker would have missed most cases of the second: it did not ask for a complete epoch after the faults.

## Where the checker was wrong

| False report | Cause | Replacement |
| --- | --- | --- |
| "A reason that the edge did not send", 73 times at 4,000 edges | gRPC's binary log runs after the send, so a kill could leave a stored summary unrecorded. | The codec records before the send. The two allowances for unrecorded sends went, so the check is stricter. |
| A stored summary lost, 21,461 times in one run | It took `configuration_mismatch` as proof of a stored summary. A shard that was down during a change of the customer map gives that reason for all its edges. | With several shards, that reason proves nothing if the whole region has it. Acknowledgements and covering answers still do. |
| A range with the wrong start | With two clocks an hour ahead, a recent range is past the retention and is widened to minutes. The answer named the range that it counted. | Widening to exactly the minute is allowed after that fault has begun, or for a start past the retention. |
| A sealed summary never delivered, once | After a clock step during a 10 s stall, the edge discards the skipped epoch without sealing it. | Such an epoch is not taken as sealed. |
| History 0.08% above the truth | After 30 minutes the range was widened to a minute, and included the epoch before the run's first. | The truth is summed over the range that the answer names. |
| `clock_step` without a step | The harness's clock waited for a mutex after it read the time. | It reads the time last. |

A review of these replacements found the second, third and fourth wider than their causes, and they were narrowed to the forms above. One gap remains: `configuration_mismatch` in a customer dimension is accepted without proof that the edge lacked the map. Only the complete epoch at the end bounds it.

The checker also missed one defect. Without fsync, killing the shard lost the roster too, every query got 404, and the checker reported only a failed recovery. A 404 for a retained epoch now breaks durability, and the mutation first forces an election, whose sync saves the roster.

## Wrong guesses

- A change of the contract is hedged to a second coordinator after 3 s, so a delayed copy could undo a later change. The check of contract reads was written to show that, and has not.
- Retention was expected to lose a summary that arrives as its epoch expires, before history records it. Partitions of about the retention found no such loss.

## Replacement on a busy machine

The first run held 25 minutes of state, and ran under `nice` at a load average near 100. The snapshots alone took 87 s and 128 s, so both replacements exceeded the harness's 90 s timeout, and starved edge processes lost 2,204 edge-epochs. The timeout stayed. The second run, on an idle machine, held only 15 minutes for lack of time, and took 9 s and 10 s. The two differ in both respects, so a full retention on an idle machine is unmeasured.

## Cost

Checking 8 minutes of 4,000 edges took 157 CPU seconds with a map of histories and a map of digests in each. With slices, and a less loaded machine, the same campaign took 27 s.
