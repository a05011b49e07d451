# testcapture-3: an `external` VXLAN with `dev` counted twice

Found by the review of capture.

**How it showed.** With `vxlan external dev wire1` and a route through `wire0`, `--interface wire0,overlay` gave a complete 1,600 for 800 packets.

**Cause.** The [overlap check](testlast-2-tunnel-carriers.md) trusted `dev`, which the kernel ignores in that mode.

**Fix.** Every VXLAN in `external` mode has an unknown carrier.

**Tests.** `TestRefusesTunnelWithoutEndpointBesideAnyPossibleCarrier` and [`vxlan_with_device.py`](../process-tests.md).

**Cost.** Such a tunnel needs an edge of its own, also if `dev` binds it to a VRF.
