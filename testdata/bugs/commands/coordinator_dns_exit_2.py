#!/usr/bin/env python3
"""A coordinator that starts during a DNS outage exits with code 2, which the service unit does not restart (promises E1, E9 and G7).

The configuration has host names, as in docs/deployment.md, and the command line is that of ledgersync-coordinator.service, without --index.
The script runs in private network and mount namespaces (it needs unshare, and root or user namespaces) with its own DNS server.
It starts the coordinator, kills it, makes the DNS server answer SERVFAIL, and starts it again. --no-trigger leaves the DNS server working.
The bug shows if the second start exits with code 2.
"""
import fcntl
import struct

from harness import *

HOST_ADDRESSES = {b"a": "127.0.0.1", b"b": "192.0.2.2", b"c": "192.0.2.3"}
SIOCSIFFLAGS, IFF_UP_LOOPBACK_RUNNING = 0x8914, 0x49


def serve_dns(listener, is_failing):
    while True:
        query, client = listener.recvfrom(512)
        question = query[12:query.index(b"\0", 12) + 5]
        address = HOST_ADDRESSES.get(question[1:1 + question[0]])
        has_answer = bool(address) and question[-4:-2] == b"\0\1" and not is_failing.is_set()
        answer = b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 1, 4) + socket.inet_aton(address) if has_answer else b""
        listener.sendto(query[:2] + struct.pack(">HHHHH", 0x8182 if is_failing.is_set() else 0x8180, 1, has_answer, 0, 0) + question + answer, client)


def check_bug():
    directory, is_failing = create_directory(), threading.Event()
    listener = socket.socket(type=socket.SOCK_DGRAM)
    fcntl.ioctl(listener, SIOCSIFFLAGS, struct.pack("16sH14x", b"lo", IFF_UP_LOOPBACK_RUNNING))
    listener.bind(("127.0.0.1", 53))
    threading.Thread(target=serve_dns, args=(listener, is_failing), daemon=True).start()
    (directory / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    subprocess.run(["mount", "--bind", directory / "resolv.conf", "/etc/resolv.conf"], check=True)
    chain_directory = write_chain(SMALL_CHAIN)
    run_binary("init", "--output", directory / "config", "--coordinator-addresses", "a.test:7700,b.test:7700,c.test:7700",
               "--mirror", chain_directory / "archive", "--trusted-hashes", chain_directory / "trusted-hashes.json", check=True)
    command = [BINARY, "coordinator", "--config", directory / "config/ledgersync.toml", "--data", directory / "coordinator"]
    first_run = spawn_process(command, directory / "first.log")
    time.sleep(3)
    if first_run.poll() is not None:
        raise RuntimeError(f"the first start exited with {first_run.returncode}: {(directory / 'first.log').read_text()}")
    kill_process(first_run)
    if HAS_TRIGGER:
        is_failing.set()
    second_run = spawn_process(command, directory / "second.log")
    time.sleep(8)
    log("exit code of the second start:", second_run.poll(), "expected None (running) or 1;", (directory / "second.log").read_text().splitlines()[-1][:250])
    return second_run.poll() == 2


if os.environ.get("IS_IN_NAMESPACE") != "1":
    prefix = ["unshare", "--net", "--mount", *(["--map-root-user"] if os.geteuid() else [])]
    if subprocess.run([*prefix, "true"]).returncode:
        sys.exit(2)
    os.execvpe("unshare", [*prefix, sys.executable, *sys.argv], {**os.environ, "IS_IN_NAMESPACE": "1"})
run_script(check_bug)
