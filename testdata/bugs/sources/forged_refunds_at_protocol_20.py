"""docs/guarantees.md: mirrors and meta sources may serve anything.

Trigger: at protocol 20, a data lake that is not trusted moves a stroop from one refund of an account's Soroban fee bumps to the next
one of the same ledger. With --no-trigger the lake is unchanged.

Expected: the node refuses that meta, or the account's statement equals that of a node with the true lake.
Actual: two rows have false amounts, whose sum is right. No hash covers them; see journal/unproven-values.md.
"""
from sources_common import *

CHAIN = {"seed": 7, "ledgers": 255, "accounts": 300, "mix": "public", "contract_fraction": 0.5,
         "upgrades": [[0, 19], [0.2, 20]], "load": [[0, 10]]}


def check():
    chain = write_chain(CHAIN)
    return compare_forged_statement(chain, chain / "contract-lake", "shifted-refund")


run_script(check)
