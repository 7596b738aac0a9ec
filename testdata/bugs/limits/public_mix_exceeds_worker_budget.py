"""A worker with --worker-memory-mb 128 exceeds it on 600 transactions a ledger of the public mix (L5).

--no-trigger replays the payments mix. ENGINE selects another engine than meta.
"""
from harness import *

BUDGET_MIB, ENGINE = 128, os.environ.get("ENGINE", "meta" if HAS_TRIGGER else "replay")


def check_memory() -> bool:
    scenario_path, chain = WORK_DIRECTORY / "scenario.json", WORK_DIRECTORY / "chain"
    keys = {"seed": 3, "ledgers": 191, "accounts": 20000, "mix": "public" if HAS_TRIGGER else "payments", "load": [[0, 600]]}
    scenario_path.write_text(json.dumps({"chain": keys}))
    run_checked("sim", "generate", "--scenario", scenario_path, "--output", chain)
    flags = get_source_flags(chain)
    if ENGINE == "meta":
        source = Node("source", *flags)
        source.require_synced(90)
        run_checked("export", "--node", source.url, "--format", "data-lake", "--output", WORK_DIRECTORY / "lake")
        source.kill()
        flags += ["--meta-source", WORK_DIRECTORY / "lake"]
    cluster, samples_mib = Cluster("node", *flags, "--engine", ENGINE, worker_count=1), []
    cluster.extra_flags["worker-0"] += ["--worker-memory-mb", BUDGET_MIB]
    status_path = Path(f"/proc/{cluster.start().processes['worker-0'].pid}/status")

    def sample_memory(status: dict) -> bool:
        samples_mib.append(int(re.search(r"RssAnon:\s+(\d+)", status_path.read_text())[1]) >> 10)
        return status["state"] == "synced"

    status = cluster.wait_for_status(sample_memory, 90)
    require(status, f"the node is not synced: {describe_status(cluster.get_status())}")
    excess_count = sum(sample > BUDGET_MIB for sample in samples_mib)
    log(f"{ENGINE}: peak {max(samples_mib)} MiB; {excess_count} of {len(samples_mib)} samples exceed the budget; content digest {status['content_digest'][:8]}")
    return excess_count > 0


run_script(check_memory)
