# K23: prefixes that became large just before a flood miss their target

It is a known issue, and is still open. On traffic of short sessions the standby lists lag, since their changes keep to 1% of the uplink, and a flood rounds every unlisted prefix coarsely. Bounds hold. `TestKnownBugStandbyListsLackPrefixesThatHaveJustBecomeLarge` shows the lag.

I removed that limit, and ran `sketchmon simulate --scenario clients-flood-all --edges 100 --seed 72`, whose calm summaries take 225 kB an epoch.

| Changes of the lists | Their downlink in the last calm epoch | Fleet's keys on target, in all 10 epochs |
| --- | --- | --- |
| At most 1% of the uplink | 16 kB | 96.1% |
| All of them | 92 kB | 97.6% |

That adds a third of the uplink as downlink in calm traffic, and removes only 39% of the misses. A list applies two epochs after the one from which it was chosen, so a newer session is in none. The limit stays.
