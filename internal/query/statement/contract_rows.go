package statement

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// This file has the rows of the balances that contracts keep: a contract's of an asset, and anyone's of a SEP-41 token.
// They have 128 bits, pay no fees, and change only in contract calls.

// ContractScope selects the rows of Holder: those of Token if that is set, and otherwise those of assets, for which Holder is a contract.
type ContractScope struct{ Holder, Token movement.Address }

// contractPosting is a row whose balance is not known yet.
type contractPosting struct {
	Row
	// contractID is that of the asset or the token.
	contractID chain.Hash
	// amount is signed. If Row.Type is TypeAdjustment, it is the balance to check against instead.
	amount *big.Int
}

// ContractActivity is what one ledger did within a ContractScope. It does not retain the ledger.
type ContractActivity struct {
	Ledger chain.Sequence
	// OmittedTokens has the token of each movement of the holder, unless the scope has a token.
	OmittedTokens []chain.Hash
	postings      []contractPosting
}

// ExtractContractActivity is ExtractActivity for a ContractScope.
func ExtractContractActivity(scope ContractScope, ledger chain.Sequence, closeTime int64, transactions []ledgerview.Transaction,
	networkID chain.Hash) (*ContractActivity, error) {
	activity := &ContractActivity{Ledger: ledger}
	for index := range transactions {
		stored := &transactions[index]
		template := Row{Ledger: ledger, CloseTime: closeTime, Hash: stored.Hash}
		tokenMovements, err := listOwnTokenMovements(scope.Holder, stored, networkID)
		if err == nil && stored.IsContractTransaction {
			template.Memo, err = getOwnMemo(stored.Envelope, scope.Holder)
		}
		if err == nil && stored.IsContractTransaction && !scope.Token.IsContract() {
			err = activity.addAssetMovements(scope.Holder, stored, template, networkID)
		}
		if err != nil {
			return nil, fmt.Errorf("ledger %d: %w", ledger, err)
		}
		for _, current := range tokenMovements {
			if !scope.Token.IsContract() {
				activity.OmittedTokens = append(activity.OmittedTokens, current.Token)
			} else if current.Token == scope.Token.Key {
				activity.postings = appendTokenSides(activity.postings, scope.Holder, template, &current)
			}
		}
	}
	activity.deriveCheckedBalances()
	return activity, nil
}

// deriveCheckedBalances gives each check the ledger's last balance less the movements that follow the check.
// Only that balance is proven, so a meta source could otherwise add adjustments that cancel.
func (a *ContractActivity) deriveCheckedBalances() {
	balances := map[chain.Hash]*big.Int{}
	for _, current := range a.postings {
		if current.Type == TypeAdjustment {
			balances[current.contractID] = current.amount
		}
	}
	for index, current := range slices.Backward(a.postings) {
		if balance := balances[current.contractID]; current.Type == TypeAdjustment {
			a.postings[index].amount = balance
		} else if balance != nil {
			balances[current.contractID] = new(big.Int).Sub(balance, current.amount)
		}
	}
}

// listOwnTokenMovements returns the movements of tokens from or to holder.
func listOwnTokenMovements(holder movement.Address, stored *ledgerview.Transaction, networkID chain.Hash) (
	[]movement.TokenMovement, error,
) {
	movements, err := movement.ListTokenMovements(stored, &holder.Key, networkID)
	return slices.DeleteFunc(movements, func(current movement.TokenMovement) bool {
		return current.Amount.Sign() == 0 || (current.From.Unmux() != holder && current.To.Unmux() != holder)
	}), err
}

func appendTokenSides(postings []contractPosting, holder movement.Address, template Row,
	current *movement.TokenMovement) []contractPosting {
	template.Type, template.Token = current.Type, movement.NewContractAddress(current.Token)
	postings = appendSides(postings, holder, contractPosting{template, current.Token, current.Amount}, current.From, current.To)
	if current.To.Unmux() == holder {
		credit := &postings[len(postings)-1]
		credit.Memo = cmp.Or(current.RecipientMemo, credit.Memo)
	}
	return postings
}

// appendSides appends the debit and the credit of a movement that are holder's.
func appendSides(postings []contractPosting, holder movement.Address, credit contractPosting, from, to movement.Address) []contractPosting {
	debit := credit
	debit.amount = new(big.Int).Neg(credit.amount)
	debit.Counterparty, debit.MuxedID, debit.IsMuxed = to, from.MuxedID, from.IsMuxed
	credit.Counterparty, credit.MuxedID, credit.IsMuxed = from, to.MuxedID, to.IsMuxed
	if from.Unmux() == holder {
		postings = append(postings, debit)
	}
	if to.Unmux() == holder {
		postings = append(postings, credit)
	}
	return postings
}

// addAssetMovements adds the movements of one transaction, and then a check of each balance of holder that it changed.
func (a *ContractActivity) addAssetMovements(holder movement.Address, stored *ledgerview.Transaction, template Row,
	networkID chain.Hash) error {
	transaction, err := movement.Parse(stored, networkID)
	if err != nil {
		return err
	}
	for index := range transaction.Movements {
		current, row := &transaction.Movements[index], template
		if amount := current.GetExactAmount(); amount.Sign() != 0 {
			row.Type, row.Asset = current.Type, current.Asset
			posting := contractPosting{row, current.Asset.ComputeContractID(networkID), amount}
			a.postings = appendSides(a.postings, holder, posting, current.From, current.To)
		}
	}
	template.Type = TypeAdjustment
	isChecked := map[chain.Hash]bool{}
	for _, change := range slices.Backward(transaction.Changes) { // A restoration precedes the update of the same entry.
		contractID, _ := ledgerview.GetDataContract(change.Key)
		if !ledgerview.IsContractBalanceKey(change.Key) || *ledgerview.GetBalanceHolder(change.Key) != holder.Key || isChecked[contractID] {
			continue
		}
		isChecked[contractID] = true
		// A token may store any value under that key. The closing balances would show that one of an asset was missed.
		if held, err := movement.ParseContractBalance(change.After); err == nil {
			a.postings = append(a.postings, contractPosting{template, contractID, held.Stroops})
		}
	}
	return nil
}

// Holding is a balance of an asset or of a token.
type Holding struct {
	// ContractID is that of Asset, or without one that of the token.
	ContractID chain.Hash
	Asset      ledgerview.Asset
	Amount     *big.Int
}

func (h *Holding) format(amount *big.Int) string {
	if h.Asset == "" {
		return amount.String()
	}
	return movement.FormatLargeAmount(amount)
}

// ContractReconciler gives the rows of ledgers their balances, in ascending order of ledgers. It never modifies an amount in place.
type ContractReconciler struct {
	Holdings []Holding
	// IsFiltered is true if the holder may have other assets, which are ignored.
	IsFiltered bool
}

func (r *ContractReconciler) findHolding(contractID chain.Hash) *Holding {
	if index := slices.IndexFunc(r.Holdings, func(holding Holding) bool { return holding.ContractID == contractID }); index >= 0 {
		return &r.Holdings[index]
	}
	return nil
}

// AppendRows appends the rows of the next ledger.
func (r *ContractReconciler) AppendRows(rows []Row, activity *ContractActivity) ([]Row, error) {
	for _, current := range activity.postings {
		holding, isCheck := r.findHolding(current.contractID), current.Type == TypeAdjustment
		switch {
		case holding == nil && (isCheck || r.IsFiltered):
			continue
		case holding == nil:
			return nil, fmt.Errorf("%w: ledger %d moves %q, which the contract has no entry for", ErrUnbalanced, activity.Ledger, current.Asset)
		case isCheck:
			current.Asset, current.amount = holding.Asset, new(big.Int).Sub(current.amount, holding.Amount)
		}
		if current.amount.Sign() != 0 {
			holding.Amount = new(big.Int).Add(holding.Amount, current.amount)
			current.LargeAmount, current.LargeBalance = holding.format(current.amount), holding.format(holding.Amount)
			rows = append(rows, current.Row)
		}
	}
	return rows, nil
}

// ListBalanceRows returns the present balances as rows of TypeOpeningBalance or TypeClosingBalance.
func (r *ContractReconciler) ListBalanceRows(rowType movement.Type, ledger chain.Sequence, closeTime int64) (rows []Row) {
	for _, holding := range r.Holdings {
		row := Row{Ledger: ledger, CloseTime: closeTime, OperationIndex: -1, Type: rowType, Asset: holding.Asset}
		if row.LargeBalance = holding.format(holding.Amount); holding.Asset == "" {
			row.Token = movement.NewContractAddress(holding.ContractID)
		}
		rows = append(rows, row)
	}
	return rows
}

// CheckClosing compares the sums of the rows with closing, the same holdings in the state after ledger.
func (r *ContractReconciler) CheckClosing(closing []Holding, ledger chain.Sequence) error {
	for index, expected := range closing {
		if actual := r.Holdings[index].Amount; actual.Cmp(expected.Amount) != 0 {
			return newUnbalancedError(expected.Asset, ledger, expected.format(expected.Amount), expected.format(actual))
		}
	}
	return nil
}
