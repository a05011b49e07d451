# record-3: a small customer's ranking was empty and unmarked

**Found by** the tester who checks a record of requests.

**How it showed.** `top -d src_prefix --customer C` and its export listed nothing, as a complete answer, for customers with 15,000 packets.

**Cause.** Rounding had dropped their pairs. A count states the upper bound of such a key, but a ranking had no row to state it in.

**Fix.** Each shard's reply has the weight of a key without an entry. A ranking of `top` or of an export that is shorter than its limit has `may_omit_keys`, and that key's upper bound as `max_omitted_estimate`. An export of every customer by steps states the largest upper bound of the customers that it leaves out. Rules and `changes` do not ask for the bound, since they read that field as an estimate.

The suggestion was to mark only rounded tables. Sampling loses a small key in the same way, so any inexact table is marked.

**Test.** `TestShortRankingBoundsTheKeysThatItLacks`.

**Cost.** One number in a reply. A short list from sampled traffic, such as `top -d protocol`, now ends with a note. A shard of release 069217c1 sends no weight, and adds no bound.

**Rejected.** A further lookup of an absent key needs no new field, but costs a round, and finds no parameters in a ranking of groups.
