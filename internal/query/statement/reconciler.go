package statement

import (
	"errors"
	"fmt"
	"slices"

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

// FindBalanceFunc returns the account's balance after a ledger, which is 0 without an entry for asset.
type FindBalanceFunc func(asset ledgerview.Asset, ledger chain.Sequence) (balance int64, err error)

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
	for index := 0; index < len(activity.postings); index++ {
		current := &activity.postings[index]
		if r.isIgnored(current.Asset) {
			continue
		}
		if current.HasNoBalance {
			rows = append(rows, current.Row)
			continue
		}
		balance, err := r.getBalance(current.Asset, activity.Ledger)
		if err != nil {
			return nil, err
		}
		if current.isUncheckedDebit && balance < -current.Amount { // The account never had the amount, so neither side is listed.
			index++
			continue
		}
		if current.isCheck {
			current.Amount = current.Balance - balance
		}
		current.Balance = balance + current.Amount
		if r.balances[current.Asset] = current.Balance; current.Amount != 0 || !current.isCheck {
			rows = insertRow(rows, current.Row)
		}
	}
	return rows, nil
}

// getBalance returns the running balance of asset within ledger.
func (r *Reconciler) getBalance(asset ledgerview.Asset, ledger chain.Sequence) (int64, error) {
	if balance, isKnown := r.balances[asset]; isKnown {
		return balance, nil
	} else if r.findBalance == nil {
		return 0, fmt.Errorf("%w: ledger %d moves %q, which the account has no entry for", ErrUnbalanced, ledger, asset)
	}
	return r.findBalance(asset, ledger-1)
}

// insertRow appends added to rows, unless it is an adjustment that funds a debit of its operation
// above the balance, as the bugs before protocol 8 allowed. That adjustment precedes the debit.
func insertRow(rows []Row, added Row) []Row {
	if added.Type != TypeAdjustment || added.Amount < 0 {
		return append(rows, added)
	}
	start := slices.IndexFunc(rows, func(row Row) bool {
		return row.Balance < 0 && row.Asset == added.Asset && row.Hash == added.Hash && row.OperationIndex == added.OperationIndex
	})
	if start < 0 {
		return append(rows, added)
	}
	added.Balance = rows[start].Balance - rows[start].Amount + added.Amount
	for index := start; index < len(rows); index++ {
		if rows[index].Asset == added.Asset {
			rows[index].Balance += added.Amount
		}
	}
	return slices.Insert(rows, start, added)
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
		return newUnbalancedError(asset, ledger, movement.FormatAmount(expected), movement.FormatAmount(actual))
	}
	return nil
}

func newUnbalancedError(asset ledgerview.Asset, ledger chain.Sequence, expected, actual string) error {
	return fmt.Errorf("%w: the balance of %q after ledger %d is %s, but the rows give %s", ErrUnbalanced, asset, ledger, expected, actual)
}
