# testops-2, testunits-3 to 5: a host whose `edge.yaml` was refused was in no answer

**Found by** the review of the operator's tools.

**Symptoms.** A machine image had `balancers:` without a value, which 2b44958 accepts and this release refuses. Each new host was absent from `status`, and answers were complete with 0 of its 750 packets. `--leave` failed on the same error.

**Cause.** The edge announced a failed start only after the file had been loaded and validated.

**Fix.** Every failed start is announced if the decoded part of the file, with the flags, names a join token and a data directory. `--leave` needs only those and the leave file, and still exits with the file's error. Both open the spool without a limit, since a wrong `spool_bytes` would drop summaries. A `credential_file` that does not exist, as the packaged file names, does not prevent the announcement.

The review of this fix found three more cases. The decoder skips a whole mapping that has a repeated key, so a refused file is now decoded again without that check (testunits-3). The leave unit lacked the default data directory (testunits-4). A data directory that the edge could not search was assumed to hold an identity, so nothing was announced (testunits-5); if it does hold one, the operator now has a refused host to remove.

**Remains.** A file that is no YAML, or that misspells `token_file`, names no cluster. That host is K11's: it is in no answer until it arrives, and those epochs then become partial.

**Tests.** `TestHostWhoseConfigurationIsRefusedIsMissingUntilItLeaves`, `TestLeaveHasTheDirectoriesOfTheEdge` and `TestInaccessibleDirectoryGivesNoIdentity`. Each ID has a script in `cases.txt`.

**Cost.** A trial run with a wrong file and a real token enrolls a missing edge, as one with a wrong interface already did. So does a run by another user on a healthy host, if that user can read the token but not the data directory (testboot-1, found by the next review). That is a regression of testunits-5's fix. I kept the fix, since the edge cannot tell the two apart, and a named refused host is better than a complete answer without a real one. [`unprivileged_run_enrolls_healthy_host.py`](../process-tests.md) is the expected failure.
