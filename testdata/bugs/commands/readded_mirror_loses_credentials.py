"""G4: mirror remove NAME and mirror add NAME --no-check replace the configured credentials, also after a restart. --no-trigger omits the removal."""
from harness import *


def check_credentials():
    chain, is_published, partial_archive = generate_chain(ledger_count=511), threading.Event(), WORK_DIRECTORY / "partial"
    absent_path = get_checkpoint_path("transactions", 319)
    shutil.copytree(chain / "archive", partial_archive)
    (partial_archive / absent_path).unlink()

    def filter_request(request):
        if not request.headers.get("Authorization"):
            return request.send_reply(401)
        return absent_path in request.path and not is_published.is_set() and request.send_reply(404)

    mirror_name = start_proxy(start_network(chain, "0").url + "/archive", filter_request)
    cluster = Cluster("node", "--mirror", mirror_name.replace("//", "//user:example@"), "--mirror", partial_archive, "--trusted-hashes", chain / "trusted-hashes.json").start()
    require(cluster.wait_for_status(lambda status: status["state"] == "halted", 20), f"the node is not halted: {describe_status(cluster.get_status())}")
    if HAS_TRIGGER:
        run_checked("mirror", "remove", "--config", cluster.config_path, mirror_name)
    run_checked("mirror", "add", "--config", cluster.config_path, mirror_name, "--no-check")
    cluster.stop()
    is_published.set()
    status = cluster.start().wait_until_synced(20)
    log(describe_status(cluster.get_status()))
    return not status


run_script(check_credentials)
