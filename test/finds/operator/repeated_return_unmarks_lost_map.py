#!/usr/bin/env python3
"""Two lost customer maps, of which the second equals the backup's, leave no mark if they are repeated without a pause.

Library: test/finds/operator, and check_lost_maps.py beside this script. Shard 1 is down while the map goes from Acme to Bolt and
back. The first shard is restored, shard 1 starts, and both maps are repeated. --control repeats them in different epochs.
"""
from check_lost_maps import *

run_scenario(lambda cluster: run_steps(cluster, f"stop Bolt 15 Acme restore start 8 =Bolt {12 if IS_CONTROL else 0} =Acme confirm".split()))
