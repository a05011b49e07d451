# testwire-11: the nftables table does not see what a bridge forwards

**Found by** the review of the clients and connectors.

**Symptoms.** An edge captured a bridge's port, and a reflection hit a guest behind it. With the printed table loaded, 2,000 of 2,000 packets still arrived, and nothing said why.

**Cause.** The table has the family `inet`. Bridged frames pass its hooks only with `br_netfilter`.

**Still open, now marked.** The table and the manual name the module, and with it the same table drops the flood. I did not print a second table of the family `bridge`: the documented `nft delete table inet NAME` would leave that one dropping traffic after the mitigation has ended.

**Tests.** [`rule_on_forwarding_bridge.py`](../process-tests.md) checks the warning, and with `--netfilter` the advice. With `--drop` it is the expected failure.
