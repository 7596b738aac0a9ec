package index

import (
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// Role is what an account participates in, by Horizon's rule. Each role implies the ones before it.
type Role Flags

// The roles.
const (
	RoleTransaction Role = 1 << iota
	RoleOperation
	RolePayment
)

// The flags of an account's entry are its roles in any transaction of the ledger, its roles in a successful one, and these.
const (
	successShift = 3
	// flagHistory marks the entries of NewAccountKey.
	flagHistory Flags = 1 << 6
	// flagContract marks the entries of NewContractAccountKey.
	flagContract Flags = 1 << 7
)

// NewParticipantKey returns the key of the ledgers in which account has one role in a transaction, which must be
// successful unless includesFailed. Its ledgers are a close superset; the caller applies Horizon's exact rule.
func NewParticipantKey(account [32]byte, role Role, includesFailed bool) Key {
	if includesFailed {
		return newFlaggedKey(account, Flags(role))
	}
	return newFlaggedKey(account, Flags(role)<<successShift)
}

// NewContractAccountKey returns the key of the ledgers with an operation that invokes a contract directly, or
// with a change of its data. NewContractKey has the events that it emits, and NewContractTopicKey those that name it.
func NewContractAccountKey(contractID chain.Hash) Key { return newFlaggedKey(contractID, flagContract) }

// outcome is what the result and the meta say about a transaction.
type outcome uint8

const (
	outcomeSuccess outcome = 1 << iota
	// outcomeContractCall is that of a successful call.
	outcomeContractCall
	outcomeAssetEvent
)

// getFlags returns the flags of a participant with role.
func (o outcome) getFlags(role Role) Flags {
	flags := Flags(role<<1 - 1)
	if o&outcomeSuccess != 0 {
		flags |= flags << successShift
	}
	return flags
}

// participantState matches envelopes to outcomes without hashing them. Every applied transaction changes its
// source account before its operations, so an envelope gets the outcomes of all transactions that change its source there.
type participantState struct {
	hasMeta  bool
	outcomes []outcome // in apply order
	// bySource is keyed by the first word of an account. A collision only adds candidates.
	bySource map[uint64]outcome
	// sources has the keys of bySource that the transaction with transactionIndex has changed.
	sources          []uint64
	transactionIndex int

	current outcome    // of the envelope that is being visited
	named   [][32]byte // the accounts that it has named since its last operation
	// sponsors has the sources of its operations that begin a sponsorship.
	sponsors [][32]byte
}

func (p *participantState) startLedger(hasMeta bool) {
	if clear(p.bySource); p.bySource == nil {
		p.bySource = map[uint64]outcome{}
	}
	*p = participantState{
		hasMeta: hasMeta, outcomes: p.outcomes[:0], bySource: p.bySource, sources: p.sources[:0], named: p.named[:0], sponsors: p.sponsors,
	}
}

func (p *participantState) addResult(transaction *ledgerview.Transaction) {
	// The type of the first operation follows feeCharged, the code, the count and that operation's code.
	result, typeOffset := transaction.Result, 8+4+4+4
	if !transaction.InnerHash.IsZero() {
		typeOffset += len(chain.Hash{}) + 8 + 4
	}
	switch {
	case !transaction.IsSuccessful():
		p.outcomes = append(p.outcomes, 0)
	case len(result) >= typeOffset+4 && binary.BigEndian.Uint32(result[typeOffset:]) == uint32(xdr.OperationTypeInvokeHostFunction):
		p.outcomes = append(p.outcomes, outcomeSuccess|outcomeContractCall)
	default:
		p.outcomes = append(p.outcomes, outcomeSuccess)
	}
}

func getSourceKey(account *[32]byte) uint64 { return binary.LittleEndian.Uint64(account[:]) }

// addChangedParticipant records the sources of a transaction, and adds the owners of what a contract call changes.
func (b *Builder) addChangedParticipant(change *ledgerview.Change) {
	state := &b.participants
	if change.Stage > ledgerview.StageOperation || change.TransactionIndex >= len(state.outcomes) {
		return
	}
	if state.transactionIndex != change.TransactionIndex {
		state.transactionIndex, state.sources = change.TransactionIndex, state.sources[:0]
	}
	owner, hasOwner := ledgerview.GetOwner(change.Key)
	switch current := state.outcomes[change.TransactionIndex]; {
	case change.GetEntryType() == xdr.LedgerEntryTypeContractData:
		const idOffset = 8 // after the types of the entry and of the address
		if binary.BigEndian.Uint32(change.Key[4:]) == uint32(xdr.ScAddressTypeScAddressTypeContract) {
			b.addAccount([32]byte(change.Key[idOffset:]), flagContract)
		}
	case change.IsCreation && change.GetEntryType() == xdr.LedgerEntryTypeClaimableBalance:
		// A revocation of pool shares creates it for the sponsor of their trust line, whom the envelope does not name.
		if extension := xdr.LedgerEntryView(change.After).MustExt(); extension.MustV() == 1 {
			if sponsor, isPresent := extension.MustV1().MustSponsoringId().MustUnwrap(); isPresent {
				b.addAccount([32]byte(sponsor.MustEd25519().MustRaw()), current.getFlags(RoleOperation))
			}
		}
	case current == 0 || !hasOwner:
	case change.Stage < ledgerview.StageOperation:
		if source, count := getSourceKey(&owner), len(state.sources); count == 0 || state.sources[count-1] != source {
			state.sources = append(state.sources, source)
			state.bySource[source] |= current
		}
	case current&outcomeContractCall != 0:
		b.addAccount(owner, current.getFlags(RolePayment))
	}
}

// addSources adds the fee source and the source of an envelope.
func (b *Builder) addSources(source [32]byte) {
	state := &b.participants
	if state.current = state.bySource[getSourceKey(&source)]; !state.hasMeta {
		state.current = outcomeSuccess | outcomeAssetEvent
	}
	state.sponsors = state.sponsors[:0]
	b.addNamedAccounts(state.current.getFlags(RoleTransaction))
}

func (b *Builder) addNamedAccounts(flags Flags) {
	for _, account := range b.participants.named {
		b.addAccount(account, flags|flagHistory)
	}
	b.participants.named = b.participants.named[:0]
}

// addParticipants adds the accounts of one operation.
func (b *Builder) addParticipants(source [32]byte, body xdr.OperationBodyView) {
	state := &b.participants
	flags := state.current.getFlags(RoleOperation)
	switch body.MustType() {
	case xdr.OperationTypeCreateAccount:
		flags = state.current.getFlags(RolePayment)
		for _, sponsor := range state.sponsors {
			b.addAccount(sponsor, flags)
		}
	case xdr.OperationTypePayment, xdr.OperationTypePathPaymentStrictReceive, xdr.OperationTypePathPaymentStrictSend,
		xdr.OperationTypeAccountMerge:
		flags = state.current.getFlags(RolePayment)
	case xdr.OperationTypeBeginSponsoringFutureReserves:
		state.sponsors = append(state.sponsors, source)
	case xdr.OperationTypeCreateClaimableBalance:
		for claimant := range body.MustCreateClaimableBalanceOp().MustClaimants().MustIter() {
			b.addAccount([32]byte(claimant.MustV0().MustDestination().MustEd25519().MustRaw()), flags)
		}
	case xdr.OperationTypeRevokeSponsorship:
		if operation := body.MustRevokeSponsorshipOp(); operation.MustType() == xdr.RevokeSponsorshipTypeRevokeSponsorshipLedgerEntry {
			if owner, hasOwner := ledgerview.GetOwner(operation.MustLedgerKey().MustRaw()); hasOwner {
				b.addAccount(owner, flags)
			}
		}
	case xdr.OperationTypeInvokeHostFunction:
		b.addInvokedContract(body.MustInvokeHostFunctionOp().MustHostFunction())
		b.addNamedAccounts(0) // An argument or an authorization is no participation.
		if state.current&outcomeAssetEvent != 0 {
			flags = state.current.getFlags(RolePayment)
		}
	}
	b.addAccount(source, flags)
	b.addNamedAccounts(flags)
}

func (b *Builder) addInvokedContract(function xdr.HostFunctionView) {
	if function.MustType() != xdr.HostFunctionTypeHostFunctionTypeInvokeContract {
		return
	}
	if address := function.MustInvokeContract().MustContractAddress(); address.MustType() == xdr.ScAddressTypeScAddressTypeContract {
		b.addAccount([32]byte(address.MustContractId().MustRaw()), flagContract)
	}
}

// addTransfer adds the holders that a transfer, mint, burn or clawback event names: as participants of a
// payment if contractID is an asset's contract, and otherwise to the lists of that token.
func (b *Builder) addTransfer(contractID [32]byte, topics []xdr.ScValView) {
	if len(topics) < 2 || topics[0].MustType() != xdr.ScValTypeScvSymbol {
		return
	}
	name := topics[0].MustSym().MustValue()
	if string(name) != "transfer" && string(name) != "mint" && string(name) != "burn" && string(name) != "clawback" {
		return
	}
	isAsset := b.isAssetContract(contractID, topics[len(topics)-1])
	if isAsset {
		for _, source := range b.participants.sources {
			b.participants.bySource[source] |= outcomeAssetEvent
		}
	}
	if isAsset && len(topics) == maxIndexedTopics && string(name) != "transfer" {
		topics = topics[1:] // Before protocol 23 the administrator precedes the holder.
	}
	for _, topic := range topics[1:] {
		if topic.MustType() != xdr.ScValTypeScvAddress {
			continue
		}
		address := topic.MustAddress().MustRaw()
		holder := [32]byte(address[len(address)-32:])
		if !isAsset && topic.MustAddress().MustType() == xdr.ScAddressTypeScAddressTypeMuxedAccount {
			b.addKey(NewAccountTopicKey(holder)) // by which its history finds the event
		}
		if !isAsset {
			b.addTokenHolder(contractID, holder)
		} else if topic.MustAddress().MustType() != xdr.ScAddressTypeScAddressTypeContract {
			b.addAccount(holder, outcomeSuccess.getFlags(RolePayment))
		}
	}
}

// isAssetContract reports whether contractID is the contract of the asset that topic names, or of one that an earlier event named.
func (b *Builder) isAssetContract(contractID [32]byte, topic xdr.ScValView) bool {
	if topic.MustType() != xdr.ScValTypeScvString {
		return false
	}
	if _, isKnown := b.assetContracts[contractID]; isKnown {
		return true
	}
	asset, err := ledgerview.ParseAsset(string(topic.MustStr().MustValue()))
	if err != nil || asset.ComputeContractID(b.networkID) != contractID {
		return false
	}
	b.assetContracts[contractID] = struct{}{}
	return true
}
