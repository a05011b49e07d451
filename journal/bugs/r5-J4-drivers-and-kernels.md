# J4: the list of XDP drivers has run only on virtual devices

Known from the manual. No physical NIC is available, so this is a review, and the list stays untested.

## What I read

The receive loops of ixgbe, ixgbevf, i40e, ice, igb and igc count a packet that XDP consumes, in the published sources and patches that I found. Those were of several versions. I did not read bnxt_en, whose counters are the hardware's. The three failures on Linux 6.12.100 were [explained earlier](K41-linux-6.12.md).

## What I changed

An unlisted driver was trusted if any of its statistics named an XDP verdict. One with only a counter of `XDP_TX` or of redirects would have given a complete 0 for a dropped flood. I know of no such driver. It now needs a counter of drops, and is otherwise missing with `dead_input` (`TestDriverStatisticsNeedACountOfDrops`).
