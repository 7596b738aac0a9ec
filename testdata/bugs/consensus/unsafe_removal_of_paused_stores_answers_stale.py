#!/usr/bin/env python3
"""Two of three stores are paused, and removed with --unsafe. Once they resume without a link to the others, they report a stale watermark.

journal/cold-start-guard.md shows why no node that keeps answering with a majority can prevent that.
"""
import runpy
import sys
from pathlib import Path

sys.argv.append("--remove")
runpy.run_path(str(Path(__file__).with_name("k4_replaced_majority_answers_stale.py")))
