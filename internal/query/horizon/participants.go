package horizon

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// This file has Horizon's rule for the accounts that list a record. It is narrower than that of the
// index and of /v1/, which also count crossed offers, inflation and the arguments of a contract call.

// accountVisitor may receive an account more than once.
type accountVisitor = func(account [32]byte)

// hasAccount reports whether account is nil, or visitAccounts visits it.
func hasAccount(account *[32]byte, visitAccounts func(accountVisitor)) bool {
	if account == nil {
		return true
	}
	isVisited := false
	visitAccounts(func(visited [32]byte) { isVisited = isVisited || visited == *account })
	return isVisited
}

func (t *parsedTransaction) isOperationSelected(index int, selection *Selection) bool {
	if !selection.IDs.contains(t.id+ID(index+1)) || (selection.Collection == Payments && !t.isPayment(index)) {
		return false
	}
	// Without meta, the only participants are the transaction's source and the accounts in the operation.
	if account := selection.Account; account != nil && t.whole == nil && t.source != *account &&
		!bytes.Contains(t.operations[index].encoded, account[:]) {
		return false
	}
	return hasAccount(selection.Account, func(visit accountVisitor) {
		t.visitOperationParticipants(index, visit)
		t.visitEventParticipants(visit)
	})
}

func (t *parsedTransaction) isPayment(index int) bool {
	switch t.operations[index].getType() {
	case xdr.OperationTypeCreateAccount, xdr.OperationTypePayment, xdr.OperationTypeAccountMerge,
		xdr.OperationTypePathPaymentStrictReceive, xdr.OperationTypePathPaymentStrictSend:
		return true
	case xdr.OperationTypeInvokeHostFunction:
		isOfCall := func(current movement.Movement) bool { return current.OperationIndex == index }
		return t.whole != nil && slices.ContainsFunc(t.whole.Movements, isOfCall)
	default:
		return false
	}
}

// visitParticipants visits the accounts that list the transaction.
func (t *parsedTransaction) visitParticipants(visit accountVisitor) {
	visit(t.source)
	visit(t.feeSource)
	for index := range t.operations {
		t.visitOperationParticipants(index, visit)
	}
}

// visitEventParticipants visits the accounts that a contract call debits or credits by the events of asset contracts.
// They list the operation. They list the transaction only if the call can write one of their entries, which an issuer's is not.
func (t *parsedTransaction) visitEventParticipants(visit accountVisitor) {
	if t.whole == nil || t.operations[0].getType() != xdr.OperationTypeInvokeHostFunction {
		return
	}
	for index := range t.whole.Movements {
		current := &t.whole.Movements[index]
		isDebit := current.Type != movement.TypeContractMint
		isCredit := current.Type == movement.TypeContractMint || current.Type == movement.TypeContractTransfer
		if current.OperationIndex == 0 && isDebit && current.From.Kind == strkey.VersionByteAccountID {
			visit(current.From.Key)
		}
		if isCredit && current.To.Kind == strkey.VersionByteAccountID {
			visit(current.To.Key)
		}
	}
}

// visitOperationParticipants visits the accounts that list both the operation with index and its transaction.
func (t *parsedTransaction) visitOperationParticipants(index int, visit accountVisitor) {
	visit(t.getOperationSource(index))
	if sponsor, isPresent := t.sponsors[index]; isPresent {
		visit(sponsor)
	}
	current := &t.operations[index]
	if current.getType() != xdr.OperationTypeInvokeHostFunction {
		ledgerview.VisitCounterparties(current.body, func(account ledgerview.Account) { visit(account.Key) })
	}
	switch {
	case t.whole == nil:
	case current.getType() == xdr.OperationTypeEndSponsoringFutureReserves:
		if sponsor, isFound := t.whole.FindOpenSponsor(index, t.getOperationSource(index)); isFound {
			visit(sponsor.Key)
		}
	case current.getType() == xdr.OperationTypeInvokeHostFunction:
		for _, owner := range t.footprintOwners {
			visit(owner)
		}
	}
}

// findCallParticipants sets t.footprintOwners.
func (t *parsedTransaction) findCallParticipants() error {
	return ledgerview.VisitWritableKeys(t.stored.Envelope, func(key []byte) {
		if owner, hasOwner := ledgerview.GetOwner(key); hasOwner {
			t.footprintOwners = append(t.footprintOwners, owner)
		}
	})
}

// findSponsors sets t.sponsors. Of an operation's changes, the one with the lowest key decides.
func (t *parsedTransaction) findSponsors() error {
	var decidingKey []byte
	for changeIndex := range t.whole.Changes {
		change := &t.whole.Changes[changeIndex]
		if change.Stage != ledgerview.StageOperation || !t.canHaveNewSponsor(change) {
			continue
		}
		if _, isFound := t.sponsors[change.OperationIndex]; isFound && bytes.Compare(decidingKey, change.Key) <= 0 {
			continue
		}
		sponsor, err := t.findNewSponsor(change)
		if err != nil {
			return fmt.Errorf("read sponsor of operation %d of transaction %s: %w", change.OperationIndex, t.stored.Hash, err)
		}
		if sponsor == nil {
			continue
		}
		if t.sponsors == nil {
			t.sponsors = map[int][32]byte{}
		}
		t.sponsors[change.OperationIndex] = *sponsor.Ed25519
		decidingKey = change.Key
	}
	return nil
}

// canHaveNewSponsor reports whether the envelope lets an operation's change set a sponsor. Before protocol 14 no envelope
// opens a sponsorship, and nothing proves the sponsors in the meta.
func (t *parsedTransaction) canHaveNewSponsor(change *ledgerview.Change) bool {
	owner, hasOwner := ledgerview.GetOwner(change.Key)
	if !hasOwner {
		return change.GetEntryType() == xdr.LedgerEntryTypeClaimableBalance
	}
	_, isOpen := t.whole.FindOpenSponsor(change.OperationIndex, owner)
	return isOpen
}

// findNewSponsor returns the sponsor of the entry that change creates, or the new sponsor of the signer that its operation sets, or nil.
func (t *parsedTransaction) findNewSponsor(change *ledgerview.Change) (*xdr.AccountId, error) {
	var before, after xdr.LedgerEntry
	if change.IsCreation {
		err := after.UnmarshalBinary(change.After)
		return after.SponsoringID(), err
	}
	options := t.whole.Envelope.Operations()[change.OperationIndex].Body.SetOptionsOp
	owner, _ := ledgerview.GetOwner(change.Key)
	isAccountUpdate := change.GetEntryType() == xdr.LedgerEntryTypeAccount && change.Before != nil && change.After != nil
	if options == nil || options.Signer == nil || !isAccountUpdate || owner != t.getOperationSource(change.OperationIndex) {
		return nil, nil
	}
	if err := errors.Join(before.UnmarshalBinary(change.Before), after.UnmarshalBinary(change.After)); err != nil {
		return nil, err
	}
	previous := movement.FindSignerSponsor(before.Data.Account, options.Signer.Key)
	sponsor := movement.FindSignerSponsor(after.Data.Account, options.Signer.Key)
	if previous != nil && sponsor != nil && previous.Equals(*sponsor) {
		return nil, nil
	}
	return sponsor, nil
}
