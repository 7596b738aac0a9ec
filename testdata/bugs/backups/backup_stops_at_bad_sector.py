"""One kept file whose reads fail with EIO stops every backup run (docs/backup.md#backup, C6).

The backup holds ledgers 1 to 1023 and the node 1 to 2047. strace fails the reads of one file of the backup.
--file=object|state|headers|segment|manifest selects it (default: state). --no-trigger selects headers, which is handled.
Expected: the file is replaced or ignored, and the manifest reaches ledger 2047.
"""
from harness import *

FILE_PATTERNS = {"object": "objects/**/*", "state": "history/**/*.json", "headers": "ledger/**/*.gz", "segment": "segments/**/*", "manifest": "backup.json"}
OBJECT_CHAIN = {"accounts": 2500000, "zipf": 1.1, "failed_tx_fraction": 0.01, "upgrades": [[0, 11]], "load": [[0, 330], [0.38, 330], [0.39, 1]]}


def check() -> bool:
    kind = next((argument[7:] for argument in sys.argv if argument.startswith("--file=")), "state" if HAS_TRIGGER else "headers")
    chain = generate_chain(**(OBJECT_CHAIN if kind == "object" else {}))
    backup_directory = WORK_DIRECTORY / "backup"
    flags = ["--mirror", chain / "archive", *(["--engine", "none"] if kind == "object" else [])]
    node = Node("node", *flags, "--trusted-hash", get_trusted_hash(chain, 1023))
    node.require_synced(90)
    arguments = ["backup", "--node", node.url, "--output", str(backup_directory), *(["--no-check"] if "--no-check" in sys.argv else [])]
    run_checked(*arguments)
    node.stop()
    node.start(*flags, "--trusted-hashes", chain / "trusted-hashes.json")
    require(node.wait_for_status(lambda status: status["watermark"] == 2047 and status["state"] == "synced", 90), "the node did not reach ledger 2047")
    paths = sorted(path for path in backup_directory.glob(FILE_PATTERNS[kind]) if path.is_file())
    require(paths, f"the backup has no {kind} file")
    inode, trace_path = paths[0].stat().st_ino, WORK_DIRECTORY / "trace"
    result = subprocess.run(["strace", "-f", "-o", str(trace_path), "-P", str(paths[0]), "-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO", BINARY, *arguments],
                            env=ENVIRONMENT, capture_output=True, text=True, timeout=240)
    manifest = json.loads((backup_directory / "backup.json").read_text())
    log(f"{paths[0].name}: {trace_path.read_text().count('INJECTED')} failed reads, replaced: {paths[0].stat().st_ino != inode}, exit code {result.returncode}")
    log(f"the backup ends at {manifest['end']['ledger']}, expected 2047: {get_last_lines(result.stderr, 1)}")
    return manifest["end"]["ledger"] != 2047


run_script(check)
