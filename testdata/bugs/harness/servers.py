"""Mock servers on loopback: mirrors, RPC endpoints, proxies and S3."""
import functools
import hashlib
import http.server
import json
import re
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any, Callable
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

from .archive import Chain
from .client import OPENER, call_rpc, get_local_url, send_request
from .processes import spawn_process, start_process
from .script import HAS_TRIGGER, WORK_DIRECTORY, allocate_port, create_directory, require_within


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def send_reply(self, status_code: int, body: bytes = b"", headers: Any = ()) -> bool:
        self.send_response(status_code)
        for name, value in {"Content-Length": len(body), **dict(headers)}.items():
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)
        return True

    def log_message(self, *_: object) -> None:
        pass


class QuietServer(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def handle_error(self, request: Any, client_address: Any) -> None:
        if not isinstance(sys.exc_info()[1], (OSError, json.JSONDecodeError)):  # The client or the upstream server has ended.
            super().handle_error(request, client_address)


def listen_on_loopback(handler_class: Any) -> QuietServer:
    server = QuietServer(("127.0.0.1", allocate_port()), handler_class)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def start_server(handler_class: Any) -> str:
    """Returns the URL."""
    return get_local_url(listen_on_loopback(handler_class).server_port)


def start_mock_server(handle_request: Callable[[Handler], Any]) -> int:
    """Serves every method with handle_request, and returns the port."""

    class MockHandler(Handler):
        do_GET = do_HEAD = do_POST = do_PUT = handle_request

    return listen_on_loopback(MockHandler).server_port


def start_proxy(upstream_url: str, hook: Callable[[Handler], Any]) -> str:
    """Returns the URL of an HTTP proxy. hook(request) may block, and returns True if it has sent the reply."""

    def forward_request(handler: Handler) -> None:
        body = handler.rfile.read(int(handler.headers.get("Content-Length", 0)))
        if hook(handler):
            return
        request = urllib.request.Request(upstream_url + handler.path, body if handler.command == "POST" else None,
                                         {"Content-Type": "application/json"}, method=handler.command)
        try:
            reply = OPENER.open(request, timeout=30)
        except urllib.error.HTTPError as error:
            reply = error
        except OSError:
            handler.send_reply(502)
            return
        with reply:
            handler.send_reply(reply.status, reply.read(), {"Content-Type": reply.headers.get("Content-Type", "application/octet-stream")})

    class ProxyHandler(Handler):
        do_GET = do_POST = forward_request

    return start_server(ProxyHandler)


def start_nginx(executable: str, upstream_port: int, has_cache: bool = False) -> int:
    """Starts a reverse proxy and returns its port. Without the trigger it sends HTTP/1.1 upstream."""
    directory, port = create_directory(), allocate_port()
    temporary_paths = "".join(f"{kind}_temp_path {directory}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    directives = ("" if HAS_TRIGGER else "proxy_http_version 1.1;") + ("proxy_cache archive;" if has_cache else "")
    (directory / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {directory}/pid; events {{}} http {{ access_log off; {temporary_paths}"
        f"proxy_cache_path {directory}/cache keys_zone=archive:1m;"
        f"server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://127.0.0.1:{upstream_port}; {directives} }} }} }}")
    spawn_process([executable, "-e", "stderr", "-c", directory / "nginx.conf"])
    require_within(lambda: send_request(get_local_url(port, "/healthz"))[0] == 200, "nginx listens", 90)
    return port


def start_network(chain: Path, close_interval: str = "50ms", *flags: object, name: str = "network") -> subprocess.Popen:
    """Starts sim network, which also serves the archive under /archive. Returns its process with the attribute url."""
    port = allocate_port()
    process = start_process(name, "sim", "network", "--data", chain, "--listen", f"127.0.0.1:{port}", "--close-interval", close_interval,
                            "--publish", WORK_DIRECTORY / f"{name}-published", *flags)
    process.url = get_local_url(port)
    require_within(lambda: send_request(process.url + "/archive/.well-known/stellar-history.json")[0] == 200, "sim network answers", 30)
    return process


def serve_network(chain: Path, close_interval: str = "500ms", retention: int = 1024) -> str:
    """Is start_network for a script that needs only the URL."""
    return start_network(chain, close_interval, "--retention", retention, name=create_directory("network-").name).url


def start_rpc_proxy(handle_call: Callable[[Handler, dict[str, Any]], Any]) -> str:
    """handle_call(request, call) returns the JSON-RPC reply, or True if it has sent an HTTP reply itself."""

    class RPCHandler(Handler):
        def do_GET(self) -> None:
            self.send_reply(405)

        def do_POST(self) -> None:
            result = handle_call(self, json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            if result is not True:
                self.send_reply(200, json.dumps(result).encode(), {"Content-Type": "application/json"})

    return start_server(RPCHandler)


def forward_call(upstream_url: str, call: dict[str, Any]) -> dict[str, Any]:
    return json.loads(send_request(upstream_url, call)[1])


def forward_with_lag(upstream_url: str, call: dict[str, Any], lag_ledgers: int) -> dict[str, Any]:
    """Answers call as a Stellar RPC server does that has not yet ingested the newest lag_ledgers ledgers of upstream_url."""
    health = call_rpc(upstream_url, "getHealth")["result"]
    oldest, latest = health["oldestLedger"], health["latestLedger"] - lag_ledgers
    reply = {"jsonrpc": "2.0", "id": call["id"]}
    if call["method"] == "getHealth":
        return {**reply, "result": {**health, "latestLedger": latest}}
    if call["method"] == "getLatestLedger":
        ledger = call_rpc(upstream_url, "getLedgers", {"startLedger": latest, "pagination": {"limit": 1}})["result"]["ledgers"][0]
        return {**reply, "result": {"id": ledger["hash"], "sequence": latest, "protocolVersion": 19}}
    if call["method"] != "getLedgers":
        return forward_call(upstream_url, call)
    start = call["params"]["startLedger"]
    if not oldest <= start <= latest:
        message = (f"start ledger ({start}) must be between the oldest ledger: {oldest} and the latest ledger: {latest} "
                   "for this rpc instance")
        return {**reply, "error": {"code": -32600, "message": message}}
    reply = forward_call(upstream_url, call)
    if result := reply.get("result"):
        result["ledgers"] = [ledger for ledger in result["ledgers"] if ledger["sequence"] <= latest]
        result.update(latestLedger=latest, cursor=str(result["ledgers"][-1]["sequence"]))
    return reply


class MirrorHandler(Handler):
    def send_status(self, status_code: int, headers: Any = ()) -> None:
        self.send_reply(status_code, b"", headers)

    def send_file(self, body: bytes | None, bytes_per_second: int | None = None) -> None:
        """Answers like a static file server, with ranges. A body of None gives 404."""
        if body is None:
            return self.send_status(404)
        file_bytes, match = len(body), re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        if match and int(match[1]) >= file_bytes:
            return self.send_status(416, [("Content-Range", f"bytes */{file_bytes}")])
        self.send_response(206 if match else 200)
        if match:
            body = body[int(match[1]):int(match[2]) + 1]
            self.send_header("Content-Range", f"bytes {match[1]}-{int(match[1]) + len(body) - 1}/{file_bytes}")
        self.send_header("Accept-Ranges", "bytes")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.write_body(body, bytes_per_second)

    def write_body(self, body: bytes, bytes_per_second: int | None = None) -> None:
        step_bytes = max(1, bytes_per_second // 10) if bytes_per_second else max(1, len(body))
        for offset in range(0, len(body), step_bytes):
            self.wfile.write(body[offset:offset + step_bytes])
            if bytes_per_second:
                time.sleep(min(step_bytes, len(body) - offset) / bytes_per_second)


class Mirror:
    """An HTTP mirror. serve(handler, path) answers each request."""

    def __init__(self, serve: Callable[[MirrorHandler, str], Any]) -> None:
        self.serve = serve
        self.requests: list[tuple[float, str]] = []
        mirror = self

        class RecordingHandler(MirrorHandler):
            def do_GET(self) -> None:
                path = urlsplit(self.path).path.lstrip("/")
                mirror.requests.append((time.monotonic(), path))
                mirror.serve(self, path)

        self.server = listen_on_loopback(RecordingHandler)
        self.url = get_local_url(self.server.server_port)
        # This address also leads to the local machine, but is not exempt from HTTP_PROXY.
        self.proxied_url = f"http://0.0.0.0:{self.server.server_port}"


def start_good_mirror(chain: Chain, delay_seconds: float = 0.0) -> Mirror:
    def serve_file(handler: MirrorHandler, path: str) -> None:
        time.sleep(delay_seconds)
        handler.send_file(chain.read_file(path))

    return Mirror(serve_file)


class KeyedMirror:
    """Serves directory over HTTP. A request whose query differs from expected_query gets 403."""

    def __init__(self, directory: Path, expected_query: str) -> None:
        self.expected_query = expected_query
        self.refusal_count = 0
        mirror = self

        class KeyedHandler(http.server.SimpleHTTPRequestHandler):
            def do_GET(self) -> None:
                if self.path.partition("?")[2] == mirror.expected_query:
                    super().do_GET()
                else:
                    mirror.refusal_count += 1
                    self.send_error(403)

            def log_message(self, *_: object) -> None:
                pass

        self.url = start_server(functools.partial(KeyedHandler, directory=str(directory)))


class S3Server:
    """An in-memory S3 bucket for objects below 16 MiB. hook(request) may block, and returns True if it has sent the reply."""

    def __init__(self, has_conditional_writes: bool = True) -> None:
        self.objects: dict[str, bytes] = {}
        self.hook: Callable[[Handler], Any] = lambda request: False
        lock, server = threading.Lock(), self

        def compute_etag(content: bytes) -> str:
            return f'"{hashlib.md5(content).hexdigest()}"'

        class S3Handler(Handler):
            def send_s3_error(self, status_code: int, error_code: str) -> bool:
                body = f"<Error><Code>{error_code}</Code><Message>{error_code}</Message></Error>"
                return self.send_reply(status_code, body.encode(), {"Content-Type": "application/xml"})

            def send_object(self, content: bytes) -> bool:
                match = re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", ""))
                if not match:
                    return self.send_reply(200, content, {"ETag": compute_etag(content)})
                first, last = int(match[1]), min(int(match[2] or len(content)), len(content) - 1)
                if first > last:
                    return self.send_s3_error(416, "InvalidRange")
                headers = {"ETag": compute_etag(content), "Content-Range": f"bytes {first}-{last}/{len(content)}"}
                return self.send_reply(206, content[first:last + 1], headers)

            def has_failed_precondition(self, content: bytes | None) -> bool:
                if self.headers.get("If-None-Match") and content is not None:
                    return True
                return self.headers.get("If-Match") not in (None, compute_etag(content or b""))

            def handle_request(self) -> Any:
                url = urlsplit(self.path)
                self.key = unquote(url.path).lstrip("/").partition("/")[2]
                self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if len(self.body) < int(self.headers.get("Content-Length", 0)) or server.hook(self):
                    return None
                with lock:
                    content = server.objects.get(self.key)
                    if self.command == "PUT":
                        if has_conditional_writes and self.has_failed_precondition(content):
                            return self.send_s3_error(412, "PreconditionFailed")
                        server.objects[self.key] = self.body
                        return self.send_reply(200, b"", {"ETag": compute_etag(self.body)})
                    if self.command == "DELETE":
                        server.objects.pop(self.key, None)
                        return self.send_reply(204)
                    listed = [] if self.key else sorted((key, len(value)) for key, value in server.objects.items())
                if not self.key:
                    prefix = dict(parse_qsl(url.query)).get("prefix", "")
                    rows = "".join(f"<Contents><Key>{escape(key)}</Key><Size>{size}</Size></Contents>"
                                   for key, size in listed if key.startswith(prefix))
                    return self.send_reply(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{rows}</ListBucketResult>".encode())
                return self.send_s3_error(404, "NoSuchKey") if content is None else self.send_object(content)

            do_GET = do_HEAD = do_PUT = do_DELETE = handle_request

        self.endpoint = start_server(S3Handler)

    def get_url(self, prefix: str) -> str:
        return f"s3://example-bucket/{prefix}?endpoint={self.endpoint}&region=us-east-2"
