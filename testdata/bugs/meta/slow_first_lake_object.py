"""S1, B9, archives.md (only "under 1 KiB in about 10 s" is a stall): an honest lake delivers each object at a steady rate, in 40 s. The sync must finish.

With --no-trigger the object of the first batch is delivered at once, and the other one still takes 40 s.
"""
from harness import *

DOWNLOAD_SECONDS, LAST_LEDGER = 40, 1023


def check():
    chain = generate_skewed_chain(LAST_LEDGER, load=8)
    lake, downloads = write_lake(chain, 512), []

    class LakeHandler(Handler):
        def do_GET(self):
            path = lake / self.path.split("?")[0].lstrip("/")
            if not path.is_file():
                return self.send_reply(404)
            content = path.read_bytes()
            if path.name == ".config.json" or not HAS_TRIGGER and "--0-511" in path.name:
                return self.send_reply(200, content)
            self.send_response(200)
            self.send_header("Content-Length", len(content))
            self.end_headers()
            downloads.append(download := {"size_bytes": len(content), "sent_bytes": 0})
            piece_bytes = -(-len(content) // (DOWNLOAD_SECONDS * 20))
            for offset in range(0, len(content), piece_bytes):
                self.wfile.write(content[offset : offset + piece_bytes])
                download["sent_bytes"] = min(offset + piece_bytes, len(content))
                time.sleep(0.05)

    node = start_node("--mirror", chain / "archive", "--trusted-hashes", chain / "trusted-hashes.json", "--engine", "meta", "--meta-source", start_server(LakeHandler), worker_count=1)
    status = node.wait_while_running(timeout_seconds=int(os.environ.get("TIMEOUT_SECONDS", 150))) or node.get_status()
    log(describe_status(status), "; source:", status["mirrors"][-1])
    return status["state"] == "synced", (f"state {status['state']}, watermark {status['watermark']} of {LAST_LEDGER}; {len(downloads)} downloads at {downloads[0]['size_bytes'] // DOWNLOAD_SECONDS // 1024} KiB/s, "
                                         f"{sum(download['sent_bytes'] == download['size_bytes'] for download in downloads)} complete")


run_case(check)
