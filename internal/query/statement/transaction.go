package statement

import (
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// Movement is a Record without its balance and the fields that repeat its transaction.
type Movement struct {
	OperationIndex *int    `json:"operation_index"`
	Type           string  `json:"type"`
	Asset          string  `json:"asset"`
	Amount         *string `json:"amount"`
	Counterparty   *string `json:"counterparty"`
	MuxedID        *string `json:"muxed_id"`
}

// ListMovements returns those of rows that belong to the transaction with hash. It is empty, not nil, if there are none.
func ListMovements(rows []Row, hash chain.Hash) []Movement {
	movements, formatter := []Movement{}, NewFormatter(movement.Address{})
	for index := range rows {
		if rows[index].Hash == hash {
			record := formatter.FormatRecord(&rows[index])
			movements = append(movements, Movement{
				record.OperationIndex, record.Type, *record.Asset, record.Amount, record.Counterparty, record.MuxedID,
			})
		}
	}
	return movements
}

// ListTokenMovements is ListMovements for the SEP-41 tokens of holder in one transaction. It is nil if there are none.
func ListTokenMovements(holder movement.Address, transaction *ledgerview.Transaction, networkID chain.Hash) ([]Movement, error) {
	tokenMovements, err := listOwnTokenMovements(holder, transaction, networkID)
	if len(tokenMovements) == 0 {
		return nil, err
	}
	var postings []contractPosting
	for index := range tokenMovements {
		postings = appendTokenSides(postings, holder, Row{}, &tokenMovements[index])
	}
	rows := make([]Row, len(postings))
	for index, current := range postings {
		rows[index] = current.Row
		rows[index].LargeAmount = current.amount.String()
	}
	return ListMovements(rows, chain.Hash{}), nil
}

// ListMovementRows returns the rows of a without their balances, and so without adjustments.
func (a *ContractActivity) ListMovementRows() (rows []Row) {
	for _, current := range a.postings {
		if current.Type != TypeAdjustment {
			current.LargeAmount = movement.FormatLargeAmount(current.amount)
			rows = append(rows, current.Row)
		}
	}
	return rows
}

// IsInHistory reports whether transaction belongs to the history of an account or a contract. That of an account
// names it, changes one of its balances, or has rows in one of its statements.
func IsInHistory(holder movement.Address, transaction *ledgerview.Transaction, networkID chain.Hash) (bool, error) {
	account := holder.Key
	if !transaction.MayAffectAccount(account) {
		return false, nil
	}
	if holder.IsContract() {
		return transaction.AffectsContract(holder.Key)
	}
	if isAffected, err := transaction.AffectsAccount(account); isAffected || err != nil || transaction.Meta == nil {
		return isAffected, err
	}
	activity, err := ExtractActivity(Scope{Account: account}, 0, 0, []ledgerview.Transaction{*transaction}, networkID)
	return err == nil && len(activity.postings)+len(activity.OmittedTokens) > 0, err
}
