# testops-2: a misspelled column of a fleet file became a label

**How it showed.** `fleet import` took `peak_rate`, `max_pps` or `shard_id` as a label, and enrolled the edges with the default peak rate, directions or shard. Release 94e35a2e refused those files.

**Cause.** Every further column whose header is a valid label name was a label.

**Fix.** A header that is within one or two edits of an optional column's name, or has one of its words, is refused unless it starts with `label.`. Requiring that prefix of all labels would be exact, but an inventory's `role` and `rack` could then not be imported as saved.

**Tests.** `TestMisspelledSettingOfFleetFileIsNoLabel`.

**Open.** An unrelated word, such as `capacity`, is still a label. The command prints the names of the labels that it has set.
