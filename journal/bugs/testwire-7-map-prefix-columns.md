# testwire-7: a customer map lost a column that excludes or adds prefixes

**Found by** the second review of the inputs, as missed cases of [testclients-1](testclients-1-map-columns.md).

**How it showed.** Maps with `Excluded Prefix`, `Exclusions`, `IPv6` or `IPv6 Block`, or with two prefixes in a cell of `IPv6 Prefix`, were accepted without that column. Counts by customer were complete and wrong.

**Cause.** An exclusion needed the whole header `exclude`, and a prefix inside the row's passed for a parent. A second prefix needed one of five words in its header, and a cell of its own.

**Fix.** Such rows are refused. Under a header about exclusion, any address in the cell is refused. Elsewhere a cell may be a list, and a network outside the row's prefix is also refused under a header that names an address family or a block.

The review suggested refusing every prefix that does not contain the row's. That would refuse inventories with a `DHCP Range` or a `Subnet Gateway`, which change nothing.

The review of this change (testlinks-4, [`map_column_forms.py`](../process-tests.md)) found my first version wrong in both directions. It missed lists in brackets and exclusions after a word, and it took each bare address in a list for a prefix, which refused a parent's range and a list of resolvers. I then counted only a list's prefixes without host bits; [testcatch-2](testcatch-2-map-lists.md) corrected that.

**Tests.** `TestColumnThatAddsOrExcludesPrefixesIsRefused` and [`map_ignores_prefix_columns.py`](../process-tests.md).

**Cost.** A transfer network under a header such as `Peer IPv4` is refused too, with a message that says to rename the column. The rule stays a list of English words, so a column under another header, such as `Routes`, is still ignored. So is a second range, a second network with a netmask, or a list of bare addresses, since an inventory has the same for parents and resolvers. `TestKnownBugFurtherPrefixesAreIgnoredInSomeColumns` shows these.

**Later.** The list of words is gone, with those tests: [every unknown column is refused](map-from-spreadsheet.md) unless it is declared.
