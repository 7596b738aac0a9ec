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
func recoverEvents(transaction *Transaction, protocolVersion uint32, transactionsRecord []byte, administrators *administratorTable) []byte {
	events := splitEvents(transaction.Events)
	if protocolVersion > versionWithUnifiedEvents {
		return nil
	}
	for count, hashedBytes := 1, 0; count <= len(events) && hashedBytes < maxRecoveryBytes; count++ {
		candidate := encodeEvents(events[count:])
		if hashedBytes += len(candidate); transaction.hasInvocationHash(candidate) {
			return candidate
		}
	}
	envelopes := listCandidateEnvelopes(transaction, transactionsRecord)
	authorizers, transfers := listAuthorizers(envelopes), countAuthorizedTransfers(envelopes)
	originals := make([]originalForms, len(events))
	// The first form of each event is the likeliest one, or else its transfer.
	likelyForms, transferForms, allForms := make([][][]byte, len(events)), make([][][]byte, len(events)), make([][][]byte, len(events))
	for index, event := range events {
		original := listOriginalForms(event, administrators, authorizers)
		derived := original.forms[:original.derivedCount]
		originals[index], likelyForms[index], transferForms[index], allForms[index] = original, derived, derived, original.forms
		if transfers[original.transferKey]--; len(derived) > 1 && transfers[original.transferKey] < 0 {
			likelyForms[index] = [][]byte{derived[1], derived[0]}
		}
		administrators.applyEvent(event)
	}
	// Events of one name, and more so those of one name and contract, nearly always had the same form.
	for _, getLeader := range []func(index int) int{
		func(index int) int {
			return slices.IndexFunc(originals, func(other originalForms) bool { return other.name == originals[index].name })
		},
		func(index int) int {
			return slices.IndexFunc(originals, func(other originalForms) bool {
				return other.name == originals[index].name && other.contract == originals[index].contract
			})
		},
		func(index int) int { return index },
	} {
		for _, forms := range [][][][]byte{likelyForms, transferForms, allForms} {
			if found := searchForms(transaction, forms, getLeader); found != nil {
				return found
			}
		}
	}
	return nil
}

// splitEvents returns the elements of a well-formed array of ContractEvent.
func splitEvents(array []byte) [][]byte {
	p := xdrcursor.Cursor(array)
	events := make([][]byte, p.ReadUint32())
	for index := range events {
		events[index] = xdrcursor.ReadValue[xdr.ContractEventView](&p)
	}
	return events
}

func encodeEvents(events [][]byte) []byte {
	var array encoder
	array.writeWords(len(events))
	return append(array, bytes.Join(events, nil)...)
}

// searchForms tries the combinations of one form for each event, those with the fewest choices other than
// the first form first. Event index takes the same choice as event getLeader(index), which is at most index and has as many forms.
func searchForms(transaction *Transaction, forms [][][]byte, getLeader func(index int) int) (found []byte) {
	choices, leaders, events := make([]int, len(forms)), make([]int, len(forms)), make([][]byte, len(forms))
	var free []int // the leaders that have a choice
	for index := range forms {
		if leaders[index] = getLeader(index); leaders[index] == index && len(forms[index]) > 1 {
			free = append(free, index)
		}
	}
	hashedBytes := 0
	// tryChoices gives exactly count of free another form than the first, and reports whether the search has ended.
	var tryChoices func(free []int, count int) bool
	tryChoices = func(free []int, count int) bool {
		if count == 0 {
			for index := range forms {
				events[index] = forms[index][choices[leaders[index]]]
			}
			candidate := encodeEvents(events)
			if hashedBytes += len(transaction.ReturnValue) + len(candidate); transaction.hasInvocationHash(candidate) {
				found = candidate
			}
			return found != nil || hashedBytes >= maxRecoveryBytes
		}
		for ; len(free) >= count; free = free[1:] {
			for choices[free[0]] = 1; choices[free[0]] < len(forms[free[0]]); choices[free[0]]++ {
				if tryChoices(free[1:], count-1) {
					return true
				}
			}
			choices[free[0]] = 0
		}
		return false
	}
	for count := 0; count <= len(free) && !tryChoices(free, count); {
		count++
	}
	return found
}

// originalForms is what an event may have been before it was rewritten.
type originalForms struct {
	// forms starts with derivedCount forms that need no guess of an administrator. It includes the event itself.
	forms        [][]byte
	derivedCount int
	// transferKey is empty unless the first form is a transfer from or to the issuer.
	transferKey string
	// name and contract are zero for an event that is never rewritten.
	name     xdr.ScSymbol
	contract xdr.ContractId
}

func listOriginalForms(event []byte, administrators *administratorTable, authorizers []xdr.ScAddress) originalForms {
	unchanged := originalForms{forms: [][]byte{event}, derivedCount: 1}
	var decoded xdr.ContractEvent
	if decoded.UnmarshalBinary(event) != nil || decoded.ContractId == nil || len(decoded.Body.V0.Topics) != 3 {
		return unchanged
	}
	topics := decoded.Body.V0.Topics
	name, _ := topics[0].GetSym()
	assetName, _ := topics[2].GetStr()
	_, issuerText, _ := strings.Cut(string(assetName), ":")
	issuerID, err := xdr.AddressToAccountId(issuerText)
	if err != nil {
		return unchanged
	}
	original := originalForms{name: name, contract: *decoded.ContractId}
	addForm := func(formName xdr.ScSymbol, first, second xdr.ScVal) {
		decoded.Body.V0.Topics = []xdr.ScVal{{Type: xdr.ScValTypeScvSymbol, Sym: &formName}, first, second, topics[2]}
		original.forms = append(original.forms, mustEncode(decoded))
	}
	issuer := newAddressValue(newAccountAddress(issuerID))
	addTransfer := func(from, to xdr.ScVal) {
		addForm("transfer", from, to)
		original.transferKey = getTransferKey(original.contract, xdr.ScVec{from, to, decoded.Body.V0.Data})
	}
	switch name {
	case "burn":
		addTransfer(topics[1], issuer)
		original.derivedCount = len(original.forms) + 1 // A burn had its present form.
	case "mint":
		addTransfer(issuer, topics[1])
		fallthrough
	case "clawback", "set_authorized":
		addForm(name, administrators.getAdministrator(original.contract, issuer), topics[1])
		original.derivedCount = len(original.forms)
		for _, administrator := range authorizers {
			addForm(name, newAddressValue(administrator), topics[1])
		}
	default:
		return unchanged
	}
	original.forms = append(original.forms, event)
	return original
}

func getTransferKey(contract xdr.ContractId, arguments xdr.ScVec) string {
	return string(contract[:]) + string(mustEncode(arguments))
}

// countAuthorizedTransfers counts the calls of transfer that the envelopes authorize, by getTransferKey. An account authorizes each of its own.
func countAuthorizedTransfers(envelopes []*xdr.TransactionV1Envelope) map[string]int {
	counts := map[string]int{}
	var visit func(invocation xdr.SorobanAuthorizedInvocation)
	visit = func(invocation xdr.SorobanAuthorizedInvocation) {
		if call := invocation.Function.ContractFn; call != nil && call.FunctionName == "transfer" && call.ContractAddress.ContractId != nil {
			counts[getTransferKey(*call.ContractAddress.ContractId, call.Args)]++
		}
		for _, inner := range invocation.SubInvocations {
			visit(inner)
		}
	}
	for _, envelope := range envelopes {
		for _, entry := range envelope.Tx.Operations[0].Body.InvokeHostFunctionOp.Auth {
			visit(entry.RootInvocation)
		}
	}
	return counts
}

// listAuthorizers returns the addresses that can have authorized a call in one of
// envelopes: its sources, the signers of its authorization entries, and the contracts of its footprint.
func listAuthorizers(envelopes []*xdr.TransactionV1Envelope) (addresses []xdr.ScAddress) {
	add := func(address xdr.ScAddress) {
		if !slices.ContainsFunc(addresses, address.Equals) {
			addresses = append(addresses, address)
		}
	}
	for _, envelope := range envelopes {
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
