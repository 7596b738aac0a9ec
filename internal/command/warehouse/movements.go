package warehouse

import (
	"cmp"
	"fmt"
	"math/big"

	"github.com/stellar/go-stellar-sdk/strkey"

	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// MovementRow is a row of the table movements.
type MovementRow struct {
	ID                   string   `parquet:"id"`
	TransactionID        int64    `parquet:"transaction_id,delta"`
	OperationID          *int64   `parquet:"operation_id"`
	Ledger               int64    `parquet:"ledger,delta"`
	ClosedAtMilliseconds int64    `parquet:"closed_at,timestamp(millisecond),delta"`
	Type                 string   `parquet:"type,dict"`
	Event                *string  `parquet:"event,dict"`
	Asset                string   `parquet:"asset,dict"`
	Amount               *Decimal `parquet:"amount,decimal(7:38)"`
	OversizedAmount      *string  `parquet:"oversized_amount"`
	Sender               *string  `parquet:"sender,dict"`
	SenderMuxedID        *uint64  `parquet:"sender_muxed_id"`
	DebitsSender         bool     `parquet:"debits_sender"`
	Recipient            *string  `parquet:"recipient,dict"`
	RecipientMuxedID     *uint64  `parquet:"recipient_muxed_id"`
	CreditsRecipient     bool     `parquet:"credits_recipient"`
}

// TokenMovementRow is a row of the table token_movements. Its amount is in the token's smallest unit.
type TokenMovementRow struct {
	ID                   string   `parquet:"id"`
	TransactionID        int64    `parquet:"transaction_id,delta"`
	OperationID          int64    `parquet:"operation_id,delta"`
	Ledger               int64    `parquet:"ledger,delta"`
	ClosedAtMilliseconds int64    `parquet:"closed_at,timestamp(millisecond),delta"`
	Type                 string   `parquet:"type,dict"`
	Token                string   `parquet:"token,dict"`
	Amount               *Decimal `parquet:"amount,decimal(0:38)"`
	OversizedAmount      *string  `parquet:"oversized_amount"`
	Sender               *string  `parquet:"sender,dict"`
	Recipient            *string  `parquet:"recipient,dict"`
	RecipientMuxedID     *uint64  `parquet:"recipient_muxed_id"`
	RecipientMemo        *string  `parquet:"recipient_memo"`
}

// addMovements numbers the movements of each operation, and the fee and its refunds, from 1.
func (b *rowBuilder) addMovements(transaction *TransactionRow, movements []movement.Movement) {
	counts := make([]int, transaction.OperationCount+1)
	for index := range movements {
		current := &movements[index]
		parentNumber := current.OperationIndex + 1 // 0 for the transaction
		counts[parentNumber]++
		parentID := transaction.ID + int64(parentNumber)
		row := newMovementRow(current)
		row.ID = formatMovementID(parentID, counts[parentNumber])
		row.TransactionID, row.Ledger, row.ClosedAtMilliseconds = transaction.ID, transaction.Ledger, transaction.ClosedAtMilliseconds
		if parentNumber > 0 {
			row.OperationID = new(parentID)
		}
		b.movements = append(b.movements, row)
	}
}

func newMovementRow(current *movement.Movement) MovementRow {
	row := MovementRow{
		Type: string(current.Type), Event: omitEmpty(current.Event), Asset: sanitizeText(current.Asset.String()),
		Sender: formatParty(current.From), SenderMuxedID: getMuxedID(current.From),
		Recipient: formatParty(current.To), RecipientMuxedID: getMuxedID(current.To),
		DebitsSender:     !current.SkipsDebit && hasBalance(current.From, current.Asset),
		CreditsRecipient: !current.SkipsCredit && hasBalance(current.To, current.Asset),
	}
	if current.LargeAmount == nil {
		row.Amount = new(convertStroops(current.Amount))
	} else {
		row.setLargeAmount(current.GetExactAmount())
	}
	return row
}

func (r *MovementRow) setLargeAmount(stroops *big.Int) {
	if r.Amount = convertLargeAmount(stroops); r.Amount == nil {
		r.OversizedAmount = new(movement.FormatLargeAmount(stroops))
	}
}

// getParentID returns the ID within which the row is numbered.
func (r *MovementRow) getParentID() int64 { return *cmp.Or(r.OperationID, &r.TransactionID) }

// addTokenMovements takes those of a contract call, which is the only operation of its transaction.
func (b *rowBuilder) addTokenMovements(transaction *TransactionRow, movements []movement.TokenMovement) {
	for index, current := range movements {
		row := TokenMovementRow{
			ID: formatMovementID(transaction.ID+1, index+1), TransactionID: transaction.ID, OperationID: transaction.ID + 1,
			Ledger: transaction.Ledger, ClosedAtMilliseconds: transaction.ClosedAtMilliseconds, Type: string(current.Type),
			Token: movement.NewContractAddress(current.Token).String(), Amount: convertLargeAmount(current.Amount),
			Sender: formatParty(current.From), Recipient: formatParty(current.To), RecipientMuxedID: getMuxedID(current.To),
			RecipientMemo: omitEmpty(sanitizeText(current.RecipientMemo)),
		}
		if row.Amount == nil {
			row.OversizedAmount = new(current.Amount.String())
		}
		b.tokenMovements = append(b.tokenMovements, row)
	}
}

// formatMovementID pads both numbers, so that IDs sort as text.
func formatMovementID(parentID int64, number int) string {
	return fmt.Sprintf("%019d-%010d", parentID, number)
}

func formatParty(address movement.Address) *string { return omitEmpty(address.Unmux().String()) }

func getMuxedID(address movement.Address) *uint64 {
	if !address.IsMuxed {
		return nil
	}
	return new(address.MuxedID)
}

// hasBalance is false for no address, for the issuer of asset, and for the pool whose shares it is.
func hasBalance(address movement.Address, asset ledgerview.Asset) bool {
	switch address.Kind {
	case 0:
		return false
	case strkey.VersionByteAccountID:
		return !asset.IsIssuedBy(address.Key)
	case strkey.VersionByteLiquidityPool:
		return asset != ledgerview.NewPoolShareAsset(address.Key)
	default:
		return true
	}
}
