# K57, the rest of access-8, and three errors of the operator's tools

| ID | Found by | How it showed | Cause | Fix and test |
| --- | --- | --- | --- | --- |
| K57 | A comparison of two runs | `simulate --relays` differed by some bytes for one seed. | A site's sums have a random hash. Keys whose hashes collide change their order, by which each draws its rounding. | The hash is seeded from the bundle's random source. `TestOrderOfSeededSumsIsRepeatable`; three runs of 200 edges were equal, and two before were not. |
| access-8 | The tester of access | An error quoted a secret that was written as a YAML key. | An unknown key was always quoted. | A key with two digits, a URL's punctuation or 16 capitals is not shown. Tokens and URLs, which hold the passwords, have those. `TestErrorQuotesNoSecret` |
| | A tester of the operator's tools | A repeated `fleet import` printed "Enrolled". | The reply does not tell new edges from others. | The command reads the roster first, which costs one request. `test/operator` |
| | The tester of upgrades, as a lead | After "Replace the authority", the client files lacked added shards and `shard_count`. | They were written before `cluster.yaml` was copied. | The procedure reissues every machine. Checked by hand with an added shard. |
| | The same | After a loss of `cluster/` and all disks, the other machines waited for the restored one for ever, and said to start it. | Their directories had the first data of the new `init`. | The same step leaves no data, and the warning names that cause. Both ways were run by hand. |
