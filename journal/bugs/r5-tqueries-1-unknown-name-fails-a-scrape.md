# One unknown name failed a whole scrape

- **Found by** the tester of the changes to queries and reports, who sent the same requests to real processes of 069217c1 and of this round.
- **How it showed.** `/metrics?key=edge:fra-9` and `/metrics?key=label.provider:future` got status 400, where 069217c1 gave 200. So does a key on a link that has had no traffic yet. Every coordinator has the same `params`, so Prometheus lost all metrics of the cluster and called each coordinator down. Removing the last holder of a label's value did that to a scrape that had worked.
- **Cause.** The [resolver of names](../name-resolution.md) refuses a name that selects nothing, and a scrape fails if one of its selections is refused. That was meant for a key that can never be valid. These names become valid or invalid while the scrape's configuration stays the same.
- **Fix.** A scrape accepts unknown names, as a rule does. The resolver lists all of them instead of the first, so only their keys lack a series, and `sketchmon_selection_partial` marks the list. A name of another layer is still refused.
- **Test.** `TestScrapeOmitsOnlyTheKeysWithAnUnknownName` in test/reads.
- **Cost.** A scrape with an unknown interface asks the shards for it once in each epoch.
