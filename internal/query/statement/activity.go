// Package statement turns the movements of ledgers into the rows of one account's
// statement, and proves that they add up to the balances in the meta.
package statement

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/amount"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// The types of rows that are no movement of the transaction.
const (
	TypeOpeningBalance movement.Type = "opening_balance"
	TypeClosingBalance movement.Type = "closing_balance"
	// TypeAdjustment is a change of balance that no operation explains, as in the bugs before protocol 8.
	TypeAdjustment movement.Type = "adjustment"
)

// Row is one line of a statement.
type Row struct {
	Ledger         chain.Sequence
	CloseTime      int64
	Hash           chain.Hash // of the transaction; zero for an opening or closing balance
	OperationIndex int        // zero-based, or -1
	Type           movement.Type
	Asset          ledgerview.Asset
	Amount         int64 // signed stroops
	Balance        int64 // after the row
	Counterparty   movement.Address
	// Memo is that of getOwnMemo, unless the event of a token has one for its recipient.
	Memo string
	// MuxedID is that of the account's own side.
	MuxedID uint64
	IsMuxed bool
	// HasNoBalance marks an issuer's movement of its own asset, and the elements of Activity.OtherPayments.
	HasNoBalance bool
	// LargeAmount and LargeBalance, unless empty, replace Amount and Balance. They are decimals of any size, for what contracts can hold.
	LargeAmount, LargeBalance string
	// Token, unless zero, replaces Asset.
	Token movement.Address
}

// HasAmount reports whether Amount is valid. An opening or closing balance has none, and a failed payment may have none.
func (r *Row) HasAmount() bool {
	return r.Type != TypeOpeningBalance && r.Type != TypeClosingBalance && (r.Amount != 0 || !r.HasNoBalance)
}

// Scope selects the activity of an account. By default that is the changes of its balances.
type Scope struct {
	Account [32]byte
	// HasIssuerRows adds the movements of the assets that the account issues.
	HasIssuerRows bool
	// HasRedemptions adds those of them that others pay to the account.
	HasRedemptions bool
	// IssuedAssetName, if not nil, adds the contract events with that text, since they name an issuer only within CODE:ISSUER.
	IssuedAssetName []byte
	// HasOtherPayments fills Activity.OtherPayments.
	HasOtherPayments bool
}

func (s *Scope) mayInclude(transaction *ledgerview.Transaction) bool {
	return transaction.MayAffectAccount(s.Account) || (s.IssuedAssetName != nil && bytes.Contains(transaction.Meta, s.IssuedAssetName))
}

// posting is a row whose balance is not known yet.
type posting struct {
	Row
	// isCheck marks an adjustment by whatever is needed to reach Row.Balance, the balance in the meta.
	isCheck bool
	// isUncheckedDebit marks the debit of a payment of lumens to the account itself, whose credit
	// is the next posting. Such a payment succeeds with any amount, since it is not executed.
	isUncheckedDebit bool
}

// Activity is what one ledger did to one account. It does not retain the ledger.
type Activity struct {
	Ledger chain.Sequence
	// OtherPayments holds the payments that were addressed to the account, and that no row of their transaction shows as such.
	OtherPayments []Row
	// OmitsIssuerRows is true if Scope.HasIssuerRows would add a row.
	OmitsIssuerRows bool
	// OmittedTokens has the token of each of the account's movements of a SEP-41 token.
	OmittedTokens []chain.Hash
	postings      []posting
	// initial holds, for each changed asset, the balance before the ledger, or nil where the meta omits it.
	initial map[ledgerview.Asset]*int64
}

// HasClaim reports whether the account claimed balance in the activity.
func (a *Activity) HasClaim(balance movement.Address) bool {
	return slices.ContainsFunc(a.postings, func(current posting) bool {
		return current.Type == movement.TypeClaimClaimableBalance && current.Counterparty == balance
	})
}

// ExtractActivity returns the activity within scope of the transactions, with meta,
// of one ledger. Unlike Reconciler.AppendRows, it may run for many ledgers at once.
func ExtractActivity(scope Scope, ledger chain.Sequence, closeTime int64, transactions []ledgerview.Transaction,
	networkID chain.Hash) (*Activity, error) {
	var extractors []extractor
	activity, movementCount := &Activity{Ledger: ledger, initial: map[ledgerview.Asset]*int64{}}, 0
	for index := range transactions {
		stored := &transactions[index]
		if !scope.mayInclude(stored) {
			continue
		}
		transaction, err := movement.Parse(stored, networkID)
		if err != nil {
			return nil, fmt.Errorf("ledger %d: %w", ledger, err)
		}
		template := Row{Ledger: ledger, CloseTime: closeTime, Hash: stored.Hash}
		if template.Memo, err = getOwnMemo(stored.Envelope, movement.NewAccountAddress(scope.Account)); err != nil {
			return nil, fmt.Errorf("ledger %d: %w", ledger, err)
		}
		tokenMovements, err := listOwnTokenMovements(movement.NewAccountAddress(scope.Account), stored, networkID)
		if err != nil {
			return nil, fmt.Errorf("ledger %d: %w", ledger, err)
		}
		for _, current := range tokenMovements {
			activity.OmittedTokens = append(activity.OmittedTokens, current.Token)
		}
		if scope.HasOtherPayments {
			rows, err := listOtherPayments(scope.Account, transaction, template)
			if err != nil {
				return nil, fmt.Errorf("ledger %d: %w", ledger, err)
			}
			activity.OtherPayments = append(activity.OtherPayments, rows...)
		}
		extractors = append(extractors, extractor{
			activity, scope.Account, scope.HasIssuerRows, scope.HasRedemptions, template, transaction.Movements, transaction.Changes,
		})
		movementCount += len(transaction.Movements)
	}
	activity.postings = make([]posting, 0, movementCount+len(extractors))
	for _, lastStage := range []ledgerview.Stage{ledgerview.StageFee, ledgerview.StageAfterOperations, ledgerview.StageRefund} {
		for index := range extractors {
			extractors[index].addSteps(lastStage)
		}
	}
	return activity, nil
}

// getOwnMemo returns the memo of a transaction that names holder, since a taker's memo says nothing to the owner of an offer.
// A contract has no offers, and a call that moves its balance has that balance in its footprint.
func getOwnMemo(envelope []byte, holder movement.Address) (string, error) {
	memo, err := ledgerview.GetMemo(envelope)
	if memo == "" || err != nil || holder.IsContract() {
		return memo, err
	}
	if isNamed, err := ledgerview.HasParticipant(envelope, holder.Key); !isNamed {
		return "", err
	}
	return memo, nil
}

// step is a part of a transaction after which the meta states balances.
type step struct {
	stage          ledgerview.Stage
	operationIndex int // -1 outside StageOperation
}

func newStep(stage ledgerview.Stage, operationIndex int) step {
	if stage != ledgerview.StageOperation {
		operationIndex = -1
	}
	return step{stage, operationIndex}
}

func (s step) precedes(other step) bool {
	return s.stage < other.stage || (s.stage == other.stage && s.operationIndex < other.operationIndex)
}

// extractor consumes the movements and changes of one transaction, which are both ordered by step.
type extractor struct {
	*Activity
	account        [32]byte
	hasIssuerRows  bool
	hasRedemptions bool
	template       Row
	movements      []movement.Movement
	changes        []ledgerview.Change
}

// addSteps adds the remaining steps up to lastStage.
func (e *extractor) addSteps(lastStage ledgerview.Stage) {
	for {
		next := step{stage: ledgerview.StageUpgrade}
		if len(e.movements) > 0 {
			next = newStep(e.movements[0].Stage, e.movements[0].OperationIndex)
		}
		if len(e.changes) > 0 && newStep(e.changes[0].Stage, e.changes[0].OperationIndex).precedes(next) {
			next = newStep(e.changes[0].Stage, e.changes[0].OperationIndex)
		}
		if next.stage > lastStage {
			return
		}
		e.addStep(next)
	}
}

func (e *extractor) addStep(current step) {
	e.template.OperationIndex = current.operationIndex
	var movementCount, changeCount int
	for movementCount < len(e.movements) && newStep(e.movements[movementCount].Stage, e.movements[movementCount].OperationIndex) == current {
		movementCount++
	}
	for changeCount < len(e.changes) && newStep(e.changes[changeCount].Stage, e.changes[changeCount].OperationIndex) == current {
		changeCount++
	}
	movements, changes := movement.OrderByExecution(e.movements[:movementCount]), e.changes[:changeCount]
	e.movements, e.changes = e.movements[movementCount:], e.changes[changeCount:]
	start := len(e.postings)
	for index := range movements {
		e.addMovement(&movements[index], changes)
	}
	end := len(e.postings)
	for index := range changes {
		if owner, _ := ledgerview.GetOwner(changes[index].Key); owner == e.account && changes[index].ChangesBalance() {
			e.addCheck(&changes[index])
		}
	}
	// The movements of an asset whose balance did not change must cancel.
	for index := start; index < end; index++ {
		asset := e.postings[index].Asset
		if e.postings[index].HasNoBalance || slices.ContainsFunc(e.postings[end:], func(added posting) bool { return added.Asset == asset }) {
			continue
		}
		adjustment := posting{Row: e.template}
		adjustment.Type, adjustment.Asset = TypeAdjustment, asset
		for other := start; other < end; other++ {
			if e.postings[other].Asset == asset {
				adjustment.Amount -= e.postings[other].Amount
			}
		}
		if adjustment.Amount != 0 {
			e.postings = append(e.postings, adjustment)
		}
	}
}

// includesIssuerRow reports whether the scope has a movement of an asset that the account issues.
func (e *extractor) includesIssuerRow(current *movement.Movement) bool {
	return e.hasIssuerRows || (e.hasRedemptions && current.Event == movement.EventBurn)
}

// addMovement adds the account's sides of a movement, whose step made changes. An issuer has no balance of its own asset.
func (e *extractor) addMovement(current *movement.Movement, changes []ledgerview.Change) {
	isIssuer := current.Asset.IsIssuedBy(e.account)
	var largeAmount string
	if isIssuer && current.LargeAmount != nil {
		largeAmount = amount.String128(*current.LargeAmount)
	} else if current.Amount == 0 && current.Type != movement.TypeCreateAccount {
		return
	}
	isDebit, isCredit := current.From.IsAccount(e.account) && !current.SkipsDebit, current.To.IsAccount(e.account) && !current.SkipsCredit
	if !isDebit && !isCredit {
		return
	}
	if isIssuer && !e.includesIssuerRow(current) {
		e.OmitsIssuerRows = true
		return
	}
	newSide := func(own, other movement.Address, stroops int64) posting {
		row := e.template
		row.Type, row.Asset, row.Amount, row.Counterparty = current.Type, current.Asset, stroops, other
		row.MuxedID, row.IsMuxed = own.MuxedID, own.IsMuxed
		row.HasNoBalance = isIssuer
		return posting{Row: row}
	}
	debit, credit := newSide(current.From, current.To, -current.Amount), newSide(current.To, current.From, current.Amount)
	if largeAmount != "" {
		debit.LargeAmount, credit.LargeAmount = "-"+largeAmount, largeAmount
	}
	switch {
	case isDebit && isCredit:
		e.addSelfTransfer(debit, credit, changes)
	case isDebit:
		e.postings = append(e.postings, debit)
	default:
		e.postings = append(e.postings, credit)
	}
}

// addSelfTransfer adds both sides of a movement from the account to itself. A payment credits its destination
// first. That of an issued asset has no rows if it did not load the trust line, as before protocol 3.
func (e *extractor) addSelfTransfer(debit, credit posting, changes []ledgerview.Change) {
	switch key := ledgerview.EncodeBalanceKey(e.account, debit.Asset); {
	case debit.HasNoBalance:
		e.postings = append(e.postings, debit, credit)
	case debit.Type != movement.TypePayment || debit.Asset == ledgerview.NativeAsset:
		debit.isUncheckedDebit = debit.Type == movement.TypePayment
		e.postings = append(e.postings, debit, credit)
	case slices.ContainsFunc(changes, func(change ledgerview.Change) bool { return slices.Equal(change.Key, key) }):
		e.postings = append(e.postings, credit, debit)
	}
}

func (e *extractor) addCheck(change *ledgerview.Change) {
	check := posting{Row: e.template, isCheck: true}
	check.Type, check.Asset, check.Balance = TypeAdjustment, ledgerview.GetBalanceAsset(change.Key), ledgerview.GetBalance(change.Key, change.After)
	e.postings = append(e.postings, check)
	if _, isChanged := e.initial[check.Asset]; isChanged {
		return
	}
	if e.initial[check.Asset] = nil; change.HasPreviousState() {
		e.initial[check.Asset] = new(ledgerview.GetBalance(change.Key, change.Before))
	}
}
