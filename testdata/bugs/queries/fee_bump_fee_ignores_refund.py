"""fee_charged of a protocol 20 fee bump, which the page shows as "Fee", exceeds what the account paid. --no-trigger uses protocol 21."""
from decimal import Decimal

from harness import *


def check_fee():
    node, _, manifest = start_fixture_node("fee-bump-20" if HAS_TRIGGER else "fee-bump-21")
    charged_stroops = int(get_json(node.url + "/v1/ledgers/3/transactions")["transactions"][0]["fee_charged"])
    movements = get_json(f"{node.url}/v1/accounts/{manifest['account']}/statement")["movements"]
    paid_stroops = -int(sum(Decimal(row["amount"]) for row in movements if row["type"] in ("fee", "fee_refund")) * 10**7)
    log(f"fee_charged is {charged_stroops}, and the statement has {paid_stroops}")
    return charged_stroops != paid_stroops


run_script(check_fee)
