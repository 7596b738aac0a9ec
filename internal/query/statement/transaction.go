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

// IsInHistory reports whether transaction belongs to the history of account: it names
// the account, changes one of its balances, or has rows in its statement that cancel.
func IsInHistory(account [32]byte, transaction *ledgerview.Transaction, networkID chain.Hash) (bool, error) {
	if !transaction.MayAffectAccount(account) {
		return false, nil
	}
	if isAffected, err := transaction.AffectsAccount(account); isAffected || err != nil || transaction.Meta == nil {
		return isAffected, err
	}
	activity, err := ExtractActivity(Scope{Account: account}, 0, 0, []ledgerview.Transaction{*transaction}, networkID)
	return err == nil && len(activity.postings) > 0, err
}
