package meta

import (
	"encoding/hex"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

// Six rewritten entries exceed maxRepairCandidates, and listRepairHypotheses has no set with two that are not rewritten.
func TestUpgradeTo24RepairsManyRestoredEntries(t *testing.T) {
	t.Parallel()
	for _, code := range []string{"new", "old"} {
		var outdated, newest []xdr.LedgerEntry
		var updates [][2]xdr.LedgerEntry
		for number := range byte(6) {
			outdated, newest = append(outdated, newCodeEntry(number, 1, "old")), append(newest, newCodeEntry(number, evictionLedger-1, code))
			updates = append(updates, [2]xdr.LedgerEntry{outdated[number], newest[number]})
		}
		intact := []xdr.LedgerEntry{newCodeEntry(6, 1, "intact")}
		c := newArchivalChain(t, 23, wholeScan, slices.Concat(outdated, intact)...)
		c.appendEmptyLedgers(evictionLedger - 1)
		c.appendLedger(ledgerPlan{updated: updates})
		c.appendLedger(ledgerPlan{evicted: slices.Concat(newest, intact), archived: slices.Concat(outdated, intact)})
		c.appendEmptyLedgers(60)
		c.appendLedger(ledgerPlan{newVersion: 24, archived: newest})
		c.appendLedger(ledgerPlan{restored: slices.Concat(newest, intact)})
		c.appendEmptyLedgers(chain.CheckpointLedgers)
		if err := c.proveLedgers(); err != nil {
			t.Errorf("repairs to the code %q: %v", code, err)
		}
	}
}

func TestTableGivesTheLedgerOfARepairedValue(t *testing.T) {
	t.Parallel()
	if !regexp.MustCompile(`^([0-9a-f]{12} 5[7-9]\d{6}\n)+$`).MatchString(publicRepairs) || strings.Count(publicRepairs, "\n") != 478 {
		t.Error("public_repairs.txt: expected 478 lines with a digest and a ledger")
	}
	// The entry PropId of a contract on the public network, with the value 37 and without its ledger.
	value, err := hex.DecodeString("000000000000000600000000000000011b2c16ac43fe9ae099873dbc691aaac956ac694f20dccc6132dce32a917cedc00000000f0000000650726f704964000000000001000000030000002500000000")
	mustSucceed(t, err)
	restored := []restoredEntry{{value: encodeValue(t, newCodeEntry(2, 99, "intact"))}, {value: value}}
	if actual := findListedRepairs(restored); len(actual) != 1 || actual[0].candidates != (chain.Range{First: 58454481, Last: 58454481}) {
		t.Errorf("expected one entry of ledger 58454481, actual %+v", actual)
	}
}
