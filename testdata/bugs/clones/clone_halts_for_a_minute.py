#!/usr/bin/env python3
"""C2, B9, S5: a following clone halts as `unsupported` for 60 s, although its --clone-from source has the ledgers.

The clone closes ledgers from meta, and restarts below the endpoint's oldest ledger. Its mirror lags, so its follower waits, and the tip
gets over a segment ahead meanwhile. With --no-trigger the mirror is current. With --outage the mirror is current,
but the endpoint is down until the tip is over a segment ahead.
"""
from harness import *

HAS_OUTAGE = "--outage" in sys.argv


def check_halt():
    chain, is_down = generate_chain(ledger_count=511), threading.Event()
    network = start_network(chain, "50ms", "--retention", 70)
    endpoint_url = start_proxy(network.url, lambda request: is_down.is_set() and request.send_reply(503))
    source = Node("source", "--mirror", network.url + "/archive", "--network", network.url)
    status = source.require_synced()
    flags = ["--clone-from", source.url, "--engine", "meta", "--network", endpoint_url, "--content-digest", f"{status['watermark']}:{status['content_digest']}",
             "--mirror", chain / "archive" if HAS_TRIGGER and not HAS_OUTAGE else network.url + "/archive"]
    clone = Node("clone", *flags)
    clone.require_synced()
    if HAS_OUTAGE:
        clone.stop()
        clone.start(*flags)  # The first follower of a new leader has no clone sources.
        clone.require_synced()
        time.sleep(1)
        is_down.set()
        time.sleep(18)
        is_down.clear()
    else:
        clone.stop()
        time.sleep(6)
        clone.start(*flags)
    tip = source.get_status()["watermark"]
    status = clone.wait_for_status(lambda status: status["watermark"] > tip, 30)
    log("clone:", describe_status(clone.get_status()), "| watermark of the source:", source.get_status()["watermark"])
    return not status


run_script(check_halt)
