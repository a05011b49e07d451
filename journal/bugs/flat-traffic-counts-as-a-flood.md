# Real traffic with a flat tail counts as a flood, without end

An epoch that counts as a flood never enters the usual profile, and that profile outlasts a restart. A false positive therefore lasts for as long as its traffic does. Totals stay exact and bounds valid, and `status` names the budget.

## A higher sampling rate (fixed)

**Found by** reading `IsFlood`. A proxy with 20 peers receives replies on ephemeral ports. At four times the sampling rate, its 1,943 distinct keys became 7,019, with no added heavy key. A finer contract, a watch or a lower exporter's rate can cause that.

The usual profile now has its sample weight, and the usual distinct keys are scaled by the rise of the rate. They grow at most in proportion, and a flood's keys grow with the rate too. `TestHigherSamplingRateIsNoFlood` shows it. A run on real processes did not: its summaries stayed within the least share of 1 KiB.

## A step in the load (open)

**Trigger.** Four real pcap edges get 20 packets/s for a minute, as hosts do before they enter service. Then they get 3,400 packets/s, mostly from 200,000 prefixes with a Zipf exponent of 0.7, as a name server might. All four were limited to about 1 KiB in each of the 13 remaining epochs. Twice the proxy's traffic, in one step, does the same. `TestKnownBugSuddenGrowthOfFlatTrafficIsAFlood` is the expected failure.

| Option, none of them built | Objection |
| --- | --- |
| Scale by the growth of the heavy keys' packets | Heavy sources beside the spoofed ones buy any share. |
| Let a flood become usual after some hours | A long flood would then cost its full size. |
| A least automatic budget for the fleet, such as 1 MiB an epoch | It frees small fleets, whose coordinators no flood of that size endangers. But the budget is then not 1.5 times the usual bytes below about 70 edges, which the tests on small fleets require. This is the best candidate. |

A high fixed `fleet_summary_bytes` ends it, because summaries within their limit become usual.
