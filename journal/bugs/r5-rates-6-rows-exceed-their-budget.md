# rates-6 (K41): sample rows took several times their budget

The tester of rates found three triggers: a move to a quieter shard, a flash crowd on edges that are cut off, and a leader's pause after busy edges start. A minute's rows took 2.8 to 6.0 MB against a budget of 1.3 MB.

An edge applied the nearest plan of any shard, although that plan's demand lacked its load, and its only limit was 28,672 rows.

A plan now has `lacks_edge` for an edge whose summary the leader lacked. Under such a plan, or one of another epoch, the edge raises its weights until it expects at most an equal share of the plan's rows, or 1.25 times the rows of its last planned epoch. The field needs no capability: an earlier edge ignores it, and an earlier leader never sets it.

`TestRowsKeepTheirCountUnderAPlanWithoutTheEdgesLoad` covers it. The rows of a surge during an outage are now coarser by about the surge's factor, with valid bounds.
