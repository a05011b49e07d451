# tedge-1: one slow read at a start cost an outage's epochs their customers

Found by the tester of the changes to the edge, with real processes. The fix of core-11 introduced it, so no release has it.

An edge restarted while its coordinators were unreachable, and `strace` delayed the open of `configuration` by 3 s. Every epoch until the end of the outage then lacked its customers for good (`configuration_mismatch`), although the disk worked. With a delay of 1 s, and on 069217c1, the counts were exact. A slow read of `plans` likewise left the edge on the built-in plan, without its contract's targets and budgets.

The start waits 2 s for each file, and then treated the file as damaged. Only the spool and the customer map used a result that came later.

`loadChecksummedFile` now applies the data whenever the read returns. A configuration or a plan that a coordinator has sent meanwhile stays. The stored clock needs no such step: without it, summaries are only held until a coordinator confirms the clock.

`TestSlowReadOfTheConfigurationAppliesLate` and `TestSlowReadOfThePlansAppliesLate` answer the read through a pipe after the timeout. An epoch that is scheduled before the read returns still lacks its customers.
