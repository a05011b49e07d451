#!/usr/bin/env python3
"""A merge with the first of two lost customer maps deletes the mark of the second, and epochs are complete with the wrong customer.

Library: test/finds/operator, and check_lost_maps.py beside this script. Needs nft and a network namespace of its own.
Shard 1 has the map Bolt, and is cut off when Cask is set. The first shard is restored, and Cask is repeated before shard 1 starts.
--restart uses no firewall: shard 1 is down when Cask is set, and runs while the first shard is down. --control starts shard 1 before the repetition.
"""
from check_lost_maps import *

FAULT = "stop Cask stop-first start-alone 25 stop restore" if "--restart" in sys.argv else "partition Cask 25 stop restore reconnect"
RECOVERY = "start 8 =Cask" if IS_CONTROL else "=Cask start"
run_scenario(lambda cluster: run_steps(cluster, f"Bolt {FAULT} {RECOVERY} confirm".split()))
