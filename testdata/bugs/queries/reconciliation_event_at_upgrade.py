"""M2: a reconciliation event in the ledger that upgrades to protocol 24 halts the sync. --no-trigger upgrades one ledger later."""
from harness import *

run_script(lambda: start_fixture_node("event-at-upgrade" if HAS_TRIGGER else "event-before-upgrade")[1]["state"] != "synced")
