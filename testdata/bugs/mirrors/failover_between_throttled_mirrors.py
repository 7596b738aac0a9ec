"""Two equal, correct mirrors that throttle each reply after its first MiB abandon each other's transfers (B14).

That is nginx's limit_rate_after. Expected: a file moves only to a mirror that sends all of it sooner.
With --no-trigger, the mirrors throttle from the first byte.
"""
from harness import *

BURST_BYTES, BYTES_PER_SECOND, BLOCK_BYTES = (1 << 20) + 65536 if HAS_TRIGGER else 0, 131072, 16384


def check() -> bool:
    chain = generate_chain(ledger_count=191, accounts=20000, load=[[0, 330], [1, 330]])
    large_path = get_checkpoint_path("transactions", 191)
    transfers: list[list[float]] = []

    class MirrorHandler(Handler):
        def do_GET(self) -> None:
            path = chain / "archive" / self.path.lstrip("/")
            if not path.is_file():
                self.send_reply(404)
                return
            content = path.read_bytes()
            match = re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", ""))
            first, last = (int(match[1]), min(int(match[2] or len(content)), len(content) - 1)) if match else (0, len(content) - 1)
            self.send_response(206 if match else 200)
            if match:
                self.send_header("Content-Range", f"bytes {first}-{last}/{len(content)}")
            for name, value in {"Content-Length": last - first + 1, "Accept-Ranges": "bytes", "ETag": '"1"'}.items():
                self.send_header(name, str(value))
            self.end_headers()
            body = content[first:last + 1]
            if not self.path.endswith(large_path):
                self.wfile.write(body)
                return
            transfers.append(transfer := [time.monotonic(), 0, 0])
            for offset in range(0, len(body), BLOCK_BYTES):
                self.wfile.write(body[offset:offset + BLOCK_BYTES])
                transfer[1:] = time.monotonic(), min(offset + BLOCK_BYTES, len(body))
                if offset >= BURST_BYTES:
                    time.sleep(BLOCK_BYTES / BYTES_PER_SECOND)

    node = Node("node", "--mirror", start_server(MirrorHandler), "--mirror", start_server(MirrorHandler), "--trusted-hashes", chain / "trusted-hashes.json", "--workers", 1,
                "--network-passphrase", json.loads((chain / "archive/.well-known/stellar-history.json").read_text())["networkPassphrase"])
    node.require_synced(150)
    file_bytes = (chain / "archive" / large_path).stat().st_size
    expected_seconds, actual_seconds = (file_bytes - BURST_BYTES) / BYTES_PER_SECOND, max(row[1] for row in transfers) - transfers[0][0]
    sent_bytes = sum(row[2] for row in transfers)
    log(f"the file of {file_bytes} bytes took {actual_seconds:.0f} s, {len(transfers)} requests and {sent_bytes} bytes; one transfer takes {expected_seconds:.0f} s")
    return actual_seconds > 1.5 * expected_seconds and sent_bytes > 3 * file_bytes


run_script(check)
