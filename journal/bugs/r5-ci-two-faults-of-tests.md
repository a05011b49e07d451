# Two tests that failed through their own faults

Both were found by a run of the slow tier under load.

- **Three tests of the store** refused a first summary as a conflict. `TestBacklogIsDeferredOnlyBeyondTheSpareBytes` had added edges to the empty bitmap that all new entries of a feed share. It had only been run alone. It now changes a copy.
- **`TestReturningMemberCopiesOnlyWhatItLacksOrHasWrong`** counted 2.8 MB against its limit of 2.5. The log shows that 2.0 MB went to another follower, which had fallen behind during the set-up, and 0.9 MB to the returning member. The test now counts from that member's start, with the same limits.
