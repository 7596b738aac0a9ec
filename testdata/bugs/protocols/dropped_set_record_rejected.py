"""An empty transactions record for a CAP-83 ledger halts --engine none. --no-trigger omits the record."""
from common import *

run_script(lambda: start_fixture_node("dropped-set-record" if HAS_TRIGGER else "dropped-set", "--engine", "none")[1]["state"] != "synced")
