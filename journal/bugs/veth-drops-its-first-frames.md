# A test's veth pair dropped its first frames

**Found by** a run of the signature tests on a loaded machine: "0 of 10000 frames reached nftables".

**Cause.** The end that is set up first has no carrier. When its peer comes up, the kernel's link watcher activates its queue later, and until then a packet socket's frames are dropped without an error. The newer tests of merged segments send sooner after creating the pair.

**Fix.** `CreateVethPair` waits until that end is running. No test's limits or workload changed.

**Test.** `TestKnownBugRuleThatNeedsALengthMissesMergedSegments` had this error in 33 of 300 subtests before, and in none of 300 that ran beside them with the fix.
