# model-17: the model requires a guessed share to be right within a factor of two

- **Found by:** the work on the roster fixes, with seed 17 of `TestRosterMatchesModel`.
- **How it showed:** an egress percentile had a covered share of 0.25 with `load_unknown`, where 0.54 was due.
- **Cause:** the check was wrong. Three hosts on one shard never counted egress, so nothing in the cluster states their load. The answer took them to be as busy as the shard's others, as documented, and those were far busier.
- **Fix:** only in the model. If the answer has `load_unknown`, such a host may weigh as much as the busiest one that counts egress. A healthy cluster's answer must now have that flag for such a host, which the model did not require before. Every other host weighs as before.
- **Test:** seed 17.
- **Rejected:** another guess, such as the ratio of egress to ingress. It would be wrong for other hosts, and `--min-coverage` fails on any guess.
