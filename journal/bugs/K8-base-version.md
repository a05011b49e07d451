# K8: a delayed API call undid a later change

**Found by** the work on the base version, which documented it as a limit. The review of the known bugs reproduced it with [`k8_delayed_api_call.py`](../process-tests.md).

**Symptom.** `POST /edges/remove` waited at a paused follower. It was repeated at the leader, the name was enrolled again, and the follower resumed. The new edge was removed, and answers were complete with 200 of 480 packets.

**Cause.** `Sketchmon-Base-Version` was optional. Without it, the version at receipt applied, and a paused process receives late.

**Fix.** A change without the header gets status 428. No fix exists without the client, since a delayed request has the same bytes as a new one. A timestamp from the kernel's receive queue would cover a paused process, but not a proxy or the network. The rule is the default for every method but GET, so a new endpoint has it. Dry runs and join tokens are exempt: a token's name is never reused, and a revocation is final.

**Test.** `TestChangeWithoutBaseVersionNeverReachesTheCluster`.

**Cost.** Programs that call these endpoints directly must send the header, and so must the command of b365764 or earlier be replaced. The command of 2b44958 sends it, except in `fleet confirm`. [`noisy_rules.py`](../process-tests.md) set its rules without it, and now sends it.
