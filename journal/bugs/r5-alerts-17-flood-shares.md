# alerts-17, rates-7, K25: what the automatic uplink budget took for a flood

| Bug | Found by | How it showed | Cause and fix | Test |
| --- | --- | --- | --- | --- |
| alerts-17 | The tester of alerts | A flood across 900 idle customers fired no rule: each read as 0 or 3,000 packets/s. | A quiet edge's share of 1 KiB had no room for them. The automatic share now has 6 bytes for each expected entry of a customer beyond the usual ones. | `TestFloodAcrossIdleCustomersLeavesThemTheirQuantum` |
| rates-7 | The tester of rates | After a finer contract or a restart, a flood took up to 4.3 times the usual uplink. | At a finer rate more usual keys reached 10 samples, and each explained 128 random ones. A heavy key now needs as many packets as at the usual rate. The edge's profile keeps the unscaled count, since its usual rate will follow. | `TestFinerRateDoesNotHideAFlood` |
| K25, for sFlow | A known issue | One entry from an exporter with a low rate made each sample of another's flood look like a heavy key. | The size of a sample was the table's lowest count. It is now the lower quartile. | `TestExporterWithALowRateDoesNotHideAnothersFlood` |

A fixed `fleet_summary_bytes` gets no room for customers: it holds, and `status` names it.

The customers' room costs uplink in a flood. With `sketchmon simulate --edges 120 --seed 77`, the flooded epochs of `flood-all` take 0.1% to 0.6% more bytes, and those of `clients-flood-all` about 3%. `steady` and `clients` are unchanged.

The rest of K25 is open. A count sketch has no keys to tell a flood by, and a skewed flood has the keys of a flash crowd.
