#!/usr/bin/env python3
"""B9, S3: a restarted clone that cannot pass its watermark stays `syncing`, and sync --exit-when-synced does not exit.

The clone closes ledgers from meta, has no mirror, and is below the endpoint's oldest ledger. Its source serves its manifest, digests,
status and header files, and answers 503 to all other requests. publish_grace is 3 s, and transient_timeout is 12 s or TRANSIENT_TIMEOUT.
With --no-trigger it answers 404 instead. `outage` answers 502 to every request.
"""
from harness import *

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 90))
SERVED_PATHS = ("manifest", "digests", "/status", "/archive/ledger", "well-known")


def check_halt(is_throttled: bool = False):
    network, is_failing = start_network(generate_chain(ledger_count=703), "5s", "--retention", 100), threading.Event()
    source = Node("source", "--mirror", network.url + "/archive", "--network", network.url)
    source.require_synced()

    def inject_fault(request):
        if is_failing.is_set() and "outage" in sys.argv:
            return request.send_reply(502)
        if is_failing.is_set() and not any(path in request.path for path in SERVED_PATHS):
            return request.send_reply(429, b"", {"Retry-After": 600}) if is_throttled else request.send_reply(503 if HAS_TRIGGER else 404)

    ledger = get_json(source.url + "/v1/ledgers/550")
    flags = ["--clone-from", start_proxy(source.url, inject_fault), "--engine", "meta", "--trusted-hash", f"550:{ledger['hash']}",
             "--content-digest", f"550:{ledger['content_digest']}", "--transient-timeout", os.environ.get("TRANSIENT_TIMEOUT", "12s"), "--publish-grace", "3s", "--exit-when-synced"]
    clone = Node("clone", *flags)
    require(clone.process.wait(30) == 0, clone.read_log())
    is_failing.set()
    clone.start(*flags, "--network", network.url)
    halts = set()

    def has_exited():
        if halt := clone.get_status().get("halt"):
            halts.add((halt["cause"], halt["boundary"], halt["settled"]))
        return clone.process.poll() is not None

    wait_until(has_exited, TIMEOUT_SECONDS, 0.2)
    log(f"exit code {clone.process.poll()}, halts seen {halts}, {describe_status(clone.get_status())}")
    return clone.process.poll() != 3  # Exit code 1 would ask for a meta source instead of naming the clone source.


if __name__ == "__main__":
    run_script(check_halt)
