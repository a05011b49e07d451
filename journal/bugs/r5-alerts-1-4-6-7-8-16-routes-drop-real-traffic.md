# alerts-1, 4, 6, 7, 8 and 16: routes that drop real traffic

- **Found by:** the tester of alerts and mitigation, with ExaBGP and BIRD.
- **How it showed:** a proved route discarded the SYNs of real clients (1, 16), a resolver in another region or on a paused edge (4), unchanged traffic after `customers set` (6), one VPN flow (7), and a customer within another's prefix (8).
- **Cause:** collateral was measured in the alert's filter, scope and customer, and only in packets. A reflector's port counted as a reflection from any number of sources.
- **Fix:** a [second draw](../route-verification.md) measures each rule on all packets and handshakes of its destinations, on every edge. A customer's prefixes exclude nested ones. UDP from few sources is never abnormal.
- **Test:** `TestProvedRuleSparesEveryServiceAndItsNewConnections` applies the rules of 5 kinds of alert, in 3 scopes and faults, to 16 labelled loads. `TestPrefixListerReportsSharedAddresses`.
- **Cost:** a further draw for each proved rule, and the floods that the design's entry lists.
