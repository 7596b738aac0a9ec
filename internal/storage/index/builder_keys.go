package index

import (
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// This file holds the key rules. A change to the keys that it adds needs a new KeyRulesVersion.

// ledgerKeys is the state of a Builder that avoids hashing a key twice for one
// ledger. An account changes at least twice for each transaction.
type ledgerKeys struct {
	sequence       chain.Sequence
	envelopes      [][]byte
	recentKeys     [256][]byte
	recentAccounts [256]recentAccount
	assets         map[string]*assetState
}

type recentAccount struct {
	account [32]byte
	ledger  chain.Sequence
}

type assetState struct {
	eventKey Key
	ledger   chain.Sequence // the last for which eventKey was added
}

// AddLedger adds the keys of ledger.
func (b *Builder) AddLedger(ledger *chain.Ledger) error { return b.AddAndVisitLedger(ledger, nil) }

// AddAndVisitLedger is AddLedger, and also passes each change of the meta to visitChange, which may be nil.
func (b *Builder) AddAndVisitLedger(ledger *chain.Ledger, visitChange func(*ledgerview.Change)) error {
	b.sequence = ledger.Sequence
	entryCount := len(b.entries)
	err := ledgerview.VisitHashes(ledger.Results, func(hash chain.Hash) { b.addKey(NewTransactionKey(hash)) })
	if err == nil {
		b.envelopes, err = archive.AppendEnvelopes(b.envelopes[:0], ledger.Transactions)
	}
	for i := 0; err == nil && i < len(b.envelopes); i++ {
		err = b.addEnvelope(b.envelopes[i], ledger.Meta != nil)
	}
	clear(b.envelopes)
	if err == nil && ledger.Meta != nil {
		err = ledgerview.VisitLedgerMeta(ledger.Meta, ledgerview.MetaVisitor{VisitEvent: b.addEvent, VisitChange: func(change *ledgerview.Change) {
			if b.addChange(change); visitChange != nil {
				visitChange(change)
			}
		}})
	}
	if len(b.entries) > entryCount {
		clear(b.recentKeys[:])
	}
	if err != nil {
		return fmt.Errorf("index ledger %d: %w", ledger.Sequence, err)
	}
	return nil
}

func (b *Builder) addKey(key Key) { b.entries = append(b.entries, Entry{Key: key, Ledger: b.sequence}) }

// addEnvelope adds the keys of statements and events only if hasMeta, since both need meta.
func (b *Builder) addEnvelope(envelope []byte, hasMeta bool) error {
	if !hasMeta {
		return ledgerview.VisitParticipants(envelope, b.addAccount)
	}
	memo, err := ledgerview.GetMemo(envelope)
	if err != nil {
		return err
	}
	b.addAsset([]byte(ledgerview.NativeAsset)) // of the fee
	return ledgerview.VisitEnvelope(envelope, ledgerview.EnvelopeVisitor{
		VisitOperation: b.addOperation,
		VisitAccount: func(account ledgerview.Account) {
			b.addAccount(account.Key)
			if memo != "" {
				b.addKey(NewMemoKey(account.Key, memo))
			}
			if account.IsMuxed {
				b.addKey(NewMuxedKey(account.Key, account.MuxedID))
			}
		},
	})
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
		b.addAccount(owner)
	}
	if change.IsCreation && entryType == xdr.LedgerEntryTypeTrustline {
		b.addKey(newHolderKey(change.Key))
	}
	if entryType != xdr.LedgerEntryTypeAccount {
		change.VisitAssets(b.addAsset)
	}
	slot := &b.recentKeys[change.Key[min(8, len(change.Key)-1)]^change.Key[3]]
	if string(*slot) != string(change.Key) {
		*slot = change.Key
		b.addKey(NewEntryKey(change.Key))
	}
}

func (b *Builder) addEvent(_ int, event xdr.ContractEventView) {
	if contractID, isPresent := event.MustContractId().MustUnwrap(); isPresent {
		b.addKey(NewContractKey(chain.Hash(contractID.MustRaw())))
	}
	topicCount := 0
	for topic := range event.MustBody().MustV0().MustTopics().MustIter() {
		if topicCount++; topicCount <= maxIndexedTopics {
			b.addKey(newTopicKey(topic.MustRaw()))
		}
	}
	if recipient, isFound := ledgerview.GetMuxedRecipient(event); isFound {
		b.addKey(NewMuxedKey(recipient.Key, recipient.MuxedID))
	}
}

func (b *Builder) addAccount(account [32]byte) {
	current := recentAccount{account, b.sequence}
	if slot := &b.recentAccounts[account[0]]; *slot != current {
		*slot = current
		b.addKey(NewAccountKey(account))
	}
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
