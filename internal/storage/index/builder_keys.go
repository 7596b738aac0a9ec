package index

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// This file, participants.go and lists.go hold the key rules. A change to the keys that they add needs a new KeyRulesVersion.

// recentSlotCount is the size of the direct-mapped tables of ledgerKeys.
const recentSlotCount = 1024

// ledgerKeys is the state of a Builder that avoids hashing a key twice for one
// ledger. An account changes at least twice for each transaction.
type ledgerKeys struct {
	sequence       chain.Sequence
	envelopes      [][]byte
	applyIndexes   []int32                 // of envelopes, or nil
	memo           string                  // of the envelope that is being visited
	recentKeys     [recentSlotCount][]byte // of the present ledger
	usedKeySlots   []uint16
	recentAccounts [recentSlotCount]recentAccount
	assets         map[string]*assetState
	// assetContracts has the contracts with an event that named their asset.
	assetContracts map[[32]byte]struct{}
	participants   participantState
	netChanges     netChanges
}

// resetKeys keeps only the buffers of l.
func (l *ledgerKeys) resetKeys() {
	*l = ledgerKeys{
		envelopes: l.envelopes, usedKeySlots: l.usedKeySlots, participants: l.participants, netChanges: l.netChanges,
		assets: map[string]*assetState{}, assetContracts: map[[32]byte]struct{}{},
	}
}

// recentAccount keeps the key of an account across ledgers.
type recentAccount struct {
	account    [32]byte
	prefix     uint64         // of its NewAccountKey; 0 in an empty slot
	ledger     chain.Sequence // the last for which that key was added
	entryIndex uint32         // of that entry in Builder.entries
	// entryPrefix is that of the NewEntryKey of its account entry, or 0 before that has changed.
	entryPrefix uint64
	entryLedger chain.Sequence // the last for which that key was added
}

type assetState struct {
	eventKey Key
	ledger   chain.Sequence // the last for which eventKey was added
}

// SetApplyIndexes takes chain.Trace.ApplyIndexes of the next ledger, or nil. It saves hashing, and does not affect the run.
func (b *Builder) SetApplyIndexes(applyIndexes []int32) { b.applyIndexes = applyIndexes }

// AddLedger adds the keys of ledger.
func (b *Builder) AddLedger(ledger *chain.Ledger) error { return b.AddAndVisitLedger(ledger, nil) }

// AddAndVisitLedger is AddLedger, and also passes each change of the meta to visitChange, which may be nil.
func (b *Builder) AddAndVisitLedger(ledger *chain.Ledger, visitChange func(*ledgerview.Change)) error {
	b.sequence = ledger.Sequence
	if length := len(b.entries); cap(b.entries) < length+length/16 { // append grows a large slice by only a quarter
		b.entries = slices.Grow(b.entries, length)
	}
	b.participants.startLedger()
	err := ledgerview.VisitResults(ledger.Results, b.addResult)
	if err == nil && ledger.Meta != nil { // The events are part of the outcomes of the envelopes, so it goes first.
		visitor := ledgerview.MetaVisitor{VisitEvent: b.addEvent, VisitChange: func(change *ledgerview.Change) {
			if b.addChange(change); visitChange != nil {
				visitChange(change)
			}
		}}
		visitor.StartTransaction = func(index int) { b.participants.transactionIndex = index }
		err = cmp.Or(ledgerview.VisitLedgerMeta(ledger.Meta, visitor), b.netChanges.flush(b.addMember))
	}
	if err == nil {
		b.envelopes, err = archive.AppendEnvelopes(b.envelopes[:0], ledger.Transactions)
	}
	if err == nil && len(b.envelopes) > 0 {
		err = b.addEnvelopes(ledger.Meta != nil)
	}
	clear(b.envelopes)
	b.applyIndexes = nil
	for _, slot := range b.usedKeySlots {
		b.recentKeys[slot] = nil
	}
	b.usedKeySlots = b.usedKeySlots[:0]
	if err != nil {
		return fmt.Errorf("index ledger %d: %w", ledger.Sequence, err)
	}
	return nil
}

func (b *Builder) addKey(key Key) { b.entries = append(b.entries, newEntry(key, b.sequence)) }

func (b *Builder) addResult(transaction ledgerview.Transaction) {
	b.addKey(NewTransactionKey(transaction.Hash))
	if !transaction.InnerHash.IsZero() {
		b.addKey(NewTransactionKey(transaction.InnerHash))
	}
	b.participants.addResult(&transaction)
}

// addEnvelopes adds the keys of statements and events only if hasMeta, since both need meta.
func (b *Builder) addEnvelopes(hasMeta bool) (err error) {
	visitor := ledgerview.EnvelopeVisitor{VisitAccount: func(account ledgerview.Account) {
		b.participants.named = append(b.participants.named, account.Key)
		if hasMeta && b.memo != "" {
			b.addKey(NewMemoKey(account.Key, b.memo))
		}
		if hasMeta && account.IsMuxed {
			b.addKey(NewMuxedKey(account.Key, account.MuxedID))
		}
	}, StartOperations: b.addSources, VisitOperation: func(source [32]byte, body xdr.OperationBodyView) {
		if b.addParticipants(source, body); hasMeta {
			b.addOperation(body)
		}
	}}
	if hasMeta {
		b.addAsset([]byte(ledgerview.NativeAsset)) // of the fees
	}
	for setIndex, envelope := range b.envelopes {
		b.participants.current = outcomeUnknown
		if hasMeta {
			err = b.startEnvelope(setIndex)
		}
		if err = cmp.Or(err, ledgerview.VisitEnvelope(envelope, visitor)); err != nil {
			return err
		}
	}
	return nil
}

// startEnvelope finds the memo and the outcome of an envelope, and adds the keys of its footprint.
func (b *Builder) startEnvelope(setIndex int) (err error) {
	envelope := b.envelopes[setIndex]
	if b.memo, err = ledgerview.GetMemo(envelope); err != nil {
		return err
	}
	if len(b.applyIndexes) == len(b.envelopes) {
		b.participants.selectOutcomeAt(int(b.applyIndexes[setIndex]))
	} else {
		hash, err := archive.ComputeTransactionHash(b.networkID, envelope)
		if err != nil {
			return err
		}
		b.participants.selectOutcome(hash)
	}
	if b.participants.current&outcomeSuccess == 0 {
		return nil
	}
	return ledgerview.VisitWritableKeys(envelope, b.addWritableKey)
}

// addOperation adds the keys of the classic events that no change of an entry
// implies. An issuer's payment to itself changes none.
func (b *Builder) addOperation(body xdr.OperationBodyView) {
	switch body.MustType() {
	case xdr.OperationTypePayment:
		b.addAsset(body.MustPaymentOp().MustAsset().MustRaw())
	case xdr.OperationTypePathPaymentStrictReceive:
		b.addAsset(body.MustPathPaymentStrictReceiveOp().MustDestAsset().MustRaw())
	case xdr.OperationTypePathPaymentStrictSend:
		b.addAsset(body.MustPathPaymentStrictSendOp().MustDestAsset().MustRaw())
	case xdr.OperationTypeClawback, xdr.OperationTypeClawbackClaimableBalance:
		b.addKey(clawbackTopicKey)
	case xdr.OperationTypeAllowTrust, xdr.OperationTypeSetTrustLineFlags:
		b.addKey(authorizationTopicKey)
	}
}

func (b *Builder) addChange(change *ledgerview.Change) {
	owner, _ := ledgerview.GetOwner(change.Key)
	entryType := change.GetEntryType()
	if change.ChangesBalance() || entryType == xdr.LedgerEntryTypeOffer {
		b.addAccount(owner, flagHistory)
	}
	if entryType == xdr.LedgerEntryTypeAccount {
		b.addAccountEntry(owner, change.Key)
		return
	}
	b.addSponsor(change)
	b.netChanges.addChange(change)
	if change.IsCreation && entryType == xdr.LedgerEntryTypeTrustline {
		b.addKey(newHolderKey(change.Key))
	}
	slot := xxhash.Sum64(change.Key) % recentSlotCount
	isRepeated := string(b.recentKeys[slot]) == string(change.Key)
	// The asset of a trust line is part of its key; those of an offer can change within a ledger.
	if !isRepeated || entryType != xdr.LedgerEntryTypeTrustline {
		change.VisitAssets(b.addAsset)
	}
	if !isRepeated {
		b.recentKeys[slot], b.usedKeySlots = change.Key, append(b.usedKeySlots, uint16(slot))
		b.addKey(newEntryKey(change.Key, func(account [32]byte) uint64 { return b.findAccount(account).prefix }))
	}
}

// addAccountEntry adds the NewEntryKey of ledgerKey, the key of the entry of account.
func (b *Builder) addAccountEntry(account [32]byte, ledgerKey []byte) {
	slot := b.findAccount(account)
	if slot.entryPrefix == 0 {
		slot.entryPrefix = NewEntryKey(ledgerKey).Prefix
	}
	if slot.entryLedger != b.sequence {
		slot.entryLedger = b.sequence
		b.addKey(Key{Prefix: slot.entryPrefix})
	}
}

func (b *Builder) addEvent(_ int, event xdr.ContractEventView) {
	topics := make([]xdr.ScValView, 0, maxIndexedTopics)
	for topic := range event.MustBody().MustV0().MustTopics().MustIter() {
		if len(topics) < maxIndexedTopics {
			topics = append(topics, topic)
			b.addKey(newTopicKey(topic.MustRaw()))
		}
	}
	if contractID, isPresent := event.MustContractId().MustUnwrap(); isPresent {
		b.addKey(NewContractKey(chain.Hash(contractID.MustRaw())))
		b.addTransfer([32]byte(contractID.MustRaw()), topics)
	}
	if recipient, isFound := ledgerview.GetMuxedRecipient(event); isFound {
		b.addKey(NewMuxedKey(recipient.Key, recipient.MuxedID))
	}
}

// findAccount returns the slot of account, which replaces any other account there.
func (b *Builder) findAccount(account [32]byte) *recentAccount {
	slot := &b.recentAccounts[binary.BigEndian.Uint16(account[:])%recentSlotCount]
	order, known := binary.LittleEndian, &slot.account // The operator != would call a function.
	difference := (order.Uint64(known[0:]) ^ order.Uint64(account[0:])) | (order.Uint64(known[8:]) ^ order.Uint64(account[8:])) |
		(order.Uint64(known[16:]) ^ order.Uint64(account[16:])) | (order.Uint64(known[24:]) ^ order.Uint64(account[24:]))
	if difference != 0 || slot.prefix == 0 {
		*slot = recentAccount{account: account, prefix: computeAccountPrefix(account)}
	}
	return slot
}

func (b *Builder) addAccount(account [32]byte, flags Flags) {
	slot := b.findAccount(account)
	if slot.ledger != b.sequence {
		slot.ledger, slot.entryIndex = b.sequence, uint32(len(b.entries))
		b.entries = append(b.entries, Entry{Key: Key{Prefix: slot.prefix &^ droppedPrefixBits}, Ledger: b.sequence})
	}
	b.entries[slot.entryIndex].Flags |= flags
}

// addAsset adds the contract key under which the classic events of asset are found.
func (b *Builder) addAsset(asset []byte) {
	state := b.assets[string(asset)]
	if state == nil {
		state = &assetState{eventKey: NewContractKey(ledgerview.Asset(asset).ComputeContractID(b.networkID))}
		b.assets[string(asset)] = state
	}
	if state.ledger != b.sequence {
		state.ledger = b.sequence
		b.addKey(state.eventKey)
	}
}
