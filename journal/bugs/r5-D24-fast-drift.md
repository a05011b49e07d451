# D24: a fast drift early in an outage shifted epochs unmarked

Found by the review of the documented limits. A clock that drifted by over 500 ppm passed the tolerance within an outage's first 1,000 s, whose summaries were never compared with the coordinators' clocks.

## Fix

Summaries are held from 50 s after the last confirmation on. Within the first 1,000 s, one that the comparison condemns keeps its counts, and is marked `clock_unverified`.

My first plan only lowered the 1,000 s. The [earlier entry](K14-unconfirmed-clock.md) shows why that is wrong: coordinators that all return from a power loss with wrong clocks would have replaced the spools of the whole fleet.

## Test and cost

`TestFastDriftEarlyInAnOutageIsMarked`. No script has run this with real processes. After 50 s of an outage, summaries are written twice, and wait for a clock reading that can be judged. A drift of over 1% in the first 50 s, and a fast one before a reboot, remain unnoticed.
