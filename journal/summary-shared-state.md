# Saving bytes with state that edges share

A summary decodes by itself and is rounded independently of every other. Two ways to give that up for fewer bytes were measured offline, and neither was built.

## Key dictionaries

Keys are 10.57 MB of a 17.83 MB epoch of the 4,000-edge `steady` scenario, in the three single-field dimensions. A dictionary replaces a known key by one flag, coded here at its ideal entropy given how often the key was seen. Twelve simulated epochs; the last one is coded.

| Dictionary | Entries found | Key bytes | Saving of the epoch | State |
| --- | --- | --- | --- | --- |
| None | | 10.57 MB | | |
| The edge's previous summary | 34% | 8.77 MB | 10% | 7 M keys |
| Its previous 3 | 49% | 7.71 MB | 16% | 16 M keys |
| Its previous 11 | 64% | 6.70 MB | 22% | 40 M keys |
| Keys that two edges of the region sent, two epochs earlier | 81% | 5.60 MB | 28% | 229 MB of downlink for each refresh |

The expectation was a factor of two. A quiet edge draws only 3,000 samples, so most of its keys are from the tail, and differ in every epoch.

A dictionary can survive a lost summary in two ways:

- **It belongs to the stream.** Both ends learn from what the stream has carried, and start empty after a reconnect. The leader restores the plain summary before the log. It must then hold the state, and decode and encode every summary again, between an epoch's end and its answer. At this codec's speed that is over half a CPU-second an epoch. A failover sends full sizes just when the load peaks.
- **The coordinator publishes it through the log.** Summaries name its digest, and it must outlive all of them, spools included. The regional one repays its download only after 46 epochs, and stops helping when traffic moves.

16% to 28% of the bytes did not justify either, when the uplink is already about 400 times below sFlow's.

## Rounding that is anti-correlated across edges

Edges can derive the uniform variate for a key from a shared secret, so that their rounding errors cancel: `u` and `1 - u` in a pair of edges, or one stratum each in a whole region. Rounding variance of one key under threshold rounding, from 20,000 draws:

| Key | Independent | Pairs | Stratified |
| --- | --- | --- | --- |
| 6,000 packets over 200 log-normal edges, `w` 10, `q` 30 | 15,500 | 10,800 | 11,300 |
| The worst placement, `q` 30 | 24,800 | 13,300 | 12,900 |
| The worst placement, `q` 40 | 52,000 | 25,700 | 24,300 |
| The worst placement on 40 hot edges, `w` 62, `q` 600 | 2.91 M | 1.11 M | 1.08 M |

The true variance halves, which would allow `q` = 40 instead of 30, or about 20% fewer bytes. But the contract is met by stated intervals, and the gain cannot be stated:

- No estimator sees it. When only one edge of a pair sends the key, the other may have dropped it or never had it, and in the second case the variance is undiminished.
- A cap of `q^2 / 4` for each pair is rigorous, but at `w` = 10 it allows only `q` = 31: sampling already spreads the counts away from `q / 2`.
- A cap from the worst expected variance would allow about 37, if both edges have the same `q`. They do not, because each chooses `q` from its own load at the seal. Pairing edges by ID would keep an estimated 8% of the bytes.

It would also need a cap per scope that holds neither for shorter prefixes nor for roll-ups over time.
