"""S6: a clone or restore ignores Retry-After of its source, although "a source also counts as a mirror".

Every request for a segment gets 429 with Retry-After: 120. Expected: none from 5 s to 25 s after the first refusal.
--s3 uses a backup in place of a node. --no-trigger uses the same node as --mirror, and refuses its transactions files.
"""
from harness import *

DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", 25))


def check_retry_after():
    chain, request_times = generate_chain(ledger_count=1023), []
    source = Node("source", "--engine", "none", *get_source_flags(chain))
    source.require_synced()

    def refuse_request(request):
        if not re.search("segment" if HAS_TRIGGER else "transactions-", request.path.partition("?")[0]):
            return False
        request_times.append(time.monotonic())
        return request.send_reply(429, b"<Error><Code>SlowDown</Code></Error>", {"Retry-After": 120})

    if "--s3" in sys.argv and HAS_TRIGGER:
        s3 = S3Server()
        flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", s3.get_url("backup")))
        source.kill()
        s3.hook = refuse_request
    else:
        url = start_proxy(source.url, refuse_request)
        flags = ["--engine", "none", "--trusted-hashes", chain / "trusted-hashes.json", *(["--clone-from", url] if HAS_TRIGGER else ["--mirror", url + "/archive"])]
    clone = Node("clone", *flags)
    require(wait_until(lambda: request_times, 30), "no request was refused: " + describe_status(clone.get_status()))
    time.sleep(DURATION_SECONDS)
    offsets = [request_time - request_times[0] for request_time in request_times]
    log("refused requests in each 5 s:", [sum(start <= offset < start + 5 for offset in offsets) for start in range(0, DURATION_SECONDS, 5)])
    log(describe_status(clone.get_status()))
    return offsets[-1] > 5


run_script(check_retry_after)
