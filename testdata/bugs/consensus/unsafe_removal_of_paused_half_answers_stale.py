#!/usr/bin/env python3
"""A store and two coordinators are paused, and removed with --unsafe. Once they resume alone, they report a stale watermark.

journal/cold-start-guard.md shows why no node that keeps answering with a majority can prevent that.
"""
import runpy
import sys
from pathlib import Path

sys.argv.append("--unsafe")
runpy.run_path(str(Path(__file__).with_name("half_of_the_stores_confirm_old_leader.py")))
