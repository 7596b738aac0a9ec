"""Rare 503s of a fast lake make a sync refetch checkpoints from a slow second lake (B14).

Both lakes are correct, with one ledger in an object. The fast one fails every 50th request, or none with --no-trigger.
"""
import itertools

from harness import *


def check() -> bool:
    chain, lake = generate_chain(ledger_count=2047), WORK_DIRECTORY / "lake"
    run_checked("sim", "lake", "--data", chain, "--ledgers-per-batch", 1, "--output", lake)
    fast_counter, slow_counter = itertools.count(), itertools.count()

    def start_lake(is_slow: bool) -> str:
        class LakeHandler(Handler):
            def do_GET(self) -> None:
                path, request_index = lake / urlsplit(self.path).path.lstrip("/"), next(slow_counter if is_slow else fast_counter)
                time.sleep(0.5 if is_slow else 0.02)
                if HAS_TRIGGER and not is_slow and request_index % 50 == 49:
                    self.send_reply(503)
                elif path.is_file():
                    self.send_reply(200, path.read_bytes())
                else:
                    self.send_reply(404)

        return start_server(LakeHandler)

    start_time = time.monotonic()
    Node("node", *get_source_flags(chain), "--engine", "meta", "--meta-source", start_lake(False), "--meta-source", start_lake(True) + "#max_concurrency=4").require_synced(70)
    elapsed_seconds = time.monotonic() - start_time
    log(f"synced after {elapsed_seconds:.1f} s; requests: {next(fast_counter)} to the fast lake, {next(slow_counter)} to the slow lake")
    return elapsed_seconds > 12


run_script(check)
