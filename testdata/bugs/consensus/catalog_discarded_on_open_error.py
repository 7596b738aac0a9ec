#!/usr/bin/env python3
"""One transient error in opening an intact file makes the coordinator discard its state.

One coordinator, one store. A mirror has a corrupt file, so the audit report has a rejected file. For each of its files in turn, the
coordinator restarts, and strace fails its first open of that file with EMFILE (or the name in $ERRNO).
Expected: the start fails or is retried, and the counters stay. With --no-trigger: the same restarts without an error.
"""
from harness import *


def get_counters(node):
    report = get_json(node.url + "/v1/audit")
    return report.get("counters_since"), sum(len(mirror.get("rejected_files") or []) for mirror in report.get("mirrors", []))


def check():
    chain = generate_chain(ledger_count=1023)
    bad_mirror = shutil.copytree(chain / "archive", WORK_DIRECTORY / "bad-mirror")
    for path in bad_mirror.glob("transactions/*/*/*/*.gz"):
        path.write_bytes(gzip.compress(b"corrupt"))
    node = Cluster("node", "--mirror", bad_mirror, *get_source_flags(chain)).start()
    node.require_synced()
    time.sleep(7)  # The counters are saved every 5 s.
    expected = get_counters(node)
    require(expected[1] > 0, "the audit report has no rejected file")
    injection = ["-e", f"inject=openat:error={os.environ.get('ERRNO', 'EMFILE')}:when=1"] if HAS_TRIGGER else []
    paths = [path for path in (node.directory / "coordinator-0").rglob("*") if path.is_file()]
    for path in require(paths, "the coordinator has files"):
        node.stop("coordinator-0")
        tracer = start_process("traced", "-f", "-qq", "-o", os.devnull, "-P", path, "-e", "trace=openat", *injection, BINARY,
                               *node.get_arguments("coordinator-0"), binary="strace")
        wait_until(lambda: tracer.poll() is not None or node.get_status(), 10)
        kill_process(tracer)
        node.start("coordinator-0").require_synced()
        actual = get_counters(node)
        log(f"{path.name}: (counters_since, rejected files): expected {expected}, actual {actual}")
        if actual[0] != expected[0] or actual[1] < expected[1]:
            return True
    return False


run_script(check)
