# Three leads in the command line

**Found by** the review of the clients (the first two) and the review of the guards, without scripts. Each test showed its lead.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--watch` kept showing an epoch as complete after a late join had made it partial. | It printed again only for a new epoch, revision or covered count. | Also for a change of `partial` or of the expected count. | `TestWatchPrintsAnEpochAgainWhenItBecomesPartial` |
| `--region "$UNSET"` counted the whole fleet. | The API takes an empty parameter for an absent one. | The command refuses an empty value. The API is unchanged, since forms send empty parameters. | `TestEmptyScopeDoesNotSelectTheFleet` |
| An `end` after the year 9999 in UTC gave status 500. | Such a time has no RFC 3339 text. | It is lowered to the last epoch, as an early time is raised to the first. | `TestEndAfterTheYear9999IsAFutureTime` |
