#!/usr/bin/env python3
"""As slow_readers_are_aborted.py, on a store that cannot move the replies to its disk.

Its files are limited to 256 KiB, which stands for a full disk. --no-trigger runs 10 clients, not 200.
"""
from harness import *
from slow_readers_are_aborted import check_bug

run_script(lambda: check_bug(max_file_bytes=256 << 10))
