#!/usr/bin/env python3
"""After a change of leader, a node whose endpoint has no new ledger is healthy again, and answers 404 for closed ledgers without a time limit.

Promise: a 404 means that the resource does not exist, and a node that is behind answers 503 (docs/horizon.md, "Short pages, 404 and 503").
A restart may cost time, but never a right answer.
Trigger: the endpoint stops ingesting, and does not serve getHealth. After 30 s the node refuses, which is right. Then its coordinator
restarts. The new leader has never seen the tip advance, so it never doubts it.
With --healthy the endpoint's getHealth answers "healthy", as behind a cache. With --health-fails it has the HTTP status 503.
With --behind the endpoint returns to 3 ledgers below the node's watermark, so that the new leader has evidence that it is stale.
Expected: 503 and a warning, as before the restart. Actual: 404, /horizon/health 200, no warning and no error in status.
With --no-trigger the coordinator does not restart.
"""
from harness import *

OBSERVATION_SECONDS = 40


def find_violations() -> list[str]:
    network_url = serve_network(generate_chain(ledger_count=255), "1s")
    frozen_ledger = None

    def serve_call(request: Any, call: dict[str, Any]) -> Any:
        if call["method"] == "getHealth" and "--health-fails" in sys.argv:
            if frozen_ledger:
                request.send_reply(503, b"", {})
                return True
        elif call["method"] == "getHealth" and "--healthy" not in sys.argv:
            return {"jsonrpc": "2.0", "id": call["id"], "error": {"code": -32601, "message": "method not found"}}
        while frozen_ledger:
            tip = get_tip(network_url)
            reply = forward_with_lag(network_url, call, tip - frozen_ledger)
            if get_tip(network_url) == tip:  # Otherwise the reply may have a ledger above frozen_ledger.
                return reply
        return forward_call(network_url, call)

    cluster = Cluster("cluster", "--mirror", network_url + "/archive", "--network", start_rpc_proxy(serve_call), store_count=3).start()
    cluster.require_synced(120)
    advance_watermark(cluster, 6)
    tip = get_tip(network_url)
    frozen_ledger, closed_ledger = tip - 3 * ("--behind" in sys.argv), tip + 5

    def get_replies() -> dict[str, Any]:
        return {"ledger": cluster.query_store("store-0", f"/horizon/ledgers/{closed_ledger}")[0],
                "health": cluster.query_store("store-0", "/horizon/health")[0],
                "watermark": cluster.query_store("store-0", "/v1/watermark")[1]}

    log("the endpoint stays at ledger", frozen_ledger)
    require_within(lambda: "no new ledger" in str(get_replies()), "the node doubts the endpoint", 60)
    log("before:", get_replies())
    if HAS_TRIGGER:
        cluster.stop("coordinator-0")
        cluster.start("coordinator-0")
    time.sleep(OBSERVATION_SECONDS)
    replies = get_replies()
    log(f"{OBSERVATION_SECONDS} s later, with the network at ledger {get_tip(network_url)}:", replies, cluster.get_status().get("errors"))
    return [f"ledger {closed_ledger}: expected status 503, actual 404"] if replies["ledger"] == 404 else []


run_script(find_violations)
