"""S7, S8: of two --network URLs that differ only in their key, chunks ask only the first for meta.

The first key is revoked (401). The node of protocol 26 halts as `unsupported` and names no endpoint.
With --no-trigger the keys are in the path, and the node syncs. fixture.tar.gz is that of the `answers` scripts.
"""
from typing import Any

from harness import *


def check_failover() -> tuple[bool, str]:
    directory = create_directory()
    subprocess.run(["tar", "-xzf", BUGS_DIRECTORY / "fixtures/chains/contracts.tar.gz", "-C", directory, "protocol-26"], check=True)
    chain = directory / "protocol-26"
    hashes = json.loads((chain / "manifest.json").read_text())["trusted_hashes"]
    endpoint = start_node("--mirror", chain / "archive", "--meta-source", chain / "lake", "--trusted-hash", hashes["1023"])
    assert endpoint.wait_while_running()

    def answer_call(request: Handler, call: dict[str, Any]) -> dict[str, Any] | bool:
        return request.send_reply(401) if "revoked" in request.path else forward_with_lag(endpoint.url + "/rpc", call, 23)

    prefix = start_rpc_proxy(answer_call) + ("/?key=" if HAS_TRIGGER else "/")
    node = start_node("--mirror", chain / "archive", "--transient-timeout", "5s", "--network", prefix + "revoked", "--network", prefix + "valid")
    return node.wait_while_running(timeout_seconds=30) is not None, describe_status(node.get_status())


run_case(check_failover)
