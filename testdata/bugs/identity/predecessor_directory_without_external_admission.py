#!/usr/bin/env python3
"""B2, D7: predecessor_directory_served_without_leader.py without the copy of the admission beside the directory, as under a read-only parent.

--no-trigger starts s0 on a copy of its own directory.
"""
from harness import *
from foreign_directory_with_same_secret import check_behavior

run_script(lambda: check_behavior(has_same_path=True, has_external_admission=False))
