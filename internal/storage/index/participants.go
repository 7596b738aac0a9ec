package index

import (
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
// that succeeds with write access to its data. NewContractKey has the events that it emits, and NewContractTopicKey those that name it.
func NewContractAccountKey(contractID chain.Hash) Key { return newFlaggedKey(contractID, flagContract) }

// outcome is what the result and the hashed events say about a transaction.
type outcome uint8

const (
	outcomeSuccess outcome = 1 << iota
	outcomeAssetEvent

	// outcomeUnknown gives every flag that another outcome does.
	outcomeUnknown = outcomeSuccess | outcomeAssetEvent
)

// getFlags returns the flags of a participant with role.
func (o outcome) getFlags(role Role) Flags {
	flags := Flags(role<<1 - 1)
	if o&outcomeSuccess != 0 {
		flags |= flags << successShift
	}
	return flags
}

// getCallFlags returns the flags of a participant of a contract call, which is a payment if it has the event of an asset.
func (o outcome) getCallFlags() Flags {
	if o&outcomeAssetEvent != 0 {
		return o.getFlags(RolePayment)
	}
	return o.getFlags(RoleOperation)
}

// participantState matches envelopes to outcomes by their hashes, as readers do, so that no unproven change decides a flag.
type participantState struct {
	outcomes []outcome // in apply order
	// indexes has the first index in outcomes of each transaction hash.
	indexes map[chain.Hash]int
	// transactionIndex is that of the transaction whose meta is being visited.
	transactionIndex int

	current outcome    // of the envelope that is being visited
	named   [][32]byte // the accounts that it has named since its last operation
	// sponsors has the sources of its operations that begin a sponsorship.
	sponsors [][32]byte
}

func (p *participantState) startLedger() {
	if clear(p.indexes); p.indexes == nil {
		p.indexes = map[chain.Hash]int{}
	}
	p.outcomes, p.named = p.outcomes[:0], p.named[:0]
}

func (p *participantState) addResult(transaction *ledgerview.Transaction) {
	var current outcome
	if transaction.IsSuccessful() {
		current = outcomeSuccess
	}
	p.outcomes = append(p.outcomes, current)
	if first, isRepeated := p.indexes[transaction.Hash]; isRepeated { // A set can hold one transaction with different signatures.
		p.outcomes[first], p.outcomes[len(p.outcomes)-1] = outcomeUnknown, outcomeUnknown
	} else {
		p.indexes[transaction.Hash] = transaction.Index
	}
}

// addAssetEvent marks the transaction whose meta is being visited.
func (p *participantState) addAssetEvent() {
	if p.transactionIndex < len(p.outcomes) {
		p.outcomes[p.transactionIndex] |= outcomeAssetEvent
	}
}

// selectOutcome sets p.current, unless no result has hash.
func (p *participantState) selectOutcome(hash chain.Hash) {
	if index, isFound := p.indexes[hash]; isFound {
		p.current = p.outcomes[index]
	}
}

// selectOutcomeAt sets p.current, unless there is no result with applyIndex.
func (p *participantState) selectOutcomeAt(applyIndex int) {
	if uint(applyIndex) < uint(len(p.outcomes)) {
		p.current = p.outcomes[applyIndex]
	}
}

// addSponsor adds the sponsor of a new claimable balance. A revocation of pool shares creates it for the sponsor
// of their trust line, whom the envelope does not name.
func (b *Builder) addSponsor(change *ledgerview.Change) {
	if !change.IsCreation || change.GetEntryType() != xdr.LedgerEntryTypeClaimableBalance {
		return
	}
	if sponsor := ledgerview.GetSponsor(change.After); sponsor != nil {
		b.addAccount([32]byte(sponsor), outcomeSuccess.getFlags(RoleOperation))
	}
}

// addWritableKey adds the owner of an entry that a successful contract transaction can write.
func (b *Builder) addWritableKey(key []byte) {
	if owner, hasOwner := ledgerview.GetOwner(key); hasOwner {
		b.addAccount(owner, b.participants.current.getCallFlags())
	} else if contractID, isContractData := ledgerview.GetDataContract(key); isContractData {
		b.addAccount(contractID, flagContract)
	}
}

// addSources adds the fee source and the source of an envelope.
func (b *Builder) addSources([32]byte) {
	state := &b.participants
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
		flags = state.current.getCallFlags()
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
		b.participants.addAssetEvent()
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
