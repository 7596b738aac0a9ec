package effects

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// This file proves which entries exist at each step. Only an operation that names an entry creates or removes it, and
// must leave it as its envelope says. The state before the ledger is proven, so every later step follows by induction.

// checkSteps requires that each change is one that its step can make, and checks
// the changes from which a reply takes a value that the result lacks.
func (c *checker) checkSteps(transaction *movement.Transaction) error {
	for index := range transaction.Changes {
		if change := &transaction.Changes[index]; change.Stage != ledgerview.StageOperation {
			if err := c.checkOutsideOperations(transaction, change); err != nil {
				return fmt.Errorf("%s: %w", newStep(change.Stage, 0), err)
			}
		}
	}
	if c.version < VersionWithExactBalances || !transaction.Result.Successful() {
		return nil
	}
	operations, remaining := transaction.Envelope.Operations(), transaction.Changes
	for index := range operations {
		current := operation{checker: c, transaction: transaction, index: index, body: &operations[index].Body}
		current.changes, remaining = cutOperationChanges(remaining, index)
		if err := current.checkChanges(); err != nil {
			return fmt.Errorf("operation %d: %w", index, err)
		}
	}
	return nil
}

// cutOperationChanges takes changes in stored order that include none of an operation before operationIndex.
func cutOperationChanges(changes []ledgerview.Change, operationIndex int) (own, remaining []ledgerview.Change) {
	for len(changes) > 0 && changes[0].Stage < ledgerview.StageOperation {
		changes = changes[1:]
	}
	count := 0
	for count < len(changes) && changes[count].Stage == ledgerview.StageOperation && changes[count].OperationIndex == operationIndex {
		count++
	}
	return changes[:count], changes[count:]
}

func newImpossibleError(change *ledgerview.Change) error {
	return fmt.Errorf("it cannot make its change to %s", describeEntry(change))
}

// checkOutsideOperations requires that outside its operations a transaction only updates accounts.
func (c *checker) checkOutsideOperations(transaction *movement.Transaction, change *ledgerview.Change) error {
	switch {
	case change.GetEntryType() != xdr.LedgerEntryTypeAccount:
		return newImpossibleError(change)
	case c.version < VersionWithExactBalances:
		return nil
	case change.IsCreation || change.After == nil:
		return newImpossibleError(change)
	case change.Stage == ledgerview.StageBeforeOperations && change.HasPreviousState() && change.ChangesBalance():
		return newImpossibleError(change) // txChangesBefore of a fee bump can change one account twice, so two false amounts could cancel.
	case c.version < versionWithSponsors:
		return nil
	}
	return checkSigners(change, func(key xdr.SignerKey, exists bool) bool { return !exists && isPreauthorization(transaction, key) })
}

// operation is one operation of a successful transaction.
type operation struct {
	*checker
	transaction *movement.Transaction
	index       int
	body        *xdr.OperationBody
	changes     []ledgerview.Change
	// targetKey is that of getTarget.
	targetKey []byte
}

func (o *operation) getSource() [32]byte { return o.transaction.GetOperationSource(o.index).Key }

func (o *operation) isRevocation() bool {
	return o.body.Type == xdr.OperationTypeAllowTrust || o.body.Type == xdr.OperationTypeSetTrustLineFlags
}

func (o *operation) listChanges(entryType xdr.LedgerEntryType) []*ledgerview.Change {
	return slices.Collect(o.transaction.ListChanges(o.index, entryType))
}

func (o *operation) checkChanges() error {
	if ledgerview.IsSorobanOperation(o.body.Type) {
		return o.checkFootprint()
	}
	var exists bool
	o.targetKey, exists = o.getTarget()
	isTarget := func(change ledgerview.Change) bool { return o.isTarget(&change) && (change.After != nil) == exists }
	if o.targetKey != nil && !slices.ContainsFunc(o.changes, isTarget) {
		target := &ledgerview.Change{Key: o.targetKey}
		return fmt.Errorf("its meta lacks the change of %s that its envelope and result state", describeEntry(target))
	}
	for index := range o.changes {
		change := &o.changes[index]
		if !o.isPossible(change) {
			return newImpossibleError(change)
		}
		if err := o.checkAttributes(change); err != nil {
			return err
		}
	}
	return cmp.Or(o.checkPools(), o.followNewLines())
}

// checkFootprint requires that a Soroban operation changes only TTLs and the entries of its read-write footprint, and removes no
// account or trust line. Such operations follow all classic ones, so the state after the ledger proves each creation of those.
// Replies take only balances from their changes, so nothing else of a value needs a proof.
func (o *operation) checkFootprint() error {
	o.writableKeys = o.writableKeys[:0]
	addKey := func(key []byte) { o.writableKeys = append(o.writableKeys, key) }
	if err := ledgerview.VisitWritableKeys(o.transaction.Stored.Envelope, addKey); err != nil {
		return err
	}
	for index := range o.changes {
		change := &o.changes[index]
		isOwn := func(key []byte) bool { return bytes.Equal(key, change.Key) }
		if change.GetEntryType() != xdr.LedgerEntryTypeTtl && !slices.ContainsFunc(o.writableKeys, isOwn) {
			return newImpossibleError(change)
		}
		if change.After == nil && ledgerview.IsBalanceKey(change.Key) {
			return newImpossibleError(change)
		}
	}
	return nil
}

func (o *operation) isTarget(change *ledgerview.Change) bool {
	return bytes.Equal(change.Key, o.targetKey)
}

// isPossible reports whether a classic operation can create, update or remove the entry of change.
func (o *operation) isPossible(change *ledgerview.Change) bool {
	isRemoval := change.After == nil
	isUpdate := !change.IsCreation && !isRemoval
	switch change.GetEntryType() {
	case xdr.LedgerEntryTypeAccount, xdr.LedgerEntryTypeData:
		return isUpdate || o.isTarget(change)
	case xdr.LedgerEntryTypeTrustline:
		return isUpdate || o.isTarget(change) || isRemoval && o.isRevocation() && isShareLine(change.Key)
	case xdr.LedgerEntryTypeOffer:
		return !change.IsCreation || o.isTarget(change)
	case xdr.LedgerEntryTypeClaimableBalance: // checkBalances compares the ID, the asset and the amount of one that is not empty.
		return o.isTarget(change) || change.IsCreation && o.isRevocation() && getClaimableAmount(change.After) > 0
	case xdr.LedgerEntryTypeLiquidityPool:
		return isUpdate || bytes.Equal(o.targetKey, getShareLineKey(o.getSource(), getEntryID(change))) || isRemoval && o.isRevocation()
	default:
		return false
	}
}

func getClaimableAmount(entry []byte) int64 {
	return xdr.LedgerEntryView(entry).MustData().MustClaimableBalance().MustAmount().MustValue()
}

// getTarget returns the LedgerKey of the entry that a classic operation must change, or nil, and whether it exists afterwards.
// It leaves out an entry whose change no reply reads, or that checkBalances requires.
func (o *operation) getTarget() (key []byte, exists bool) {
	switch body := o.body; body.Type {
	case xdr.OperationTypeCreateAccount:
		return ledgerview.EncodeBalanceKey(*body.CreateAccountOp.Destination.Ed25519, ledgerview.NativeAsset), true
	case xdr.OperationTypeAccountMerge:
		return ledgerview.EncodeBalanceKey(o.getSource(), ledgerview.NativeAsset), false
	case xdr.OperationTypeChangeTrust:
		return ledgerview.EncodeBalanceKey(o.getSource(), getLineAsset(body.ChangeTrustOp.Line)), body.ChangeTrustOp.Limit > 0
	case xdr.OperationTypeAllowTrust, xdr.OperationTypeSetTrustLineFlags:
		trustor, asset := o.transaction.GetAuthorizationTarget(o.index)
		return ledgerview.EncodeBalanceKey(trustor.Key, asset), true
	case xdr.OperationTypeManageData:
		data := xdr.LedgerKeyData{AccountId: newAccountID(o.getSource()), DataName: body.ManageDataOp.DataName}
		return encodeKey(xdr.LedgerKey{Type: xdr.LedgerEntryTypeData, Data: &data}), body.ManageDataOp.DataValue != nil
	case xdr.OperationTypeManageSellOffer, xdr.OperationTypeCreatePassiveSellOffer, xdr.OperationTypeManageBuyOffer:
		return o.getCreatedOfferKey(), true
	case xdr.OperationTypeCreateClaimableBalance:
		return ledgerview.EncodeClaimableBalanceKey(*o.getResult().CreateClaimableBalanceResult.BalanceId.V0), true
	case xdr.OperationTypeClaimClaimableBalance:
		return ledgerview.EncodeClaimableBalanceKey(*body.ClaimClaimableBalanceOp.BalanceId.V0), false
	case xdr.OperationTypeClawbackClaimableBalance:
		return ledgerview.EncodeClaimableBalanceKey(*body.ClawbackClaimableBalanceOp.BalanceId.V0), false
	case xdr.OperationTypePayment:
		return o.getOwnLineKey(body.PaymentOp), true
	case xdr.OperationTypeSetOptions:
		if body.SetOptionsOp.Signer != nil && o.version >= versionWithSponsors {
			return ledgerview.EncodeBalanceKey(o.getSource(), ledgerview.NativeAsset), true
		}
	case xdr.OperationTypeRevokeSponsorship:
		if key := body.RevokeSponsorshipOp.LedgerKey; key != nil {
			return encodeKey(*key), true
		}
	}
	return nil, false
}

func (o *operation) getResult() *xdr.OperationResultTr {
	results, _ := o.transaction.Result.OperationResults() // The parser has found one of its type for each operation.
	return results[o.index].Tr
}

func (o *operation) getCreatedOfferKey() []byte {
	success := movement.GetOfferResult(o.getResult())
	if success == nil || success.Offer.Effect != xdr.ManageOfferEffectManageOfferCreated {
		return nil
	}
	return ledgerview.EncodeOfferKey(o.getSource(), int64(success.Offer.Offer.OfferId))
}

// getOwnLineKey returns the trust line of a payment to its own source, or nil. A statement has its rows only if that line has a change.
func (o *operation) getOwnLineKey(payment *xdr.PaymentOp) []byte {
	source := o.getSource()
	if movement.NewMuxedAddress(payment.Destination).Key != source {
		return nil
	}
	if asset := ledgerview.NewAsset(payment.Asset); asset.IsIssued() && !asset.IsIssuedBy(source) {
		return ledgerview.EncodeBalanceKey(source, asset)
	}
	return nil
}

func newAccountID(account [32]byte) xdr.AccountId {
	return xdr.AccountId{Ed25519: new(xdr.Uint256(account))}
}

func encodeKey(key xdr.LedgerKey) []byte {
	encoded, _ := key.MarshalBinary() // Every field was decoded from XDR.
	return encoded
}

func getLineAsset(line xdr.ChangeTrustAsset) ledgerview.Asset {
	if line.LiquidityPool == nil {
		return ledgerview.NewAsset(line.ToAsset())
	}
	parameters := line.LiquidityPool.ConstantProduct
	id, _ := xdr.NewPoolId(parameters.AssetA, parameters.AssetB, parameters.Fee) // The operation succeeded, so its assets are in order.
	return ledgerview.NewPoolShareAsset(id)
}
