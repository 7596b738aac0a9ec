#!/usr/bin/env python3
"""C2, C4, B14: a restore of an intact backup stalls at the backup's last ledger, without an error, if a --mirror is unavailable.

The endpoint retains 70 ledgers, which include the backup's last one, but not the start of its segment. The backup and the
endpoint together have every ledger. The mirror answers 503; with `404` it has no files, and with `hang` it never answers.
--no-trigger omits --mirror. OBSERVE_SECONDS (40) limits the wait.
"""
from harness import *


def reply_as_failed_mirror(request: Handler) -> bool:
    if "hang" in sys.argv:
        time.sleep(999)
    return request.send_reply(404 if "404" in sys.argv else 503)


def check_restore() -> bool:
    network = start_network(generate_chain(ledger_count=703, accounts=50, load=[[0, 0.5]]), "1s", "--retention", 70)
    source = Node("source", "--mirror", network.url + "/archive", "--network", network.url)
    require(source.wait_for_status(lambda status: status["watermark"] > 704), "the source does not follow")
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", WORK_DIRECTORY / "backup"))
    source.stop()
    backup_end = int(flags[flags.index("--content-digest") + 1].partition(":")[0])
    mirror_flags = ["--mirror", start_proxy(network.url + "/archive", reply_as_failed_mirror)] if HAS_TRIGGER else []
    clone = Node("clone", *flags, *mirror_flags, "--network", network.url)
    deadline, has_advanced = time.monotonic() + int(os.environ.get("OBSERVE_SECONDS", 40)), None
    while not has_advanced and time.monotonic() < deadline:
        has_advanced = clone.wait_for_status(lambda status: status["watermark"] > backup_end + 5, 20)
        require(clone.process.poll() is None, clone.read_log())
        log(describe_status(clone.get_status()))
    return not has_advanced


run_script(check_restore)
