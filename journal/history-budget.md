# History within a disk budget, for thousands of regions

## Problem

Each region had a fixed number of keys, and every customer. With `steady` at 4,000 edges, 2,000 regions stored 51.7 MB an epoch and 128 MB a minute, against 12.1 and 8.0 MB for 20 regions: about 470 to 660 GB for 30 days. Nothing limited the disk, and a region without any summary still had five tables a direction.

## Decisions

**The threshold is the contract's error at the region's floor.** A key above the floor is then never rounded, and a key that is absent from one part gains at most that error. The rule applies only as far as regions exceed 32: they share the keys of 32, and a table takes the lower of the two thresholds. So small clusters store exactly what they did.

- *Fill the budget* was rejected: a 2 TB disk would then cost the CPU of 1 TB of tables. Bytes in the log are history's main cost on followers.
- *No regional epoch tables*, with minutes summed from summaries, would save most of the remaining cost. It needs a cutoff that moves by whole minutes, a second read path for regional ranges, and six epochs in memory. Not built.

**Regional customers are whole while they are few** (524,288 entries an epoch, or at most 32 regions). A whole day needs whole epochs, which at 2,000 regions would be an estimated 18 MB an epoch: more than the summaries. Instead, a rounded day is summed from minutes. Rounding variances add, in proportion to the thresholds: 0.2 floors of an epoch for epochs, 0.6 for minutes, and 36 for hours. Leaving out the hours narrows a small customer's bounds by the square root of 36.8/0.8, about 7 times, and stores nothing more.

**Two controls.** Coarsening acts on a projection from the last period of each level, so it starts in the first minute and not when the disk is full. Eviction acts on measured bytes, and is the guarantee. Both are commands of the leader, so replicas cannot diverge.

- Feedback on the measured size alone reacts after days, and then overshoots, since hours are measured once an hour. Each size is therefore stored with its coarsening, and scaled.
- Coarsening stops once rounded tables are a quarter of the budget. Without that, whole customer tables beyond the budget would ruin all precision and gain nothing.
- The smallest member's budget for everything would let one typing error delete 13 months of bills on all replicas. The median for everything would fill the smallest disk. Minutes and hours follow the smallest, and billing data the majority.

**The archive is a second level of hours,** with smaller tables. Thinning the hours in place would need a rewrite or thousands of range deletions an hour. Autonomous systems are answered from 65,536 prefixes an hour by today's database, like any other range. A table by system would be narrower for small systems, but fixes the database of its time, and needs a second path in the query engine.

**Idle regions** are one record for each direction. Deriving their gaps from the roster when reading would store nothing, but a roll-up would then hold a newer roster than its marker states, and a late change of the roster would be applied twice. With a late summary, that can make a partial answer complete.

## Measurements

Single runs of `go run ./bench/merge -history -regions 2000` on a busy machine: an epoch stores 20.4 MB in place of 51.7, a minute 19.0 in place of 128, and 30 days extrapolate to 85 GB.
