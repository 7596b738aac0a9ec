#!/usr/bin/env python3
"""S1, B14: a new node with an intact S3 mirror never leaves `starting` if the setup of the S3 clients takes 5 s or more.

credential_process takes DELAY_SECONDS (12), and every S3 request is answered at once. With `head`, the credentials are
static and HeadBucket takes that time. With `instance_role`, there are no credentials, and a local mock of the instance
metadata service replies only after that time. --no-trigger has no delay. OBSERVE_SECONDS (60) limits the wait.
"""
from harness import *


def check_first_start() -> bool:
    chain, bucket = generate_chain(ledger_count=511, accounts=50), S3Server()
    for path in (chain / "archive").rglob("*"):
        if path.is_file():
            bucket.objects[str(path.relative_to(chain))] = path.read_bytes()
    delay_seconds = float(os.environ.get("DELAY_SECONDS", 12)) if HAS_TRIGGER else 0
    if "head" in sys.argv:
        bucket.hook = lambda request: time.sleep(delay_seconds if request.command == "HEAD" and not request.key else 0)
    elif "instance_role" in sys.argv:
        del ENVIRONMENT["AWS_ACCESS_KEY_ID"], ENVIRONMENT["AWS_SECRET_ACCESS_KEY"]

        class MetadataHandler(Handler):
            def send_not_found(self) -> None:
                time.sleep(delay_seconds)
                self.send_reply(404)

            do_GET = do_PUT = send_not_found

        ENVIRONMENT.update(AWS_EC2_METADATA_SERVICE_ENDPOINT=start_server(MetadataHandler), AWS_EC2_METADATA_DISABLED="false")
    else:
        program_path = WORK_DIRECTORY / "credentials.sh"
        credentials = {"Version": 1, "AccessKeyId": ENVIRONMENT.pop("AWS_ACCESS_KEY_ID"), "SecretAccessKey": ENVIRONMENT.pop("AWS_SECRET_ACCESS_KEY")}
        program_path.write_text(f"#!/bin/sh\nsleep {delay_seconds}\necho '{json.dumps(credentials)}'\n")
        program_path.chmod(0o755)
        Path(ENVIRONMENT["AWS_CONFIG_FILE"]).write_text(f"[default]\ncredential_process = {program_path}\n")
    node = Node("node", "--mirror", bucket.get_url("archive"), "--trusted-hashes", chain / "trusted-hashes.json")
    is_synced = node.wait_until_synced(int(os.environ.get("OBSERVE_SECONDS", 60)))
    require(node.process.poll() is None, node.read_log())
    log(describe_status(node.get_status()))
    return not is_synced


run_script(check_first_start)
