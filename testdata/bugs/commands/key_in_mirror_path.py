"""A key of lower-case letters in a mirror's path appears in status. With --no-trigger the key has a capital."""
from harness import *


def check_behavior() -> bool:
    chain, key = generate_chain(), "examplekeyofletters" if HAS_TRIGGER else "Examplekeyofletters"

    class Mirror(Handler):
        def do_GET(self) -> None:
            path = chain / "archive" / self.path.partition("?")[0].removeprefix(f"/{key}/")
            self.send_reply(*((200, path.read_bytes()) if path.is_file() else (404,)))

    node = Node("node", "--mirror", f"{start_server(Mirror)}/{key}", "--trusted-hashes", chain / "trusted-hashes.json")
    node.require_synced()
    return key in json.dumps(node.get_status())


run_script(check_behavior)
