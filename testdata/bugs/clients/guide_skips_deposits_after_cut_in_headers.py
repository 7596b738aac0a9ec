#!/usr/bin/env python3
"""The deposit guide's loop skips deposits for good, with exit code 0, if a connection ends inside the headers of a reply.

Promise: docs/guides/deposits.md credits each deposit exactly once, and with `set -euo pipefail` ends at a failed request.
Trigger: a proxy ends one connection after the status line of the statement's reply. With --watermark it does so for /v1/watermark.
curl then exits 0 without output, and jq accepts empty input, so the loop takes the reply for an empty last page.
Expected: that round fails, and a later one credits every deposit. Actual: it writes last-ledger, and the deposits are never credited.
With --no-trigger the connection ends inside the body.
"""
from clients_common import *

CUT_PATH = b"/v1/watermark" if "--watermark" in sys.argv else b"/statement"


def start_cutting_proxy(target_port: int) -> str:
    """Forwards one request a connection, and truncates the first reply for CUT_PATH. Returns its URL."""
    port = allocate_port()
    listener = socket.create_server(("127.0.0.1", port))

    def serve_connections() -> None:
        has_cut = False
        while True:
            with listener.accept()[0] as client, socket.create_connection(("127.0.0.1", target_port)) as upstream:
                request = client.recv(65536)
                upstream.sendall(request.replace(b"\r\n", b"\r\nConnection: close\r\n", 1))
                reply = upstream.makefile("rb").read()
                if CUT_PATH in request and not has_cut:
                    has_cut, reply = True, reply[:reply.index(b"\r\n") + 2] if HAS_TRIGGER else reply[:reply.index(b"\r\n\r\n") + 20]
                client.sendall(reply)

    threading.Thread(target=serve_connections, daemon=True).start()
    return get_local_url(port)


def find_violations() -> list[str]:
    node = start_generated_node()
    account = next(record["to"] for record in reversed(list_horizon_payments(node.url))
                   if record["type"] == "payment" and record["asset_type"] == "native" and record["to"] != record["from"])
    expected = require(run_deposit_guide(node.url, account, 1), "the account has deposits")
    sections = re.split(r"(?m)^## ", (REPOSITORY / "docs/guides/deposits.md").read_text())
    blocks = [block for section in sections if section.startswith(("1.", "3.", "4.")) for block in re.findall(r"```sh\n(.*?)```", section, re.S)]
    program = f"set -euo pipefail\nNODE={start_cutting_proxy(node.port)}\nACCOUNT={account}\n" + "".join(blocks)
    directory = create_directory()
    for name, content in {"last-ledger": "1", "application.token": "unused", "deposits.jsonl": ""}.items():
        (directory / name).write_text(content)
    for _ in range(3):
        result = subprocess.run(["bash", "-c", program], cwd=directory, capture_output=True, text=True, timeout=120)
        log(f"exit code {result.returncode}, last-ledger {(directory / 'last-ledger').read_text()!r}, errors {result.stderr!r}")
    actual = [json.loads(line) for line in (directory / "deposits.jsonl").read_text().splitlines()]
    return [f"expected {len(expected)} credits, actual {len(actual)}"] if actual != expected else []


run_script(find_violations)
