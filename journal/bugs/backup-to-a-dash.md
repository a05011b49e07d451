# `backup -` wrote the secrets to a file named `-`

**Trigger.** `sketchmon backup - | gzip > file`. The pipe got nothing, the command exited with 0, and the working directory kept a file with the hash secret.

**Fix.** `-` selects standard output, unless that is a terminal, and standard input for `restore`. A refusal would have been as short, but a pipe lets a backup leave the machine without a file.

**Test.** `TestRecoveryCommands` restores what `backup -` has written.
