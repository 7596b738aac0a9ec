"""Backups, exports, restores, mirrors and lakes fail in Google Cloud Storage, as gs:// and through its S3 endpoint.

That service rewrites Accept-Encoding before it checks a signature, and refuses the parameter x-id. The mock refuses every request that signs
the header or has the parameter, and one for a gs URL that lacks the bearer token. Expected: every command succeeds with both kinds of URL.
--no-trigger uses only the S3 URL, and accepts every request.
"""
from harness import *

TOKEN = "test-token"


def check_commands() -> bool:
    chain, server = generate_chain(), S3Server()

    class TokenHandler(Handler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_reply(200, json.dumps({"access_token": TOKEN, "expires_in": 3600}).encode(), {"Content-Type": "application/json"})

    credentials_path = WORK_DIRECTORY / "credentials.json"
    credentials_path.write_text(json.dumps({"type": "authorized_user", "refresh_token": "refresh", "token_uri": start_server(TokenHandler)}))
    ENVIRONMENT["GOOGLE_APPLICATION_CREDENTIALS"] = str(credentials_path)

    def refuse_request(request: Any) -> bool:
        authorization = request.headers.get("Authorization", "")
        if "accept-encoding" in authorization or "x-id=" in request.path:
            return request.send_s3_error(403, "SignatureDoesNotMatch")
        return request.key.startswith("gs/") and authorization != f"Bearer {TOKEN}" and request.send_s3_error(403, "AccessDenied")

    node = Node("node", *get_source_flags(chain))
    node.require_synced()
    trust_flags = ["--trusted-hashes", chain / "trusted-hashes.json"]
    url_formats = {"s3": server.get_url("s3/{}")}
    if HAS_TRIGGER:
        server.hook, url_formats["gs"] = refuse_request, "gs://example-bucket/gs/{}?endpoint=" + server.endpoint
    has_failed = False
    for scheme, url_format in url_formats.items():
        backup, lake, archive = (url_format.format(name) for name in ("backup", "lake", "archive"))
        sync = ["sync", "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced", "--transient-timeout", "5s", *trust_flags]
        for arguments in (
            ["backup", "--node", node.url, "--output", backup],
            ["export", "--node", node.url, "--format", "data-lake", "--output", lake],
            ["export", "--node", node.url, "--output", archive],
            ["verify", "--backup", backup, *trust_flags],
            [*sync, "--data", WORK_DIRECTORY / f"restored-{scheme}", "--clone-from", backup],
            [*sync, "--data", WORK_DIRECTORY / f"synced-{scheme}", "--engine", "meta", "--mirror", archive, "--meta-source", lake],
        ):
            exit_code, output = run_command(*arguments, timeout_seconds=100)
            log(f"{scheme}: {arguments[0]} exits {exit_code}: {get_last_lines(output)}")
            has_failed = has_failed or exit_code != 0
    return has_failed


run_script(check_commands)
