#!/usr/bin/env python3
"""The case of failed_anchor_request_halts_clone.py, but every request for the hash of the digest's ledger fails."""
from failed_anchor_request_halts_clone import check_clone, run_case

run_case(lambda: check_clone(max_failure_count=float("inf")))
