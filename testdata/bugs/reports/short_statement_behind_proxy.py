#!/usr/bin/env python3
"""Q12, Q13, Q3: a statement that breaks off behind a reverse proxy is written as a short file, with exit code 0.

The proxy sends HTTP/1.0 upstream, as nginx does with a plain `proxy_pass` (proxy_http_version 1.0). The store is killed
while it streams the CSV, and `sync` restarts it. With NGINX=PATH the script uses that nginx in place of its own proxy.
--no-trigger keeps the kill, but the proxy sends HTTP/1.1 upstream.
"""
import http.client
import http.server
import os
import signal
import subprocess
import threading
import time

from harness import *


def start_builtin_proxy(upstream_port):
    class UpstreamConnection(http.client.HTTPConnection):
        _http_vsn, _http_vsn_str = (10, "HTTP/1.0") if HAS_TRIGGER else (11, "HTTP/1.1")

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            self.close_connection = True
            try:
                upstream = UpstreamConnection("127.0.0.1", upstream_port)
                upstream.request("GET", self.path, headers={"Host": "node"})
                response = upstream.getresponse()
            except (OSError, http.client.HTTPException):
                return self.send_error(502)
            self.send_response(response.status)
            self.send_header("Transfer-Encoding", "chunked")
            self.end_headers()
            try:
                while block := response.read1(1 << 16):
                    self.wfile.write(b"%x\r\n%s\r\n" % (len(block), block))
            except (OSError, http.client.HTTPException):
                return  # A detected upstream failure is passed on: the last chunk is not sent.
            self.wfile.write(b"0\r\n\r\n")

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", allocate_port()), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cleanup.callback(server.shutdown)
    return server.server_port


def find_violations():
    node = start_synced_node(*get_source_flags(write_chain(dict(seed=5, ledgers=8191, accounts=50, zipf=2, load=[[0, 20], [1, 20]]))))
    account, directory = find_busiest_account(node.port, range(8000, 8020)), create_directory()
    run_binary("statement", account, "--node", node.url, "--output", directory / "expected.csv", check=True).stdout
    expected = (directory / "expected.csv").read_bytes()
    proxy_port = start_nginx(os.environ["NGINX"], node.port) if os.environ.get("NGINX") else start_builtin_proxy(node.port)
    output_directory, [store_pid] = create_directory(), node.list_child_pids("store")
    output_path = output_directory / "statement.csv"
    client = spawn_process([BINARY, "statement", account, "--node", f"http://127.0.0.1:{proxy_port}", "--output", output_path], stderr=subprocess.PIPE)
    while not any(entry.stat().st_size for entry in os.scandir(output_directory)):
        require(client.poll() is None, "statement exited before it wrote a byte")
        time.sleep(0.001)
    os.kill(store_pid, signal.SIGKILL)
    require(not output_path.exists(), "the statement was complete before the store was killed")
    exit_code = client.wait(90)
    actual = output_path.read_bytes() if output_path.exists() else None
    print(f"exit code {exit_code}; file of {actual and len(actual)} bytes, expected {len(expected)}; standard error {client.stderr.read()}")
    if actual not in (None, expected):
        return [f"statement exited with {exit_code} and wrote {len(actual.splitlines())} of {len(expected.splitlines())} lines"]
    return []


run_script(find_violations)
