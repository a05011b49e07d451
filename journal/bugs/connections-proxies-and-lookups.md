# Proxies, slow lookups and dead connections lost changes and alerts

**Found by** running release 94e35a2e as a user would. [Connections](../connections.md) has the causes and the options.

| Symptom | Test |
| --- | --- |
| `alerts set` through a 301 exited with 0 and stored nothing | `TestChangeThroughARedirectIsStoredOrFails` |
| A storm of alerts behind nginx silenced every rule | `TestStormOfAlertsPassesAProxyThatLimitsBodies` |
| An Alertmanager that moved got nothing for 927 s | `TestDeliveryReusesNoEarlierConnection` |
| An edge stayed missing while the first name server was silent | `TestRetriesOutlastALookupThatIsSlowerThanEach` |
| A charset in the media type made the cluster unreachable | `TestClientAcceptsACharsetAndPassesAProxysProblem` |
| A proxy with TLS 1.2 got status 502 | `TestAPIAcceptsTLS12` |
| An IPv6-only host listened on IPv4 only | `TestWildcardAcceptsBothFamiliesWithoutIPv4Loopback` |

`promtool check metrics` also refused `sketchmon_plan_summary_bytes`. The tests did lint every scrape, but the library now refuses only a metric's own type in its name, and older releases of `promtool` refuse any. `scrapeMetrics` checks that too. No shipped rule or panel read the metric. Exporting both names would still fail the check, so the upgrade step is a rename.
