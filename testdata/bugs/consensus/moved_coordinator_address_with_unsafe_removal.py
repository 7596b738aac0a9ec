#!/usr/bin/env python3
"""A coordinator's address moves to a new process while the former one runs, and the operator removes its stores with --unsafe."""
import runpy
import sys
from pathlib import Path

sys.argv.append("--unsafe")
runpy.run_path(str(Path(__file__).with_name("moved_coordinator_address.py")))
