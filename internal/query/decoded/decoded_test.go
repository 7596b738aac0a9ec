package decoded

import (
	"encoding/json"
	"math/rand"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/gxdr"
	"github.com/stellar/go-stellar-sdk/protocols/horizon/operations"
	"github.com/stellar/go-stellar-sdk/randxdr"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// readAsHorizon decodes each operation into the SDK's type for Horizon's reply.
func readAsHorizon(t *testing.T, stored *ledgerview.Transaction, networkID chain.Hash) (described *Transaction, read []operations.Operation) {
	described, err := DecodeTransaction(stored, networkID)
	require.NoError(t, err)
	for _, fields := range described.Operations {
		encoded, err := json.Marshal(fields)
		require.NoError(t, err)
		operation, err := operations.UnmarshalOperation(fields["type_i"].(int32), encoded)
		if err != nil || operation.GetType() != operations.TypeNames[xdr.OperationType(operation.GetBase().TypeI)] {
			t.Fatalf("Horizon's client cannot read %s: %v", encoded, err)
		}
		read = append(read, operation)
	}
	return described, read
}

func TestRealTransactionsHaveHorizonsFields(t *testing.T) {
	recordingtest.RunOnEveryFile(t, func(t *testing.T, file *recordingtest.File) {
		for _, recorded := range file.Chains {
			for _, ledger := range recorded.Ledgers {
				transactions, err := ledgerview.GetTransactions(&ledger, file.NetworkID)
				require.NoError(t, err)
				for _, stored := range transactions {
					var envelope xdr.TransactionEnvelope
					require.NoError(t, envelope.UnmarshalBinary(stored.Envelope))
					described, read := readAsHorizon(t, &stored, file.NetworkID)
					if strings.HasSuffix(described.ResultCode, "_success") != stored.IsSuccessful() || described.SourceAccount != envelope.SourceAccount().ToAccountId().Address() {
						t.Fatalf("transaction %s: %+v", stored.Hash, described)
					}
					for index, expected := range envelope.Operations() {
						if code := described.Operations[index]["result_code"]; stored.IsSuccessful() && code != "op_success" {
							t.Fatalf("transaction %s: expected op_success, actual %v", stored.Hash, code)
						}
						if !hasSameValues(&expected.Body, read[index], stored.IsSuccessful()) {
							t.Fatalf("transaction %s: operation %d is %+v", stored.Hash, index, read[index])
						}
					}
				}
			}
		}
	})
}

func hasSameValues(expected *xdr.OperationBody, actual operations.Operation, isSuccessful bool) bool {
	switch actual := actual.(type) {
	case operations.Payment:
		payment := expected.PaymentOp
		return actual.To == payment.Destination.ToAccountId().Address() && actual.Amount == amount.String(payment.Amount) && actual.Code == getCode(payment.Asset) &&
			(payment.Destination.Med25519 == nil || actual.ToMuxed == payment.Destination.Address())
	case operations.PathPaymentStrictSend:
		payment := expected.PathPaymentStrictSendOp
		return actual.SourceAmount == amount.String(payment.SendAmount) && len(actual.Path) == len(payment.Path) && isSuccessful == (amount.MustParse(actual.Amount) >= payment.DestMin)
	case operations.ManageBuyOffer:
		offer := expected.ManageBuyOfferOp
		return actual.Price == offer.Price.String() && actual.OfferID == int64(offer.OfferId) && actual.BuyingAssetIssuer == offer.Buying.GetIssuer()
	case operations.ClaimClaimableBalance:
		id, _ := xdr.MarshalHex(expected.ClaimClaimableBalanceOp.BalanceId)
		return actual.BalanceID == id
	case operations.LiquidityPoolDeposit:
		return !isSuccessful || (len(actual.ReservesDeposited) == 2 && amount.MustParse(actual.SharesReceived) > 0)
	case operations.EndSponsoringFutureReserves:
		return !isSuccessful || actual.BeginSponsor != ""
	default:
		return true
	}
}

// A failed transaction may hold any operation that the XDR allows.
func TestRandomTransactionsAreDescribed(t *testing.T) {
	generator := randxdr.Generator{MaxBytesSize: 16, MaxVecLen: 3, Source: rand.NewSource(1)}
	types := map[any]bool{}
	for range 3000 {
		var envelopeShape gxdr.TransactionEnvelope
		var resultShape gxdr.TransactionResult
		generator.Next(&envelopeShape, randxdr.LedgerCloseMetaPresets)
		generator.Next(&resultShape, nil)
		described, err := DecodeTransaction(&ledgerview.Transaction{Envelope: gxdr.Dump(&envelopeShape), Result: gxdr.Dump(&resultShape)}, chain.Hash{})
		require.NoError(t, err)
		_, err = json.Marshal(described)
		require.NoError(t, err)
		for _, fields := range described.Operations {
			types[fields["type"]] = true
		}
	}
	if len(types) != len(operations.TypeNames) {
		t.Fatalf("expected %d operation types, actual %d", len(operations.TypeNames), len(types))
	}
}

func TestResultCodes(t *testing.T) {
	for expected, result := range map[string]xdr.OperationResultTr{
		"op_underfunded":    {Type: xdr.OperationTypePayment, PaymentResult: &xdr.PaymentResult{Code: xdr.PaymentResultCodePaymentUnderfunded}},
		"op_already_exists": {CreateAccountResult: &xdr.CreateAccountResult{Code: xdr.CreateAccountResultCodeCreateAccountAlreadyExist}},
		"op_no_account":     {Type: xdr.OperationTypeAccountMerge, AccountMergeResult: &xdr.AccountMergeResult{Code: xdr.AccountMergeResultCodeAccountMergeNoAccount}},
		"op_cross_self": {
			Type: xdr.OperationTypeCreatePassiveSellOffer, CreatePassiveSellOfferResult: &xdr.ManageSellOfferResult{Code: xdr.ManageSellOfferResultCodeManageSellOfferCrossSelf},
		},
	} {
		if actual, err := formatOperationCode(&xdr.OperationResult{Tr: &result}); actual != expected || err != nil {
			t.Errorf("expected %s, actual %s, error %v", expected, actual, err)
		}
	}
}

func getCode(asset xdr.Asset) string { return strings.TrimRight(asset.GetCode(), "\x00") }
