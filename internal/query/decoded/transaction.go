// Package decoded describes a transaction and its result with Horizon's field names.
package decoded

import (
	"fmt"
	"strconv"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// Transaction is the decoded fields of a transaction. For a fee bump, the source
// account, memo, preconditions and operations are those of the inner transaction.
type Transaction struct {
	SourceAccount     string `json:"source_account"`
	AccountMuxed      string `json:"account_muxed,omitempty"`
	AccountMuxedID    string `json:"account_muxed_id,omitempty"`
	SequenceNumber    int64  `json:"source_account_sequence,string"`
	FeeAccount        string `json:"fee_account"`
	FeeAccountMuxed   string `json:"fee_account_muxed,omitempty"`
	FeeAccountMuxedID string `json:"fee_account_muxed_id,omitempty"`
	FeeCharged        int64  `json:"fee_charged,string"` // stroops, net of a refund
	MaxFee            int64  `json:"max_fee,string"`
	MemoType          string `json:"memo_type"`
	// Memo is nil without one. MemoBytes is a text memo exactly, since that need not be UTF-8.
	Memo            *string  `json:"memo"`
	MemoBytes       []byte   `json:"memo_bytes,omitempty"`
	Preconditions   Fields   `json:"preconditions,omitempty"`
	Signatures      [][]byte `json:"signatures"`
	ResultCode      string   `json:"result_code"`
	InnerResultCode string   `json:"inner_result_code,omitempty"`
	OperationCount  int      `json:"operation_count"`
	Operations      []Fields `json:"operations"`
}

// Fields is a JSON object.
type Fields map[string]any

// DecodeTransaction describes stored, which it does not retain. Without meta,
// operations lack the amounts that only meta has.
func DecodeTransaction(stored *ledgerview.Transaction, networkID chain.Hash) (*Transaction, error) {
	parsed, err := movement.Parse(stored, networkID)
	if err != nil {
		return nil, err
	}
	described, err := DescribeTransaction(parsed)
	if err != nil {
		return nil, err
	}
	described.Operations = make([]Fields, described.OperationCount)
	for index := range described.Operations {
		if described.Operations[index], err = DescribeOperation(parsed, index); err != nil {
			return nil, fmt.Errorf("decode operation %d of transaction %s: %w", index, stored.Hash, err)
		}
	}
	return described, nil
}

// DescribeTransaction returns all fields of parsed but Operations.
func DescribeTransaction(parsed *movement.Transaction) (*Transaction, error) {
	envelope, result := &parsed.Envelope, &parsed.Result.Result
	described := &Transaction{
		SequenceNumber: envelope.SeqNum(), FeeCharged: computeNetFee(parsed), MaxFee: int64(envelope.Fee()),
		MemoType: formatName(envelope.Memo().Type.String(), "MemoTypeMemo"), Preconditions: describePreconditions(envelope),
		ResultCode: formatTransactionCode(result.Code), OperationCount: len(envelope.Operations()), Signatures: [][]byte{},
	}
	described.SourceAccount, described.AccountMuxed, described.AccountMuxedID = formatAccount(movement.NewMuxedAddress(envelope.SourceAccount()))
	described.FeeAccount, described.FeeAccountMuxed, described.FeeAccountMuxedID = formatAccount(movement.NewMuxedAddress(envelope.FeeAccount()))
	signatures := envelope.Signatures()
	if envelope.IsFeeBump() {
		described.MaxFee, signatures = envelope.FeeBumpFee(), envelope.FeeBumpSignatures()
	}
	for _, signature := range signatures {
		described.Signatures = append(described.Signatures, signature.Signature)
	}
	if result.InnerResultPair != nil {
		described.InnerResultCode = formatTransactionCode(result.InnerResultPair.Result.Result.Code)
	}
	if envelope.Memo().Type != xdr.MemoTypeMemoNone {
		memo, err := ledgerview.GetMemo(parsed.Stored.Envelope)
		if described.Memo = &memo; err != nil {
			return nil, err
		} else if envelope.Memo().Text != nil {
			described.MemoBytes = []byte(memo)
		}
	}
	return described, nil
}

// computeNetFee returns the fee less its refund. For a fee bump it prefers the meta, since feeCharged ignores the refund in protocol 20.
func computeNetFee(parsed *movement.Transaction) (stroops int64) {
	if !parsed.Envelope.IsFeeBump() || parsed.Stored.Meta == nil {
		return int64(parsed.Result.FeeCharged)
	}
	for _, current := range parsed.Movements {
		if current.Type == movement.TypeFee {
			stroops += current.Amount
		}
		if current.Type == movement.TypeFeeRefund {
			stroops -= current.Amount
		}
	}
	return stroops
}

// formatAccount returns the G... address and, if it is muxed, the M... address and its ID.
func formatAccount(account movement.Address) (address, muxedAddress, muxedID string) {
	if !account.IsMuxed {
		return account.String(), "", ""
	}
	return account.Unmux().String(), account.String(), strconv.FormatUint(account.MuxedID, 10)
}

func describePreconditions(envelope *xdr.TransactionEnvelope) Fields {
	fields := Fields{}
	if bounds := envelope.TimeBounds(); bounds != nil {
		fields["timebounds"] = Fields{"min_time": fmt.Sprint(uint64(bounds.MinTime)), "max_time": fmt.Sprint(uint64(bounds.MaxTime))}
	}
	conditions := envelope.Preconditions().V2
	if conditions == nil {
		return fields
	}
	if bounds := conditions.LedgerBounds; bounds != nil {
		fields["ledgerbounds"] = Fields{"min_ledger": bounds.MinLedger, "max_ledger": bounds.MaxLedger}
	}
	if conditions.MinSeqNum != nil {
		fields["min_account_sequence"] = fmt.Sprint(int64(*conditions.MinSeqNum))
	}
	signers := []string{}
	for _, signer := range conditions.ExtraSigners {
		signers = append(signers, FormatSigner(signer))
	}
	fields["min_account_sequence_age"], fields["min_account_sequence_ledger_gap"], fields["extra_signers"] = fmt.Sprint(uint64(conditions.MinSeqAge)), conditions.MinSeqLedgerGap, signers
	return fields
}
