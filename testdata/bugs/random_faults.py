"""random_faults.py BINARY SEED SECONDS [replay|meta|none]: records client requests under random faults and checks them.

Needs root in its own network namespace, and nft. Each process has its own group ID for nft.
"""
from harness import *
import base64, collections, gzip, hashlib, random, struct
SEED, SECONDS = int(sys.argv[2]), float(sys.argv[3])
ENGINE = sys.argv[4] if len(sys.argv) > 4 else "replay"

def compute_digest(body):
    if isinstance(body, dict):
        body = body.get("result", body)
        body = json.dumps({k: v for k, v in body.items() if not k.startswith("latestLedger")}, sort_keys=True).encode()
    elif body[:2] == b"\x1f\x8b":
        body = gzip.decompress(body)
    return hashlib.sha256(body).hexdigest()

def main():
    rng = random.Random(SEED)
    PUBLIC_CHAIN.update(seed=SEED, ledgers=rng.choice([4095, 8191, 6000]))
    if SEED >= 60: PUBLIC_CHAIN.update(ledgers=4095, accounts=200000, mix="payments", load=[[0, 60], [0.9, 60], [1, 10]])
    store_count, segment_size = rng.choice([3, 3, 4]), rng.choice([64, 128, 256])
    flags = ["--segment-ledgers", segment_size, "--store-timeout", rng.choice(["3s", "10s"]), "--engine", ENGINE]
    if ENGINE == "meta": flags += ["--meta-source", "http://127.0.0.1:26990/"]
    c = NetworkCluster(3, store_count, 3, rng.choice(["50ms", "100ms", "300ms"]), flags)
    c.extra_flags["c"] = ["--remote-level", rng.choice([5, 7])]
    log(SEED, ENGINE, store_count, flags, c.extra_flags, c.directory)
    reference_flags = ["--engine", "none"] if ENGINE == "none" else []
    if ENGINE == "meta":
        c.config_path.write_text(c.config_path.read_text().replace("http://127.0.0.1:26990/", "http://127.0.0.1:26990").replace("http://127.0.0.1:26990", c.get_url("ref-query") + "/rpc"))
        run_binary("sim", "lake", "--data", c.chain, check=True)
        c.extra_flags["c"] += ["--meta-source", c.chain / "lake", "--meta-source", c.get_url("ref-query") + "/rpc"]
    c.spawn("ref", ["sync", "--data", c.directory / "ref", "--mirror", c.get_url("mirror"), "--network", c.get_url("network"), "--workers", 1, "--listen", c.get_address("ref-query"), *reference_flags])
    if SEED >= 43: c.config_path.write_text(c.config_path.read_text().replace("\ntrusted_hashes", "\n#trusted_hashes"))
    nodes = c.list_nodes()
    for index, name in enumerate(nodes): c.prefixes[name] = ["setpriv", "--regid", 26000 + index, "--clear-groups"]
    def run_admin(*arguments):
        try: c.run_admin(*arguments, timeout_seconds=5)
        except subprocess.TimeoutExpired: log(arguments, "timed out")
    def run_nft(text): subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
    run_nft("add table inet f\nadd chain inet f o { type filter hook output priority 0; }")
    def block_link(a, b):
        for port in {"c": [c.get_port(b), c.get_port(b) + 1], "s": [c.get_port(b)], "w": []}.get(b[0], [c.get_port(b)]):
            run_nft(f"add rule inet f o meta skgid {26000 + nodes.index(a)} tcp dport {port} drop")
    c.start()
    history, transactions, buckets, highest, stop = [], [], [], [1], threading.Event()
    def run_client(store, seed):
        r = random.Random(seed)
        while not stop.is_set():
            w = highest[0]
            n = max(2, r.choice([r.randint(1, w), w + r.randint(-3, 3), w - r.randint(0, 300)]))
            kind = r.choice("status status latest ledger txs tx account history statement events meta archive state bucket rpcledgers current".split())
            tx = r.choice(transactions) if transactions else None
            body, checkpoint = None, n | 63
            def get_path(category, suffix): h = f"{checkpoint:08x}"; return f"/archive/{category}/{h[:2]}/{h[2:4]}/{h[4:6]}/{category}-{h}.{suffix}"
            if kind == "status": path, n = "/v1/status", 0
            elif kind == "latest": path, body, n = "/rpc", {"method": "getLatestLedger"}, 0
            elif kind == "ledger": path = f"/v1/ledgers/{n}"
            elif kind == "txs": path = f"/v1/ledgers/{n}/transactions"
            elif kind == "archive": path, n = get_path(r.choice(["ledger", "transactions", "results"]), "xdr.gz"), checkpoint
            elif kind == "state": path, n = get_path("history", "json"), checkpoint
            elif kind == "bucket" and buckets: h, n = r.choice(buckets); path = f"/archive/bucket/{h[:2]}/{h[2:4]}/{h[4:6]}/bucket-{h}.xdr.gz"
            elif not tx: continue
            elif kind == "tx": path, n = "/v1/transactions/" + tx[0], tx[1]
            elif kind == "history": path = f"/v1/accounts/{tx[2]}/transactions?from={max(1, n - 900)}&to={n}&limit=8&order={r.choice(['asc', 'desc'])}"
            elif ENGINE == "none": continue
            elif kind == "account": path = f"/v1/accounts/{tx[2]}?ledger={n}"
            elif kind == "current": path, n = f"/v1/accounts/{tx[2]}", 0
            elif kind == "statement": path = f"/v1/accounts/{tx[2]}/statement?from={max(2, n - 40)}&to={n}"
            elif kind == "meta": path = f"/v1/meta?from={max(2, n - 9)}&to={n}"
            elif kind == "events": n = max(8, min(n, w)); path, body = "/rpc", {"method": "getEvents", "params": {"startLedger": n - 5, "endLedger": n}}
            elif kind == "rpcledgers": n = max(8, min(n, w)); path, body = "/rpc", {"method": "getLedgers", "params": {"startLedger": n - 2, "pagination": {"limit": 3}}}
            else: continue
            if body: body.update(jsonrpc="2.0", id=1)
            start = time.monotonic(); code, reply = c.query_store(store, path, body, 12); end = time.monotonic()
            watermark = extra = None
            if code == 404 and path.startswith("/archive/") and "not synced" in str(reply): code = 409
            if code == 200 and body and "error" in reply: code = reply["error"]["code"]
            if code == 200:
                if kind == "status": watermark, extra = reply["watermark"], (reply["header_hash"], reply["content_digest"])
                elif kind == "latest": watermark = reply["result"]["sequence"]
                elif kind == "current": watermark = reply["ledger"]; path += f"?ledger={watermark}"
                elif kind == "txs": transactions.extend((t["hash"], n, t["source_account"]) for t in reply["transactions"][:2])
                elif kind == "state": buckets.extend((l[k], n) for l in reply["currentBuckets"] for k in ("curr", "snap") if l[k].strip("0"))
                highest[0] = max(highest[0], watermark or 0)
            history.append((start, end, store, kind, path, body, n, code, watermark, extra, compute_digest(reply) if code == 200 else str(reply)[:200]))
            time.sleep(0.02 if code else 0.2)
    threads = [threading.Thread(target=run_client, args=(s, rng.random()), daemon=True) for s in c.stores for _ in range(2)]
    for t in threads: t.start()
    violations, fault_count, deadline = [], 0, time.monotonic() + SECONDS
    c.wait_for_status(lambda s: True, 20)
    while time.monotonic() < deadline:
        for _ in range(rng.randint(1, 4)):
            action = rng.choice("kill kill term pause cut link wipe save old restart restart killall damage delete network wipe2 drain drain replicas replicas".split())
            name = rng.choice(nodes + c.stores); fault_count += 1
            log(action, name, highest[0])
            if action == "drain": run_admin("store", "drain", rng.choice(c.stores))
            elif action == "replicas": run_admin("settings", "set", f"replicas={rng.randint(1, 3)}")
            elif action == "kill": c.kill(name)
            elif action == "term": c.send_signal(signal.SIGTERM, name)
            elif action == "restart": c.kill(name); c.start(name)
            elif action == "pause": c.send_signal(signal.SIGSTOP, name)
            elif action == "cut":
                for other in nodes:
                    if other != name: block_link(name, other); block_link(other, name)
            elif action == "link": other = rng.choice([x for x in c.stores + c.coordinators if x != name]); log(" to", other); block_link(name, other); block_link(other, name)
            elif action == "network": block_link(name, "network"); block_link(name, "mirror")
            elif action == "wipe": c.kill(name); c.wipe_disks(name); c.start(name)
            elif action == "wipe2": names = rng.choice([c.coordinators, rng.sample(c.stores, 2)]); log(names); c.kill(*names); c.wipe_disks(*names); c.start(*names); break
            elif action == "old" and (c.directory / f"{name}.old").exists(): c.kill(name); c.restore_disks(name); c.start(name)
            elif action in ("save", "old") and (c.directory / name).exists(): c.kill(name); c.save_disks(name); c.start(name)
            elif action == "killall": names = rng.choice([nodes, c.stores, c.workers, c.coordinators]); log(names); c.kill(*names); c.start(*names)
            elif action in ("damage", "delete"):
                files = sorted((c.directory / rng.choice(c.stores)).glob("segments/*.segment"))
                for f in rng.sample(files, min(3, len(files))):
                    try:
                        if action == "delete": f.unlink()
                        else:
                            with open(f, "r+b") as o: o.seek(rng.randrange(f.stat().st_size)); o.write(b"\xa5")
                    except FileNotFoundError: pass
            time.sleep(rng.choice([0.1, 0.5, 2, 6]))
        run_nft("flush chain inet f o"); c.send_signal(signal.SIGCONT, *nodes); time.sleep(0.5)
        tip, start = c.get_tip() - (130 if ENGINE == "none" else 0), time.monotonic()
        def is_recovered():
            for name in nodes:
                if c.processes[name].poll() not in (None, 0, -9, -15):
                    violations.append(("exit", name, c.processes[name].poll(), (c.directory / f"{name}.log").read_text()[-400:])); log(violations[-1])
            c.start()
            s = c.get_status()
            if s and len([x for x in s["stores"] if not x["draining"]]) < store_count:
                for name in c.stores: run_admin("store", "drain", "--cancel", name)
                return False
            return s and s["watermark"] >= tip and s["state"] == "synced"
        if not wait_until(is_recovered, 50, 0.3):
            violations.append(("stall", describe_status(c.query_store("s0", "/v1/status")[1]))); break
        log(f"recovered in {time.monotonic() - start:.1f}")
    stop.set()
    for t in threads: t.join()
    run_binary("verify", "--node", c.get_url("s0-query"))
    if not c.wait_for_status(lambda s: s["state"] == "synced" and not s["progress"]["segments_under_replicated"], 30): violations.append(("replicas", describe_status(c.get_status())))
    result = run_binary("verify", "--node", c.get_url("s0-query"))
    if result.returncode: violations.append(("verify", (result.stdout + result.stderr)[-700:]))
    log("final", describe_status(c.get_status()))
    c.kill(*nodes)
    (c.directory / "history.json").write_text(json.dumps(history))
    ended = sorted((h[1], max(h[8] or 0, h[6] if h[3] not in ("events", "rpcledgers") else 0)) for h in history if h[7] == 200)
    index = floor = 0; cache = {}
    for h in sorted(history, key=lambda h: h[0]):
        start, end, store, kind, path, body, n, code, watermark, extra, digest = h
        while index < len(ended) and ended[index][0] < start: floor = max(floor, ended[index][1]); index += 1
        if watermark is not None and watermark < floor or code == 409 and 0 < n <= floor: violations.append(("stale", floor, start - START_TIME, h))
        if code not in (0, 200, 404, 409, 503, -32603): violations.append(("code", h))
        if kind == "status" and watermark: path = f"/v1/ledgers/{watermark}"
        elif kind in ("status", "latest") or code not in (200, 404) or kind == "current" and code == 404: continue
        key = path + str(body)
        if key not in cache:
            expected_code, reply = c.query_store("ref", path, body)
            cache[key] = expected_code, compute_digest(reply), isinstance(reply, dict) and (reply.get("hash"), reply.get("content_digest"))
        expected = cache[key]
        if expected[0] != code or code == 200 and (expected[2] != extra if extra else expected[1] != digest): violations.append(("content", expected, start - START_TIME, h))
        if code == 200 and kind == "bucket" and digest not in path: violations.append(("bucket", h))
        if code == 200 and kind == "archive" and "transactions" not in path:
            for f in (c.chain / path[1:], c.directory / "live" / path[9:]):
                if f.exists() and compute_digest(f.read_bytes()) != digest: violations.append(("archive", h))
    log("SUMMARY", SEED, ENGINE, "faults", fault_count, "requests", len(history), dict(collections.Counter(h[7] for h in history)), dict(collections.Counter(v[0] for v in violations)))
    for v in violations[:8]: log("VIOLATION", v)
    if violations: os.environ["KEEP_FILES"] = "1"
    return bool(violations)
run_script(main)
