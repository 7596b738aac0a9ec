#!/usr/bin/env python3
"""After a killed run of `backup`, the documented repair (delete what `verify --backup` names, and rerun) does not restore a bucket object.

Run 1 copies the short segments of ledgers 1536..1599 from a following node, before the full segment with its object exists.
Run 2 copies the full segment and the object, and is killed. Run 3 completes. The object is then deleted, and run 4 must restore it.
With --no-trigger: run 2 is not killed.
"""
import http.server
import threading

from harness import *

FULL_RANGE = (1536, 1599)


def start_blocking_proxy(upstream_url, release):
    """Returns the URL of a proxy that delays the requests for segments above FULL_RANGE until the event release is set."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if self.path.startswith("/v1/clone/segments") and f"from={FULL_RANGE[1] + 1}" in self.path:
                release.wait()
            status_code, body = send_request(upstream_url + self.path) if self.command == "GET" else (403, b"{}")
            with contextlib.suppress(OSError):
                self.send_response(status_code or 502)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        do_POST = do_GET

        def log_message(self, *_):
            pass

    http.server.ThreadingHTTPServer.request_queue_size = 128
    server = http.server.ThreadingHTTPServer(("127.0.0.1", allocate_port()), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def check():
    chain = generate_chain(ledger_count=1535, accounts=1_400_000, zipf=0, failed_tx_fraction=0, load=[[0, 520], [0.66, 520], [0.67, 1], [1, 1]])
    network, backup_directory = start_network(chain, "250ms"), WORK_DIRECTORY / "backup"
    network.send_signal(signal.SIGSTOP)
    node = Cluster("node", *get_source_flags(chain), "--segment-ledgers", 64, worker_count=1).start()
    node.require_synced(90)
    node.stop("coordinator-0")
    network.send_signal(signal.SIGCONT)
    node.start("coordinator-0", flags=["--network", network.url, "--min-settings-revision", "1000"])
    require(wait_until(lambda: node.get_status().get("watermark", 0) >= FULL_RANGE[1], 60, 0.002), "the node does not follow the network")
    node.processes["worker-0"].send_signal(signal.SIGSTOP)  # It extends the time until the full segment is uploaded.
    require(FULL_RANGE not in list_segment_ranges(node.directory / "store-0"), "the full segment was uploaded before the pause")
    log("run 1:", run_command("backup", "--node", node.url, "--output", backup_directory)[0])
    node.processes["worker-0"].send_signal(signal.SIGCONT)
    require(wait_until(lambda: FULL_RANGE in list_segment_ranges(node.directory / "store-0"), 60), "the full segment is not uploaded")
    require(node.wait_for_status(lambda status: status["watermark"] > FULL_RANGE[1] + 2), "the watermark does not advance")

    release = threading.Event()
    second_run = start_process("second-run", "backup", "--node", start_blocking_proxy(node.url, release), "--output", backup_directory)
    require(wait_until(lambda: list(backup_directory.glob("segments/*/%010d-%010d.segment" % FULL_RANGE)), 12), "run 2 does not write the full segment")
    if HAS_TRIGGER:
        kill_process(second_run)
    release.set()
    log("run 2:", second_run.wait(60))
    run_checked("backup", "--node", node.url, "--output", backup_directory)
    run_checked("verify", "--backup", backup_directory)
    object_paths = [path for path in backup_directory.glob("objects/*") if int(path.name.split("-")[0]) == FULL_RANGE[1]]
    require(object_paths, f"the backup has no object of checkpoint {FULL_RANGE[1]}: {list(backup_directory.glob('objects/*'))}")
    for path in object_paths:
        path.unlink()
    log("run 4:", get_last_lines(run_checked("backup", "--node", node.url, "--output", backup_directory), 2))
    exit_code, output = run_command("verify", "--backup", backup_directory)
    log(f"verify --backup: exit code {exit_code}:", get_last_lines(output))
    return exit_code != 0


run_script(check)
