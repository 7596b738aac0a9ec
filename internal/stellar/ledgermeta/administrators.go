package ledgermeta

import (
	"bytes"
	"cmp"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// The symbols that an asset contract uses in the event of a new administrator, and as the key of its instance storage.
const (
	setAdministratorTopic = "set_admin"
	administratorKey      = "Admin"
)

// EntryReader is a ledger state, as *bucketlist.List is.
type EntryReader interface {
	// Get appends the LedgerEntry of the LedgerKey key to destination.
	Get(destination, key []byte) (entry []byte, found bool, err error)
}

// administratorTable follows the administrator of each asset contract through the events of a ledger.
// Its answers are only candidates: the hash in a call's result decides.
type administratorTable struct {
	state EntryReader // before the ledger; may be nil
	// changed holds the administrators that the events so far have set.
	changed map[xdr.ContractId]xdr.ScVal
	err     error // the first of state
}

// newAdministratorTable returns the table after the earlier transactions of the ledger, whose events are verified.
func newAdministratorTable(state EntryReader, earlier []Transaction) *administratorTable {
	table := &administratorTable{state: state, changed: map[xdr.ContractId]xdr.ScVal{}}
	for index := range earlier {
		if bytes.Contains(earlier[index].Events, []byte(setAdministratorTopic)) {
			for _, event := range splitEvents(earlier[index].Events) {
				table.applyEvent(event)
			}
		}
	}
	return table
}

func (t *administratorTable) applyEvent(event []byte) {
	var decoded xdr.ContractEvent
	if decoded.UnmarshalBinary(event) != nil || decoded.ContractId == nil || len(decoded.Body.V0.Topics) == 0 {
		return
	}
	if name, _ := decoded.Body.V0.Topics[0].GetSym(); name == setAdministratorTopic {
		t.changed[*decoded.ContractId] = decoded.Body.V0.Data
	}
}

// getAdministrator returns the present administrator of an asset contract. That of a new contract is issuer.
func (t *administratorTable) getAdministrator(contract xdr.ContractId, issuer xdr.ScVal) xdr.ScVal {
	if administrator, isChanged := t.changed[contract]; isChanged {
		return administrator
	}
	for _, entry := range t.readInstanceStorage(contract) {
		if key, _ := entry.Key.GetVec(); key != nil && len(*key) == 1 {
			if name, _ := (*key)[0].GetSym(); name == administratorKey {
				return entry.Val
			}
		}
	}
	return issuer
}

// readInstanceStorage returns nil if the state has no such contract.
func (t *administratorTable) readInstanceStorage(contract xdr.ContractId) xdr.ScMap {
	if t.state == nil {
		return nil
	}
	encoded, found, err := t.state.Get(nil, mustEncode(xdr.LedgerKey{Type: xdr.LedgerEntryTypeContractData, ContractData: &xdr.LedgerKeyContractData{
		Contract:   xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeContract, ContractId: &contract},
		Key:        xdr.ScVal{Type: xdr.ScValTypeScvLedgerKeyContractInstance},
		Durability: xdr.ContractDataDurabilityPersistent,
	}}))
	var entry xdr.LedgerEntry
	if t.err = cmp.Or(t.err, err); !found || entry.UnmarshalBinary(encoded) != nil || entry.Data.ContractData == nil {
		return nil
	}
	if instance, _ := entry.Data.ContractData.Val.GetInstance(); instance.Storage != nil {
		return *instance.Storage
	}
	return nil
}
