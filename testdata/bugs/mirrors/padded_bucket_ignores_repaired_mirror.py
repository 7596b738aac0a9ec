#!/usr/bin/env python3
"""The case of padded_bucket_ignores_added_mirror.py, but the good mirror is configured from the start, and its file is empty until it is repaired."""
from padded_bucket_ignores_added_mirror import check_bug, run_script

run_script(lambda: check_bug(is_mirror_added=False))
