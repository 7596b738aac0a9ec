#!/usr/bin/env python3
"""Until a leader compares its inventory, a store believes the marks of another node with the same node_id, and serves that chain.

The trigger and the control are those of revoked_segments_stay_in_caches.py. Expected: the node's own ledgers, or 503.
"""
from revoked_segments_stay_in_caches import *

run_script(lambda: compare_replies()[0])
