# operator-4 and 5: `up` stops counting its host

- **Found by:** the tester of the operator's tools.
- **How it showed:** with `--advertise` behind a NAT, the edge dialed only the advertised address. After a change of `api.listen`, `up` never started its edge, and printed nothing.
- **Cause:** the leader's addresses replaced the credential's loopback address. `up` polled the URL in `client.yaml`, and discarded every error.
- **Fix:** an edge keeps its credential's loopback addresses while the leader advertises none. `up` reaches the coordinator by its loaded configuration, starts an enrolled edge at once, and reports the last error after a minute.
- **Test:** `TestUpCountsItsHostWhateverAddressesItAdvertises`.
