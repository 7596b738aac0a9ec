#!/usr/bin/env python3
"""Behind a proxy that uses HTTP/1.0 upstream, as nginx does by default, `ledgersync statement` exits 0 with a short file (promises Q12, Q13 and Q3).

The store is restarted (SIGTERM) while a statement is downloaded through a reverse proxy. Over HTTP/1.0 the end of the connection is
the end of the body, so the proxy completes its own reply, and the command does not check that the closing balances arrived.
The proxy is built in. With the variable NGINX=PATH it is that nginx, with only a proxy_pass line.
--no-trigger makes the proxy use HTTP/1.1 upstream; the store is restarted all the same.
The bug shows if the command exits 0 and its file differs from the statement that was read directly.
"""
import re

from harness import *

RESTART_AT_BYTES = 256 << 10


def start_nginx(directory, upstream_port):
    port, version = allocate_port(), "" if HAS_TRIGGER else "proxy_http_version 1.1;"
    temporary_paths = " ".join(f"{name}_temp_path {directory}/{name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(f"""daemon off; master_process off; pid {directory}/nginx.pid; events {{}}
        http {{ access_log off; {temporary_paths} server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://127.0.0.1:{upstream_port}; {version} }} }} }}""")
    spawn_process([os.environ["NGINX"], "-e", "stderr", "-c", directory / "nginx.conf"], directory / "nginx.log")
    require_within(lambda: send_request(get_local_url(port, "/healthz"))[0] == 200, "listening (nginx)", 10)
    return port


def start_proxy(upstream_port):
    def handle_request(handler):
        try:
            upstream = socket.create_connection(("127.0.0.1", upstream_port))
        except OSError:
            return handler.send_reply(502)
        with upstream:
            upstream.sendall(f"GET {handler.path} HTTP/{'1.0' if HAS_TRIGGER else '1.1'}\r\nHost: a\r\nConnection: close\r\n\r\n".encode())
            response = http.client.HTTPResponse(upstream)
            try:
                response.begin()
                handler.send_response(response.status)
                handler.send_header("Transfer-Encoding", "chunked")
                handler.end_headers()
                while data := response.read(1 << 16):
                    handler.wfile.write(b"%x\r\n%s\r\n" % (len(data), data))
                handler.wfile.write(b"0\r\n\r\n")
            except (OSError, http.client.HTTPException):
                handler.close_connection = True  # An incomplete upstream reply stays incomplete.

    return start_mock_server(handle_request)


def check_bug():
    cluster = QueryCluster(write_chain({**DENSE_CHAIN, "ledgers": 511, "accounts": 5000, "zipf": 1.3})).start()
    cluster.require_synced()
    accounts = re.findall(r'"to":"(G[A-Z2-7]{55})"', cluster.send_query("/v1/ledgers/500/transactions?limit=200")[1].decode())
    account, directory = max(accounts, key=accounts.count), create_directory()
    status, expected = cluster.send_query(f"/v1/accounts/{account}/statement?format=csv", timeout_seconds=60)
    if status != 200 or b"closing_balance" not in expected:
        raise RuntimeError(f"the direct statement has status {status}, expected 200 with closing balances")
    proxy_port = start_nginx(create_directory(), cluster.query_ports[0]) if os.environ.get("NGINX") else start_proxy(cluster.query_ports[0])
    command = spawn_process([BINARY, "statement", account, "--node", f"http://127.0.0.1:{proxy_port}", "--output", directory / "statement.csv"], cluster.directory / "statement.log")
    while command.poll() is None and sum(path.stat().st_size for path in directory.iterdir()) < RESTART_AT_BYTES:
        time.sleep(0.002)
    if command.poll() == 0:
        raise RuntimeError("the command finished before the restart")
    cluster.processes["store-0"].terminate()
    cluster.processes["store-0"].wait()
    cluster.start("store-0")
    exit_code = command.wait(90)
    actual = (directory / "statement.csv").read_bytes() if (directory / "statement.csv").exists() else b""
    line_counts = [text.count(b"\n") for text in (actual, expected)]
    log(f"exit code {exit_code}, output {cluster.read_log('statement')!r}; the file has {line_counts[0]} of {line_counts[1]} lines")
    log("it has closing balances:", b"closing_balance" in actual, "; its last bytes:", actual[-120:])
    return exit_code == 0 and actual != expected


run_script(check_bug)
