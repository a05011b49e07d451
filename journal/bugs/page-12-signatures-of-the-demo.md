# page-12 to page-14: wrong signatures for the demo's crowds and reflection

**Found by** the review of the web page. A flash crowd was an `inseparable` "TCP flood". An NTP reflection sometimes had a further "TCP flood" and no rule, or a rule with six unrelated ports. A rule that was set during an attack gave `no_rise`.

**Cause.** The generated shapes of the tests have independent packets, and the demo has connections. The crowd's packets are longer than the region's earlier ones, and any range of lengths named a flood. Each new connection is a significant rise of its own source port, and one that replaces another is a rise of its lengths. `no_rise` came from any baseline, although the two recent ones can lie inside the attack.

**Fix.** TCP with mixed flags is no flood by ranges of lengths alone. An unprivileged source port needs a sixteenth of the rise, and an unknown vector needs its protocol to have risen too. Only the oldest baseline proves `no_rise`.

Beginning the search at the reflectors' ports was not enough: it traded them for a range of lengths that also took in new connections, in 2 of 32 trials, and listed those connections' ports in 4. The term now keeps its reflectors.

**Tests.** `TestCrowdWithLongerPacketsIsOrdinary`, `TestReflectionIsNotJoinedByNewConnections`, `TestOnlyTheOldestBaselineProvesNoRise`.

**Cost.** A flood of real TCP connections that differs only in its lengths is `ordinary`. With 1 sample in 200, new connections can still be over 5% of a small rise, and the verdict is then `inseparable`.
