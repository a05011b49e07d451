# testscale-2: a shared selection omitted the largest key without `may_omit_keys`

**How it showed.** A summary arrived between the rounds of the selecting coordinator. The selection stated the revisions of its first round, but its keys were the leaders after that summary. A caller whose replica had not applied the summary found its own revisions in the selection, took it as exact and cached it. Its top 1 was a key of 27 packets, while another had 38.

**Cause.** The code assumed that a caller's lookup is never older than the selection's last round. Revisions rise only within one request, and the caller and the selector read different replicas.

**Fix.** The selection's `MaxOmittedValue` allows for the traffic that arrived between its rounds. A caller with a complete epoch still asks for a newer selection.

**Tests.** `TestSelectionFromALaterRevisionBoundsWhatItOmits`, and `TestSharedRankingListsOrBoundsEveryLargerKey`, which finds it in one of its 60 seeds.
