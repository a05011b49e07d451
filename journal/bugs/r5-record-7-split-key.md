# record-7: a split by region named an address in place of its prefix

**Found by** the tester who checks a record of requests.

**How it showed.** In `count -d dst_addr 172.16.1.0/24 --expand regions`, the regions' rows had the key `172.16.1.0`.

**Cause.** The prefix length was added only to the fleet's results.

**Fix.** `Answer.ScanResults` yields those of the regions too. The mark of an unknown customer had the same omission, and uses it as well.

**Test.** `TestSplitByRegionRepeatsEachKeyAndItsMark`.

**Cost.** None.
