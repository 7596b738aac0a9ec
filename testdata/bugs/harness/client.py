"""HTTP and JSON-RPC requests, and the status of a node."""
import http.client
import json
import ssl
import urllib.error
import urllib.request
from typing import Any, Callable

from .script import ScriptTimeoutError, require, wait_until

Status = dict[str, Any]
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get_local_url(port: int, path: str = "") -> str:
    return f"http://127.0.0.1:{port}{path}"


def send_request(url: str | urllib.request.Request, body: Any = None, headers: dict[str, str] | None = None, timeout_seconds: float = 15,
                 tls_context: ssl.SSLContext | None = None, method: str | None = None) -> tuple[int, bytes]:
    """Returns the status code, which is 0 without a complete reply, and the body. A body that is not bytes is sent as JSON."""
    request, opener = url, OPENER
    if isinstance(url, str):
        content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        request = urllib.request.Request(url, content, {"Content-Type": "application/json", **(headers or {})}, method=method)
    if tls_context:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls_context))
    try:
        try:
            reply = opener.open(request, timeout=timeout_seconds)
        except urllib.error.HTTPError as error:
            reply = error
        with reply:
            return reply.status, reply.read()
    except (OSError, http.client.HTTPException):
        return 0, b""


def send_json_request(url: str, body: Any = None, timeout_seconds: float = 6) -> tuple[int, Any]:
    """Is send_request, but decodes a JSON object, and accepts state files with cleared merges."""
    status_code, content = send_request(url, body, {"Ledgersync-Accept-Cleared-Merges": "true"}, timeout_seconds)
    return status_code, json.loads(content) if content[:1] == b"{" else content


def get_json(url: str, **options: Any) -> dict[str, Any]:
    """Returns the decoded reply, or {} unless the status code is 200."""
    status_code, body = send_request(url, **options)
    return json.loads(body) if status_code == 200 else {}


def require_json(url: str) -> dict[str, Any]:
    status_code, body = send_request(url, timeout_seconds=30)
    require(status_code == 200, f"GET {url}: status {status_code}, expected 200: {body[:300]}")
    return json.loads(body)


def call_rpc(url: str, method: str, parameters: Any = None) -> Any:
    """Returns the whole JSON-RPC reply."""
    call = {"jsonrpc": "2.0", "id": 1, "method": method, **({} if parameters is None else {"params": parameters})}
    return send_json_request(url, call, 30)[1]


def get_rpc_result(node_url: str, method: str, parameters: Any) -> Any:
    reply = call_rpc(node_url + "/rpc", method, parameters)
    require(isinstance(reply, dict) and "result" in reply, f"{method} has no result: {str(reply)[:300]}")
    return reply["result"]


def get_tip(network_url: str) -> int:
    return call_rpc(network_url, "getHealth")["result"]["latestLedger"]


def list_leases(status: Status) -> list[dict[str, Any]]:
    return [{"worker": worker["name"], **lease} for worker in status["workers"] for lease in worker["leases"] or []]


def describe_status(status: Any) -> str:
    """Summarizes a status, or the reply that came in its place, for the log."""
    if not isinstance(status, dict) or "state" not in status:
        return str(status or "no status")
    return str({
        **{key: status.get(key) for key in ("state", "watermark", "target", "replicas", "unavailable_ranges")},
        "under_replicated": status["progress"].get("segments_under_replicated"),
        "stores": [f"{store['name']}: {store['segments']} segments" + " absent" * (not store["connected"])
                   + " draining" * bool(store.get("draining")) for store in status["stores"] or []],
        "leases": [f"{lease['worker']}: {lease['kind']} {lease['range']['first']}..{lease['range']['last']} at {lease['replayed']}"
                   for lease in list_leases(status)],
        "errors": [f"{error.get('party')}: {error['message'][:300]}" for error in status["errors"] or []][:5],
    })


def is_synced_with_replicas(status: Status) -> bool:
    return status["state"] == "synced" and not status["progress"].get("segments_under_replicated")


class Endpoint:
    """The query port of a node. A subclass with several ports takes the names of the stores to ask."""

    name: str
    url: str
    SYNC_TIMEOUT_SECONDS = 45

    def get_status(self) -> Status:
        """Returns {} if the node reports no status."""
        return get_json(self.url + "/v1/status")

    def wait_for_status(self, predicate: Callable[[Status], Any], timeout_seconds: float = 45, *names: str) -> Status | None:
        return wait_until(lambda: (status := self.get_status(*names)) and predicate(status) and status, timeout_seconds)

    def is_synced(self, status: Status) -> bool:
        return is_synced_with_replicas(status)

    def wait_until_synced(self, timeout_seconds: float | None = None, *names: str) -> Status | None:
        return self.wait_for_status(self.is_synced, timeout_seconds or self.SYNC_TIMEOUT_SECONDS, *names)

    def require_synced(self, timeout_seconds: float | None = None, *names: str) -> Status:
        status = self.wait_until_synced(timeout_seconds, *names)
        if not status:
            raise ScriptTimeoutError(f"{self.name} is not synced in time: {describe_status(self.get_status(*names))}")
        return status
