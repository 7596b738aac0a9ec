package meta

import (
	"errors"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

func TestRestorationMarksFollowFromTheTTL(t *testing.T) {
	t.Parallel()
	const ledger, state, updated, restored = 10, xdr.LedgerEntryChangeTypeLedgerEntryState,
		xdr.LedgerEntryChangeTypeLedgerEntryUpdated, xdr.LedgerEntryChangeTypeLedgerEntryRestored
	code := newCodeEntry(1, 1, "code")
	temporary := xdr.LedgerEntry{Data: xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeContractData, ContractData: &xdr.ContractDataEntry{
		Contract: xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeContract, ContractId: &xdr.ContractId{1}},
		Key:      xdr.ScVal{Type: xdr.ScValTypeScvVoid}, Val: xdr.ScVal{Type: xdr.ScValTypeScvVoid},
	}}}
	newChange := func(changeType xdr.LedgerEntryChangeType, entry xdr.LedgerEntry) ledgermeta.Change {
		return ledgermeta.Change{Type: changeType, Key: encodeValue(t, getKey(t, entry)), Entry: encodeValue(t, entry)}
	}
	type types = []xdr.LedgerEntryChangeType
	for name, test := range map[string]struct {
		version              uint32
		entry                xdr.LedgerEntry
		liveUntil            chain.Sequence
		entryTypes, ttlTypes types
		isAccepted           bool
	}{
		"restoration":                     {23, code, ledger - 1, types{restored}, types{restored}, true},
		"backfilled restoration":          {22, code, ledger - 1, types{restored}, types{restored}, true},
		"restoration before protocol 23":  {22, code, ledger - 1, nil, types{state, updated}, true},
		"extension":                       {23, code, ledger, nil, types{state, updated}, true},
		"replaced temporary entry":        {23, temporary, ledger - 1, types{state, updated}, types{state, updated}, true},
		"extension with marks":            {23, code, ledger, types{restored}, types{restored}, false},
		"extension with a marked TTL":     {23, code, ledger, nil, types{restored}, false},
		"mark on an unchanged entry":      {23, code, ledger, types{restored}, nil, false},
		"restoration without marks":       {23, code, ledger - 1, nil, types{state, updated}, false},
		"rewritten entry without marks":   {23, code, ledger - 1, types{state, updated}, types{state, updated}, false},
		"restoration of only the TTL":     {23, code, ledger - 1, nil, types{restored}, false},
		"restoration of only the entry":   {23, code, ledger - 1, types{restored}, types{state, updated}, false},
		"marked TTL of a temporary entry": {23, temporary, ledger - 1, types{state, updated}, types{restored}, false},
	} {
		previousTTL := newChange(state, newTTLEntry(t, test.entry, 1, test.liveUntil))
		previousEntry := newChange(state, test.entry)
		var list []ledgermeta.Change
		for _, changeType := range test.entryTypes {
			list = append(list, newChange(changeType, test.entry))
		}
		for _, changeType := range test.ttlTypes {
			if changeType == state {
				list = append(list, previousTTL)
				continue
			}
			list = append(list, newChange(changeType, newTTLEntry(t, test.entry, ledger, 1000)))
		}
		changes := changeSet{live: partialState{string(previousEntry.Key): previousEntry.Entry, string(previousTTL.Key): previousTTL.Entry}}
		changes.begin(ledger, test.version)
		parsed := ledgermeta.Ledger{IsGeneralized: true, Transactions: []ledgermeta.Transaction{{Operations: [][]ledgermeta.Change{list}}}}
		if err := changes.applyMeta(&parsed); errors.Is(err, errInvalidChange) == test.isAccepted {
			t.Errorf("%s: expected acceptance to be %t, actual error %v", name, test.isAccepted, err)
		}
	}
}
