# record-2: regions counted 0 under a range of autonomous systems

**Found by** the tester who checks a record of requests.

**How it showed.** `count -d region fra --src-asn 64500-64502 --start 5m` gave a complete 0 for 1,600,000 packets.

**Cause.** The total under a range has a key that stands for all keys. History decoded both of its ends as the system `none`, and read only the prefixes without a system.

**Fix.** That key restricts nothing, so `listValues` takes the filter's condition instead.

**Test.** The cell `dimension=region&src_asn=64496-64497` of `TestEveryReadIsRightOrAStatedLimit`, at every source and endpoint. That matrix is generated from the table of fields. Its 27,000 reads found no further wrong answer.

**Cost.** Such a count now reads the prefixes of the range.
