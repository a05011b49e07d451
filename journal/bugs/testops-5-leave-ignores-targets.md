# testops-5: a stopped edge left while its host still served

**Found by** the review of the operator's tools, under systemd in an emulated guest.

**Symptoms.** A drop-in ordered the edge before a target, and the service after that target. With the edge stopped, the leave was sent 1 s into a drain of 30 s. Three epochs were complete with none of the host's packets.

**Cause.** The leave unit waited only for the services in `Before=`.

**Fix.** It waits for every unit there. A target stops only after the services that are ordered after it, and `shutdown.target` is inactive until the end.

**What failed.** The mock of `systemctl` in `TestOnlyShutdownCreatesLeaveFile` gave its state as the list of units too, which the old filter had hidden. The test hung until the mock listed none.

**Tests.** `TestStoppedEdgeLeavesAfterTheServicesThatCarryTraffic`, and [`unit_slow_shutdown.py --stopped --target`](../process-tests.md), which needs the guest.

**Cost.** A target in `Before=` that a shutdown does not stop delays it by 5 minutes, and the edge then stays missing.
