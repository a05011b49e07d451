# testend-1, testend-2, testclose-1 and testclose-2: low ports confused floods and transfers

**Found by** the reviews of the last changes to `hasUnusedPorts`, whose [earlier versions](testrules-2-ack-flood-taken-for-uploads.md) all counted privileged ports.

**Symptom.** Floods of full segments from ports 1 to 5000 were `ordinary`. Transfers of which some clients had ports below 512 got a rule that dropped them all. [`ack_push_floods_lose_rules.py`](../process-tests.md) lost a rule in 2 of 9 runs.

**Cause.** A count does not separate them, since both have low ports in any share. The lost rules had a second cause. An alert that shares a draw with three others has 2,133 samples, and the count read only the 40% that are searched. Those have 12 privileged ports on average, and it needed nine.

**Fix.** Three kinds of evidence that the draw already had:

- A generator's ports are uniform across 512 and 1024. Clients take theirs from pools, which have gaps and different densities. A Kolmogorov-Smirnov test reads that.
- If the service's earlier packets have uniform ports too, those are its clients.
- All samples are read.

The table has the rules in 20 seeds with 2,133 samples, and in brackets with 6,400. Each is a rise of full segments, a quarter of them with PSH, on a web server.

| Flood | Before | After |
| --- | --- | --- |
| To all ports | 17 (20) | 20 (20) |
| From 80 to all ports | 17 (20) | 20 (20) |
| From all ports to 443 | 15 (20) | 20 (20) |
| To ports up to 500, 1023 or 9000 | 20 (20) | 20 (20) |
| From ports up to 1023 or 5000 | 0 (0) | 20 (20) |
| From ports up to 9000 | 3 (1) | 20 (20) |
| To unprivileged ports | 0 (0) | 0 (0) |

| Crowd | Before | After |
| --- | --- | --- |
| Uploads, downloads, passive FTP and NFS | 0 (0) | 0 (0) |
| NFS, 5% or 40% below 512 | 0 (0) | 0 (0) |
| Uploads, 1% below 512 | 8 (20) | 0 (0) |
| Uploads, 15% below 512 or 1024 | 0 (0) | 0 (0) |
| Uploads, 40% from all ports | 1 (18) | 0 (0) |
| Downloads, 5% or 40% below 512 | 20 (20) | 0 (0) |
| Downloads, 3% from 15 services | 2 (0) | 0 (0) |
| Uploads of earlier clients on all ports | 12 (20) | 0 (0) |
| Uploads of new clients, 5% on 1 to 1023 and the rest on all higher ports | 20 (20) | 15 (0) |
| Uploads of new clients on all ports | 15 (20) | 20 (20) |

**What failed.** A second test of uniformity, on the privileged ports alone, has no power with ten of them. With 800 samples it gave a rule to 8 of 20 crowds that had none before. Requiring three ports on each side of 512 replaced it. Taking nine low destination ports for a flood whenever the source port is random dropped downloads from peers, so most of the rise must go there.

**Tests.** `TestFullSegmentsOnGeneratedPortsHaveARule`, `TestTransfersOnClientPortsHaveNoRule` and `TestFloodOfFullSegmentsHasARuleInASharedDraw`. The scripts are [`low_port_verdicts.py`](../process-tests.md), with and without `--download`, and [`crowd_with_low_ports_gets_rule.py`](../process-tests.md).

**Cost.** Two inputs with the same samples still get one verdict. New clients whose ports are uniform from below 512 are a flood from those ports, and now get its rule with fewer samples and for narrow ranges too (`TestKnownBugNewClientsOnAllPortsGetARule`). No common system has such a default pool. A flood from one port to low ports that are not uniform, or all below 512, is a crowd of downloads, and has lost its rule.

**Open.** With 24 alerts in a draw, a flood on all ports has about four privileged samples, and is `ordinary` (`TestKnownBugFloodOfFullSegmentsHasNoRuleAmongManyAlerts`). Drawing every such alert again alone was rejected on paper: it would take up to 23 more draws from a budget that gives a large fleet one an epoch.
