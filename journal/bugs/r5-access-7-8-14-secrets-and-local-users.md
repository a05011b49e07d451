# access-7, 8 and 14: secrets that stay or are printed, and reads without one

- **Found by:** the tester of access.
- **How it showed:** a purge kept a relay's credential and the keys of `up` (7). An error about a YAML file printed a password or a token (8). `up` showed the host's traffic to every local user (14).
- **Cause:** the purge's list predated relays and `up`. The checks of ambiguous values quoted them, as the decoder does. `up` created its cluster with `anonymous_reads`.
- **Fix:** the purge deletes those files. No error about a file quotes text, apart from a malformed number or duration. `up` requires the read token, and prints an address and a command that have it. The page takes it from the fragment, and removes it.
- **Options for `up`:** checking the peer's user would have kept `top` free of flags, but a container has no invoking user to allow, and it works only on Linux. A directory of an earlier release keeps its setting, since nothing shows whether its operator relies on it.
- **Test:** `TestOnlyPurgeDeletesCredentials`, `TestErrorQuotesNoSecret`, `TestUpKeepsItsCountsAcrossARestartAndTakesFurtherEdges`, `TestPageTakesItsTokenFromTheAddress`. The second also found that `!!int` before a token printed it.
