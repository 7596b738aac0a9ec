package statement

import (
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// Movement is a Record without what depends on other transactions, or repeats its own.
type Movement struct {
	OperationIndex *int    `json:"operation_index"`
	Type           string  `json:"type"`
	Asset          string  `json:"asset"`
	Amount         *string `json:"amount"`
	Counterparty   *string `json:"counterparty"`
	MuxedID        *string `json:"muxed_id"`
}

// ListMovements returns the rows that one transaction adds to the statement of account, except
// for adjustments that only the previous balance reveals. It is empty, not nil, if there are none.
func ListMovements(account [32]byte, transaction ledgerview.Transaction, networkID chain.Hash) ([]Movement, error) {
	activity, err := ExtractActivity(account, 0, 0, []ledgerview.Transaction{transaction}, networkID)
	if err != nil {
		return nil, err
	}
	movements, formatter := []Movement{}, NewFormatter(movement.NewAccountAddress(account))
	for _, current := range activity.postings {
		if !current.isCheck {
			record := formatter.FormatRecord(&current.Row)
			movements = append(movements, Movement{record.OperationIndex, record.Type, record.Asset, record.Amount, record.Counterparty, record.MuxedID})
		}
	}
	return movements, nil
}
