# Two refusals said the wrong thing

The tester of the command line and the page found both.

**clients-1.** nginx refused a large map with 413, or many keys with 414, and the command exited with 4, "no coordinator is reachable". The client took every response that is not a coordinator's for a failed connection. The statuses 413, 414 and 431 are now a refusal that names the proxy. Test: `TestProxyRefusalOfALargeRequestIsNoOutage`.

**clients-13.** Without a quorum, a customer's page showed a coordinator's name and shard. The error came from the check of the token, before the filter of a customer's errors. That check now states its cause only for a usable token of an operator. Test: `TestOnlyAnOperatorLearnsWhyATokenCannotBeChecked`.
