# K51: a leader that lacked CPU kept the lead

**Found by** the author of [the handover](../slow-leader.md), as its limit.

**Cause.** A late sleep did not count while the process used a whole core, since its own load would move with the leadership. That is false if another member has more cores.

**Fix.** A response to a heartbeat states the member's `GOMAXPROCS`, which follows a CPU quota and an affinity. A leader that its own load saturates for 45% of the time hands over to a member with twice its cores.

The first version flapped in its test: the large successor handed the lead to a preferred small member that had not yet led. So the preference now passes over a member with fewer cores than the leader uses.

**Test.** `TestSaturatedLeaderHandsOverOnlyToAMemberWithMoreCores`, in the simulation. It has not run under a real quota.

**Cost.** Three bytes in each response. Members with equal cores elect no more than before.

**What is left.** Another process can take most of a leader's machine, and leave it over one core. The leaders of several shards on one machine look the same in a flood, where an election does harm. Go also states at least 2 cores for any quota, so a quota of 1 hands over only to a member with 4.
