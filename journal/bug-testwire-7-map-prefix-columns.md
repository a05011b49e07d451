# testwire-7: a customer map lost a column that excludes or adds prefixes

**Found by** the second tester of the inputs, as missed cases of [testclients-1](bug-testclients-1-map-columns.md).

**How it showed.** Maps with `Excluded Prefix`, `Exclusions`, `IPv6` or `IPv6 Block`, or with two prefixes in a cell of `IPv6 Prefix`, were accepted without that column. Counts by customer were complete and wrong.

**Cause.** An exclusion needed the whole header `exclude`, and a prefix inside the row's passed for a parent. A second prefix needed one of five words in its header, and a cell of its own.

**Fix.** Such rows are refused. A cell is read as a list of prefixes, addresses and ranges. Any of them is refused under a header about exclusion, and one outside the row's prefix under a header that names an address family or a block.

The tester suggested refusing every prefix that does not contain the row's. That would refuse inventories with a `DHCP Range` or a `Subnet Gateway`, which change nothing.

**Tests.** `TestColumnThatAddsOrExcludesPrefixesIsRefused` and `test/finds/inputs/map_ignores_prefix_columns.py`.

**Cost.** A transfer network under a header such as `Peer IPv4` is refused too, with a message that says to rename the column. The rule stays a list of English words, so a column under another header is still ignored.
