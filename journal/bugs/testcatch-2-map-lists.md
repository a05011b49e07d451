# testcatch-2: two forms of list hid a map's further prefixes

**Found by** the review of the last fixes, as a regression of the second fix of [testwire-7](testwire-7-map-prefix-columns.md).

**How it showed.** A customer map with `10.2.0.1, 10.3.0.0/24` under `Additional Prefixes`, or `10.2.0.1/24, 10.3.0.1/24` under `Secondary Subnets`, was accepted, and those prefixes counted for nobody. The first in the other order, and one element of the second, were refused.

**Cause.** A cell was no list unless its first word had a length, and a list's prefixes with host bits were skipped under every header.

**Fix.** A list may start with a bare address. A prefix with host bits is judged in a list as it is alone: it is skipped only under a header that names just an address family or a block, where it can be a gateway.

**Test.** `TestColumnThatAddsOrExcludesPrefixesIsRefused`.

**Cost.** A list of gateways with lengths under a header such as `Subnet Gateways` is refused if one is outside the row's prefix. A list of only bare addresses is still ignored, because it cannot be told from a list of resolvers.
