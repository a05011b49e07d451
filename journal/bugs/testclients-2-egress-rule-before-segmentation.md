# testclients-2: the nftables rule of an egress flood matched nothing

**Found by** the review of the clients, with UDP replies that the kernel fragmented or segmented. The rule tested the wire's lengths and fragment offsets at `postrouting`, which precedes both.

**Fix.** Such a table is printed as a comment, with the reason. The Flowspec form is unchanged, and an egress TCP term no longer gets a length that it does not need.

Two rules that would match were rejected on paper. An open-ended length also matches the segmentation buffers of normal traffic, whose lengths no sample has, so its harm cannot be measured. A netdev hook needs the device's name, and sees no segments either.

**Test.** `TestEgressRuleThatNeedsSplitPacketsIsNotLoaded`. **Cost.** An egress flood of single datagrams that only their length sets apart also has its table commented out.
