# testops-2, 3, 4 and 6: four faults of the operator's tools

All were found by the second tester of the operator's tools.

| ID | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 2 | `up` exited on a restored backup, and after the activation with "already enrolled". | It enrolled the host whenever `edge/` was absent, and any error stopped the coordinator. | It keeps a copy running, prints the commands that activate it, and rotates the credential of an enrolled name. | `TestUpCountsAgainAfterARestore` |
| 3 | `machine check` permitted the restart of a leader whose followers could not reach each other. | It kept only each member's state of itself. | One of the remaining members must reach a majority, in both directions. | `TestMachineHealthUsesEachMembersOwnState` |
| 4 | `backup` replaced a symbolic link or a pipe, and exited with 0. | The atomic write renames over whatever is there. `export`, `export samples` and `simulate` did the same. | An output follows links, and anything but a regular file is refused. The program's own files do not follow links, since root writes some of them in another user's directory. | `TestOutputReplacesTheTargetOfALinkAndNoDevice` |
| 6 | A shard without the catalog answered ranges with 404, so clients did not try the next coordinator. | It trusted its own copy of the catalog. | It denies an enrollment only under the newest catalog. The suggested `CheckCopied` passed the script, but not the test: a shard of the first `init` starts with a catalog. | `TestShardWithoutTheCatalogDeniesNoRange` |
