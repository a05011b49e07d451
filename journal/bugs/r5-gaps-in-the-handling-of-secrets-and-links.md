# Gaps in the handling of secrets and links

**Found by** the tester of the changes to access and the operator's tools. Each is a gap in an earlier fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `backup FILE` replaced the target of a symbolic link on a mount with `nosymfollow`, which a shell could not open. By the code, root would likewise follow another user's link in `/tmp` despite `fs.protected_symlinks`; that was not run. | `CreateOutput` ignored the error of `Stat`, and then followed the link with `Readlink`. | Any error of `Stat` but a missing file fails the output. | `atomicfile.TestOutputFollowsNoLinkThatTheKernelRefuses` |
| A purge kept a credential after the host had moved to another cluster. | The directory `previous-cluster` is newer than the purge's list. | The purge deletes its credentials. | `deploy.TestOnlyPurgeDeletesCredentials` |
| The error for `{token SECRET}` or `{token=SECRET}` quoted the secret. | YAML reads either as one unknown key. | The error has only the key's first word. | `configfile.TestErrorQuotesNoSecret` |
| An output to `/proc/self/fd/1`, where `/dev/stdout` leads, erased a file that the shell had opened with `>>`. | That path is a link to the file, which was then replaced. | A link under `/proc` is refused. | `atomicfile.TestOutputReplacesNoFileBehindADescriptor` |
| After a purge and a new installation, `up` failed with three missing files. | The purge now deletes its secrets, and keeps its data. | The error names the cause and the remedies. `up` still does not issue new secrets by itself. | `standalone.TestDirectoryWithoutItsKeyIsRefusedWithARemedy` |

**Cost.** None.
