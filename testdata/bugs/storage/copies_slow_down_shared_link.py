"""Leases are copied although one link limits all workers, which slows the sync (B11, B14).

One correct mirror shares its bandwidth among its connections. It needs 45 s for the transactions files.
Expected: each is sent about once. With --no-trigger, there are 2 workers instead of 6, so none is idle.
"""
from harness import *

TRANSFER_SECONDS, BLOCK_BYTES = int(os.environ.get("TRANSFER_SECONDS", 45)), 2048


def check() -> bool:
    chain = generate_chain(ledger_count=511, accounts=300, load=[[0, 40], [1, 40]])
    file_bytes = sum(path.stat().st_size for path in (chain / "archive/transactions").rglob("*.gz"))
    lock, link_free_time, sent_bytes = threading.Lock(), 0.0, 0

    class MirrorHandler(Handler):
        def do_GET(self) -> None:
            nonlocal link_free_time, sent_bytes
            path = chain / "archive" / self.path.lstrip("/")
            if not path.is_file():
                self.send_reply(404)
                return
            content = path.read_bytes()
            if self.headers.get("Range") == "bytes=0-0":
                self.send_reply(206, content[:1], {"Content-Range": f"bytes 0-0/{len(content)}"})
                return
            if not self.path.startswith("/transactions/"):
                self.send_reply(200, content)
                return
            self.send_reply(200, headers={"Content-Length": len(content)})
            for offset in range(0, len(content), BLOCK_BYTES):
                block = content[offset:offset + BLOCK_BYTES]
                with lock:
                    link_free_time = send_time = max(link_free_time, time.monotonic()) + TRANSFER_SECONDS * len(block) / file_bytes
                    sent_bytes += len(block)
                time.sleep(max(0, send_time - time.monotonic()))
                self.wfile.write(block)

    start_time = time.monotonic()
    node = Node("node", "--mirror", start_server(MirrorHandler), "--trusted-hashes", chain / "trusted-hashes.json", "--workers", 6 if HAS_TRIGGER else 2,
                "--network-passphrase", json.loads((chain / "archive/.well-known/stellar-history.json").read_text())["networkPassphrase"])
    status = node.require_synced(5 * TRANSFER_SECONDS)
    log(f"synced after {time.monotonic() - start_time:.0f} s and {status['progress']['leases']} leases; {sent_bytes} bytes were sent for {file_bytes}")
    return sent_bytes > 1.7 * file_bytes


run_script(check)
