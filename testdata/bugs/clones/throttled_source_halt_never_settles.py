#!/usr/bin/env python3
"""The case of provisional_block_hides_halt.py, but the source answers 429 with Retry-After: 600. The halt does not settle."""
from provisional_block_hides_halt import HAS_TRIGGER, check_halt, run_script

run_script(lambda: check_halt(is_throttled=HAS_TRIGGER))
