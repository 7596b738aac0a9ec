#!/usr/bin/env python3
"""The key of a --network URL reaches status, the audit report and the logs if the endpoint's error quotes it (promise A4).

The node follows a gateway at /v2/PATH_KEY?apikey=QUERY_KEY. The gateway then answers with a JSON-RPC error whose message quotes the
request target, as for an exhausted quota. --no-trigger gives the same error without the quotation.
The bug shows if either key is in /v1/status, /v1/audit or a log.
"""
from harness import *

PATH_KEY, QUERY_KEY = "PathKey0123456789abcdef", "QueryKey0123456789"


def check_bug():
    chain_directory, directory, network_port = write_chain(SMALL_CHAIN), create_directory(), allocate_port()
    spawn_process([BINARY, "sim", "network", "--data", chain_directory, "--close-interval", "1s", "--listen", f"127.0.0.1:{network_port}"], directory / "network.log")
    require_within(lambda: send_request(get_local_url(network_port, "/"))[0], "listening (network)")
    is_failing = threading.Event()

    def handle_request(handler):
        body = handler.rfile.read(int(handler.headers["Content-Length"]))
        if not is_failing.is_set():
            return handler.send_reply(*send_request(get_local_url(network_port, "/"), body, {"Content-Type": "application/json"}))
        message = "monthly quota exceeded" + (f" for {handler.path}" if HAS_TRIGGER else "")
        handler.send_reply(403, json.dumps({"jsonrpc": "2.0", "id": 1, "error": {"code": -32005, "message": message}}).encode())

    url = f"http://127.0.0.1:{start_mock_server(handle_request)}/v2/{PATH_KEY}?apikey={QUERY_KEY}"
    cluster = QueryCluster(chain_directory, coordinator_flags=["--network", url]).start()
    cluster.require_synced()
    is_failing.set()
    require_within(lambda: any("quota" in error["message"] for error in cluster.get_status().get("errors", [])), "reporting the error")
    outputs = {path: cluster.send_query(path)[1].decode() for path in ("/v1/status", "/v1/audit")}
    outputs.update({f"log of {name}": cluster.read_log(name) for name in cluster.processes})
    leaks = {name: text for name, text in outputs.items() if PATH_KEY in text or QUERY_KEY in text}
    for name, text in leaks.items():
        index = text.index(PATH_KEY)
        log(f"{name}: ...{text[max(0, index - 110):index + 55]!r}")
    return bool(leaks)


run_script(check_bug)
