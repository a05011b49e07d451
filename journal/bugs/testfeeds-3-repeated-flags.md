# testfeeds-3: a repeated flag kept only its last value

**Found by** the review of the clients and connectors.

**Symptom.** `edge --interface A --interface B` counted only B. Answers were complete, with half the total.

**Cause.** pflag overwrites a scalar flag. Other flags of the same command are repeatable, so the habit is natural. `--sflow`, `--pcap`, `--region` and every filter of a query had the same fault. Only `analyze` refused a second filter.

**Fix.** `checkRepeatedFlags` reads the command line a second time, without setting anything, and refuses two different values of a flag that keeps one. It covers all commands, and replaces the check in `analyze`. A wrapper around each flag's value was the first idea, and was dropped: `loadUnderFlags` sets each flag again, and the help inspects the value's type.

**Test.** `TestSecondValueOfAFlagIsKeptOrRefused`, and [`repeated_interface_flag.py`](../process-tests.md).

**Cost.** A script that overrides a flag by repeating it now fails, with the flag's name. The same value twice is accepted.
