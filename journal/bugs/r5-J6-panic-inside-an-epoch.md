# A panic while alerts fired inside an epoch ended the coordinator

The fixer of queries found it by reading: `FireRises` ran outside the guard of the rules, and released a mutex without `defer`. No input is known that makes it panic.

The guard now covers each rule's windows, and the rest of the call. A panic discards the windows concerned, so it cannot repeat in a loop, and is for a minute the error of its rule, or of every rule if it was outside one. The end of the epoch still evaluates them. The error is recorded by the next step, because that step would overwrite one that `FireRises` had stored.

Test: `TestPanicInsideAnEpochBecomesTheErrorOfItsRule`.
