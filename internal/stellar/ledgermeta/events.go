package ledgermeta

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"slices"
	"strings"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/xdrcursor"
)

const (
	// versionWithUnifiedEvents is the protocol from which asset contracts emit the events of CAP-67.
	versionWithUnifiedEvents = 23
	// maxRecoveryBytes bounds the bytes hashed in each search for the events of one transaction.
	maxRecoveryBytes = 256 << 20
)

// hasInvocationHash reports whether the transaction's return value and events, an
// encoded array of ContractEvent, have the hash in its result.
func (t *Transaction) hasInvocationHash(events []byte) bool {
	hasher := sha256.New()
	hasher.Write(t.ReturnValue)
	hasher.Write(events)
	var hash [sha256.Size]byte
	return bytes.Equal(hasher.Sum(hash[:0]), t.outcome.invocationHash)
}

// recoverEvents returns the events that the result of transaction hashes, or nil
// if they do not follow from transaction.Events. Producers edit them in two ways.
// They prepend mint and burn events for entries that protocol 23 archived with
// an outdated value. With BACKFILL_STELLAR_ASSET_EVENTS, which Galexie sets, they
// rewrite earlier events of asset contracts into the format of protocol 23.
func recoverEvents(transaction *Transaction, protocolVersion uint32, transactionsRecord []byte) []byte {
	p := xdrcursor.Cursor(transaction.Events)
	events := make([][]byte, p.ReadUint32())
	for index := range events {
		events[index] = xdrcursor.ReadValue[xdr.ContractEventView](&p)
	}
	if protocolVersion > versionWithUnifiedEvents {
		return nil
	}
	for count, hashedBytes := 1, 0; count <= len(events) && hashedBytes < maxRecoveryBytes; count++ {
		candidate := encodeEvents(events[count:])
		if hashedBytes += len(candidate); transaction.hasInvocationHash(candidate) {
			return candidate
		}
	}
	authorizers := listAuthorizers(transaction, transactionsRecord)
	forms, kinds := make([][][]byte, len(events)), make([]string, len(events))
	for index, event := range events {
		forms[index], kinds[index] = listOriginalForms(event, authorizers)
	}
	// Events of one kind and contract nearly always had the same form.
	if found := searchForms(transaction, forms, func(index int) int { return slices.Index(kinds, kinds[index]) }); found != nil {
		return found
	}
	return searchForms(transaction, forms, func(index int) int { return index })
}

func encodeEvents(events [][]byte) []byte {
	var array encoder
	array.writeWords(len(events))
	return append(array, bytes.Join(events, nil)...)
}

// searchForms tries the combinations of one form for each event. Event index
// takes the same choice as event getLeader(index), which is at most index.
func searchForms(transaction *Transaction, forms [][][]byte, getLeader func(index int) int) []byte {
	choices, events := make([]int, len(forms)), make([][]byte, len(forms))
	for hashedBytes := 0; hashedBytes < maxRecoveryBytes; {
		for index := range forms {
			events[index] = forms[index][choices[getLeader(index)]%len(forms[index])]
		}
		candidate := encodeEvents(events)
		if hashedBytes += len(transaction.ReturnValue) + len(candidate); transaction.hasInvocationHash(candidate) {
			return candidate
		}
		index := 0
		for ; index < len(forms) && (getLeader(index) != index || choices[index] == len(forms[index])-1); index++ {
			choices[index] = 0
		}
		if index == len(forms) {
			break
		}
		choices[index]++
	}
	return nil
}

// listOriginalForms returns the forms that event may have had before it was
// rewritten, and a name that is equal for events of one kind and contract.
func listOriginalForms(event []byte, authorizers []xdr.ScAddress) (forms [][]byte, kind string) {
	var decoded xdr.ContractEvent
	if decoded.UnmarshalBinary(event) != nil || decoded.ContractId == nil || len(decoded.Body.V0.Topics) != 3 {
		return [][]byte{event}, ""
	}
	topics := decoded.Body.V0.Topics
	name, _ := topics[0].GetSym()
	assetName, _ := topics[2].GetStr()
	_, issuerText, _ := strings.Cut(string(assetName), ":")
	issuerID, err := xdr.AddressToAccountId(issuerText)
	if err != nil {
		return [][]byte{event}, ""
	}
	addForm := func(formName xdr.ScSymbol, first, second xdr.ScVal) {
		decoded.Body.V0.Topics = []xdr.ScVal{{Type: xdr.ScValTypeScvSymbol, Sym: &formName}, first, second, topics[2]}
		forms = append(forms, mustEncode(decoded))
	}
	issuer := newAddressValue(newAccountAddress(issuerID))
	switch name {
	case "burn":
		addForm("transfer", topics[1], issuer)
	case "mint":
		addForm("transfer", issuer, topics[1])
		fallthrough
	case "clawback", "set_authorized":
		addForm(name, issuer, topics[1])
		for _, administrator := range authorizers {
			addForm(name, newAddressValue(administrator), topics[1])
		}
	}
	return append(forms, event), string(decoded.ContractId[:]) + string(name)
}

// listAuthorizers returns the addresses that can have authorized a call of
// transaction: its sources, the signers of its authorization entries, and the contracts of its footprint.
func listAuthorizers(transaction *Transaction, transactionsRecord []byte) (addresses []xdr.ScAddress) {
	add := func(address xdr.ScAddress) {
		if !slices.ContainsFunc(addresses, address.Equals) {
			addresses = append(addresses, address)
		}
	}
	for _, envelope := range listCandidateEnvelopes(transaction, transactionsRecord) {
		add(newAccountAddress(envelope.Tx.SourceAccount.ToAccountId()))
		operation := envelope.Tx.Operations[0]
		if operation.SourceAccount != nil {
			add(newAccountAddress(operation.SourceAccount.ToAccountId()))
		}
		for _, entry := range operation.Body.InvokeHostFunctionOp.Auth {
			if entry.Credentials.Address != nil {
				add(entry.Credentials.Address.Address)
			}
		}
		footprint := envelope.Tx.Ext.SorobanData.Resources.Footprint
		for _, key := range slices.Concat(footprint.ReadOnly, footprint.ReadWrite) {
			if key.ContractData != nil {
				add(key.ContractData.Contract)
			}
		}
	}
	return addresses
}

// listCandidateEnvelopes returns the contract calls of the set whose source
// account transaction changes before its operation. That needs no network passphrase.
func listCandidateEnvelopes(transaction *Transaction, transactionsRecord []byte) (candidates []*xdr.TransactionV1Envelope) {
	envelopes, _ := archive.AppendEnvelopes(nil, transactionsRecord) // The record is verified.
	for _, encoded := range envelopes {
		var envelope xdr.TransactionEnvelope
		if envelope.UnmarshalBinary(encoded) != nil {
			continue
		}
		inner := envelope.V1
		if envelope.FeeBump != nil {
			inner = envelope.FeeBump.Tx.InnerTx.V1
		}
		if inner == nil || inner.Tx.Ext.SorobanData == nil || len(inner.Tx.Operations) != 1 || inner.Tx.Operations[0].Body.InvokeHostFunctionOp == nil {
			continue
		}
		sourceKey := mustEncode(xdr.LedgerKey{Account: &xdr.LedgerKeyAccount{AccountId: inner.Tx.SourceAccount.ToAccountId()}})
		if slices.ContainsFunc(slices.Concat(transaction.FeeBump, transaction.Before), func(change Change) bool { return bytes.Equal(change.Key, sourceKey) }) {
			candidates = append(candidates, inner)
		}
	}
	return candidates
}

func newAccountAddress(account xdr.AccountId) xdr.ScAddress {
	return xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeAccount, AccountId: &account}
}

func newAddressValue(address xdr.ScAddress) xdr.ScVal {
	return xdr.ScVal{Type: xdr.ScValTypeScvAddress, Address: &address}
}

// mustEncode encodes a value that was built from decoded values.
func mustEncode(value encoding.BinaryMarshaler) []byte {
	encoded, err := value.MarshalBinary()
	if err != nil {
		panic(err)
	}
	return encoded
}
