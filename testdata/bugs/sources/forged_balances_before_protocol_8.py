"""docs/guarantees.md: mirrors and meta sources may serve anything.

Trigger: a node with --engine meta reads a data lake that is not trusted. Before protocol 8, the lake moves a stroop between two
changes of an account in one ledger. With --no-trigger the lake is unchanged.

Expected: the node refuses that meta, or the account's statement equals that of a node with the true lake.
Actual: the statement has two adjustment rows that cancel. Only execution proves those ledgers; see journal/unproven-values.md.
"""
from sources_common import *

CHAIN = {"seed": 7, "ledgers": 127, "accounts": 100, "upgrades": [[0, 4]], "load": [[0, 10]]}


def check():
    chain = write_chain(CHAIN)
    return compare_forged_statement(chain, write_lake(chain, 1), "shifted-balance", "--engine", "meta")


run_script(check)
