#!/usr/bin/env python3
"""B2, D7: without a leader, a store serves the directory of an earlier node that had the same secret, coordinator hosts and path.

--no-trigger starts s0 on a copy of its own directory.
"""
from harness import *
from foreign_directory_with_same_secret import check_behavior

run_script(lambda: check_behavior(has_same_path=True))
