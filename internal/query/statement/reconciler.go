package statement

import (
	"errors"
	"fmt"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// ErrUnbalanced reports rows that contradict a balance of the chain.
var ErrUnbalanced = errors.New("the statement does not add up")

// Balances maps assets to stroops.
type Balances map[ledgerview.Asset]int64

// Reconciler gives the rows of ledgers their balances, in ascending order of ledgers.
type Reconciler struct {
	balances    Balances
	asset       ledgerview.Asset
	findBalance FindBalanceFunc // nil if no ledger is skipped
}

// FindBalanceFunc returns the account's balance after a ledger, and whether it had an entry for asset.
type FindBalanceFunc func(asset ledgerview.Asset, ledger chain.Sequence) (balance int64, isHeld bool, err error)

// NewReconciler returns a Reconciler that receives every ledger which changes a
// balance after opening, which has a row for each asset that the account will hold.
// If asset is not empty, it ignores all others.
func NewReconciler(opening []Row, asset ledgerview.Asset) *Reconciler {
	r := &Reconciler{balances: Balances{}, asset: asset}
	for _, row := range opening {
		r.balances[row.Asset] = row.Balance
	}
	return r
}

func (r *Reconciler) isIgnored(asset ledgerview.Asset) bool { return r.asset != "" && asset != r.asset }

// NewSparseReconciler returns a Reconciler that receives only some ledgers. It
// calls findBalance for the few whose meta does not state a previous balance.
func NewSparseReconciler(findBalance FindBalanceFunc) *Reconciler {
	return &Reconciler{balances: Balances{}, findBalance: findBalance}
}

// AppendRows appends the rows of the next ledger.
func (r *Reconciler) AppendRows(rows []Row, activity *Activity) ([]Row, error) {
	if err := r.startLedger(activity); err != nil {
		return nil, err
	}
	for index := range activity.postings {
		current := &activity.postings[index]
		if r.isIgnored(current.Asset) {
			continue
		}
		balance, isHeld := r.balances[current.Asset]
		if !isHeld && r.findBalance != nil {
			var err error
			if balance, isHeld, err = r.findBalance(current.Asset, activity.Ledger-1); err != nil {
				return nil, err
			}
		}
		if !isHeld && current.isSelfPayment { // before protocol 3 it needs no trust line
			continue
		} else if !isHeld && r.findBalance == nil {
			return nil, fmt.Errorf("%w: ledger %d moves %q, which the account has no entry for", ErrUnbalanced, activity.Ledger, current.Asset)
		}
		if current.isCheck {
			current.Amount = current.Balance - balance
		}
		current.Balance = balance + current.Amount
		if r.balances[current.Asset] = current.Balance; current.Amount != 0 || !current.isCheck {
			rows = append(rows, current.Row)
		}
	}
	return rows, nil
}

func (r *Reconciler) startLedger(activity *Activity) error {
	if r.findBalance != nil {
		clear(r.balances)
	}
	for asset, initial := range activity.initial {
		switch {
		case initial == nil:
		case r.findBalance != nil:
			r.balances[asset] = *initial
		default:
			if err := r.checkBalance(asset, *initial, activity.Ledger-1); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckClosing compares the sum of the rows with the balances after the last ledger.
func (r *Reconciler) CheckClosing(closing []Row) error {
	for _, row := range closing {
		if err := r.checkBalance(row.Asset, row.Balance, row.Ledger); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reconciler) checkBalance(asset ledgerview.Asset, expected int64, ledger chain.Sequence) error {
	if actual := r.balances[asset]; actual != expected && !r.isIgnored(asset) {
		return fmt.Errorf("%w: the balance of %q after ledger %d is %s, but the rows give %s",
			ErrUnbalanced, asset, ledger, movement.FormatAmount(expected), movement.FormatAmount(actual))
	}
	return nil
}
