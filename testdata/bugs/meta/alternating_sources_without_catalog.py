#!/usr/bin/env python3
"""The case of alternating_sources_block_repair.py, but the catalog, which has the segment's fingerprints, is lost too."""
from alternating_sources_block_repair import check_repair, run_case

run_case(lambda: check_repair(is_catalog_lost=True))
