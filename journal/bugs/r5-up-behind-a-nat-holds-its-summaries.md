# `up` behind a NAT still did not count its host

**Found by** the tester of the changes to access and the operator's tools.

**How it showed.** With `--advertise` at the first run, and an address that the host cannot reach, the edge connected and every epoch had `no_summary`. After a restore it did not even connect. The script of operator-4 passed, since it first ran `up` without the flag.

**Causes.**
- The fix of operator-4 gave the edge two links, loopback and the advertised address. The check of the clock took them for two coordinators, and held every summary until the second stated its time. A sole coordinator has no other clock that agrees with its own, so the timeout never applied. Only a clock that was verified earlier escaped that.
- A credential that is issued once the catalog has the advertised address lacks loopback.

**Fix.** A loopback link beside advertised ones counts as no further coordinator. `up` writes loopback into the credential that it issues for its host.

**Tests.** `uplink.TestLoopbackAddressBesideAnAdvertisedOneIsNoSecondCoordinator`, and `capture.TestUpCountsAgainAfterARestore`, which now advertises an unreachable address.

**Cost.** None.
