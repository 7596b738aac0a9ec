#!/usr/bin/env python3
"""Of two mirrors whose URLs differ only in the query or the user information, one is never asked, and /metrics answers 500 (promises S1, B9 and E9).

One gateway serves two archives, selected by ?bucket=a and ?bucket=b. Archive a lacks one transactions file, and b is complete.
--no-trigger selects them by path, as /a and /b.
The bug shows if the node does not sync, or if /metrics of the query port or of the coordinator fails.
"""
import collections

from harness import *

MISSING_NAME = "transactions-0000013f.xdr.gz"


def check_bug():
    chain_directory, request_counts = write_chain(SMALL_CHAIN), collections.Counter()

    def handle_request(handler):
        path, _, query = handler.path.lstrip("/").partition("?")
        archive_name, path = (query.removeprefix("bucket=")[0], path) if HAS_TRIGGER else path.split("/", 1)
        request_counts[archive_name] += 1
        file = chain_directory / "archive" / path
        handler.send_reply(200, file.read_bytes()) if file.is_file() and (archive_name, file.name) != ("a", MISSING_NAME) else handler.send_reply(404)

    prefix = f"http://127.0.0.1:{start_mock_server(handle_request)}/" + ("?bucket=" if HAS_TRIGGER else "")
    cluster = QueryCluster(chain_directory, coordinator_flags=["--mirror", prefix + "a", "--mirror", prefix + "b"]).start()
    coordinator = cluster.processes["coordinator-0"]
    require_within(lambda: coordinator.poll() == 2 or cluster.get_status().get("state") in ("synced", "halted"), "synced or halted")
    if coordinator.poll() == 2:
        log("the configuration is refused:", cluster.read_log("coordinator-0"))
        return False
    status = cluster.get_status()
    log("state", status["state"], "at", status["watermark"], "; requests", dict(request_counts), "; mirrors in status", [mirror["url"] for mirror in status["mirrors"]])
    log("halt:", status.get("halt", {}).get("message"))
    replies = [cluster.send_query("/metrics"), send_request(cluster.get_url("coordinator-0", "admin") + "/metrics")]
    log("/metrics of the query port and of the coordinator:", [(code, body[-90:] if code != 200 else b"") for code, body in replies])
    return status["state"] != "synced" or any(code != 200 for code, _ in replies)


run_script(check_bug)
