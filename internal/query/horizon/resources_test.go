package horizon

import (
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/gxdr"
	"github.com/stellar/go-stellar-sdk/keypair"
	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/protocols/horizon/operations"
	"github.com/stellar/go-stellar-sdk/randxdr"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

func newMuxedAccount(t *testing.T, name string, id uint64) xdr.MuxedAccount {
	account, err := xdr.MuxedAccountFromAccountId(keypair.Root(name).Address(), id)
	require.NoError(t, err)
	return account
}

// encodeFailed returns the JSON of the records of a failed transaction.
func encodeFailed(t *testing.T, envelope xdr.TransactionEnvelope, collection Collection) (records []string) {
	encoded, err := envelope.MarshalBinary()
	require.NoError(t, err)
	failure := xdr.TransactionResultResult{Code: xdr.TransactionResultCodeTxInsufficientFee}
	result, err := xdr.TransactionResult{FeeCharged: 7, Result: failure}.MarshalBinary()
	require.NoError(t, err)
	content := LedgerContent{Sequence: 5, Transactions: []ledgerview.Transaction{{Hash: chain.Hash{1}, Envelope: encoded, Result: result}}}
	selection := NewSelection(collection)
	selection.IncludesFailed = true
	for record, err := range NewLedger(content, network.ID("test")).ListRecords(selection) {
		require.NoError(t, err)
		text := record.AppendJSON(nil, "http://host")
		if !json.Valid(text) || slices.Contains(text, '\n') {
			t.Fatalf("expected one line of JSON, actual %s", text)
		}
		records = append(records, string(text))
	}
	return records
}

func requireFields(t *testing.T, record string, expected ...string) {
	t.Helper()
	for _, text := range expected {
		if absent, isNegated := strings.CutPrefix(text, "!"); strings.Contains(record, absent) == isNegated {
			t.Errorf("expected %s in %s", text, record)
		}
	}
}

func newEnvelope(transaction xdr.Transaction) xdr.TransactionEnvelope {
	return xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: &xdr.TransactionV1Envelope{Tx: transaction}}
}

func TestFeeBumpWithMuxedAccountsAndPreconditions(t *testing.T) {
	source, payer := newMuxedAccount(t, "source", math.MaxUint64), newMuxedAccount(t, "payer", 0)
	inner := newEnvelope(xdr.Transaction{
		SourceAccount: source, Fee: 100, Memo: xdr.MemoText("\"href\":\"\x00\xff\xfe\n<"),
		Cond: xdr.Preconditions{Type: xdr.PreconditionTypePrecondV2, V2: &xdr.PreconditionsV2{
			TimeBounds: &xdr.TimeBounds{MaxTime: math.MaxUint64}, LedgerBounds: &xdr.LedgerBounds{}, MinSeqNum: new(xdr.SequenceNumber(0)),
			MinSeqLedgerGap: 3, ExtraSigners: []xdr.SignerKey{xdr.MustSigner(keypair.Root("extra").Address())},
		}},
		Operations: []xdr.Operation{{Body: xdr.OperationBody{Type: xdr.OperationTypeAccountMerge, Destination: &payer}}},
	})
	innerHash, err := network.HashTransactionInEnvelope(inner, "test")
	require.NoError(t, err)
	envelope := xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTxFeeBump, FeeBump: &xdr.FeeBumpTransactionEnvelope{
		Tx: xdr.FeeBumpTransaction{FeeSource: payer, Fee: 900, InnerTx: xdr.FeeBumpTransactionInnerTx{Type: inner.Type, V1: inner.V1}},
	}}
	requireFields(t, encodeFailed(t, envelope, Transactions)[0],
		`"memo":"\"href\":\"`+"\ufffd\ufffd"+`\n\u003c"`, `"memo_bytes":"ImhyZWYiOiIA//4KPA=="`,
		`"account_muxed":"`+source.Address()+`","account_muxed_id":"18446744073709551615"`,
		`"fee_account_muxed":"`+payer.Address()+`","fee_charged":"7","max_fee":"900"`,
		`"preconditions":{"timebounds":{"min_time":"0","max_time":"9223372036854775807"},"ledgerbounds":{"min_ledger":0},`+
			`"min_account_sequence":"0","min_account_sequence_ledger_gap":3,"extra_signers":["`+keypair.Root("extra").Address(),
		`"inner_transaction":{"hash":"`+chain.Hash(innerHash).String()+`","signatures":[],"max_fee":"100"}`)
	requireFields(t, encodeFailed(t, envelope, Payments)[0], `"source_account_muxed_id":"18446744073709551615"`,
		`"account_muxed":"`+source.Address(), `"into_muxed":"`+payer.Address(), `!"into_muxed_id"`, `"transaction_successful":false`)
}

// Old protocols include malformed operations as failed ones, so any value of the XDR must have a record.
func TestEveryOperationTypeHasARecord(t *testing.T) {
	generator, seenTypes := randxdr.NewGenerator(), map[xdr.OperationType]bool{}
	generator.MaxVecLen = 1 // bounds the recursive types
	for range 1000 {
		var operation xdr.Operation
		shape := &gxdr.Operation{}
		generator.Next(shape, nil)
		require.NoError(t, gxdr.Convert(shape, &operation))
		envelope := newEnvelope(xdr.Transaction{SourceAccount: newMuxedAccount(t, "source", 1), Operations: []xdr.Operation{operation}})
		requireFields(t, encodeFailed(t, envelope, Operations)[0], `"type":"`+operations.TypeNames[operation.Body.Type]+`"`, `!"begin_sponsor"`)
		seenTypes[operation.Body.Type] = true
	}
	if len(seenTypes) != len(operations.TypeNames) {
		t.Errorf("expected %d operation types, actual %d", len(operations.TypeNames), len(seenTypes))
	}
}

func TestBaseURLFollowsValidProxyHeaders(t *testing.T) {
	for _, test := range []struct {
		expected BaseURL
		headers  []string
	}{
		{"http://node:8000/horizon", nil},
		{"https://a.example/horizon", []string{"X-Forwarded-Proto", "HTTPS, http", "X-Forwarded-Host", "a.example, b.example"}},
		{"https://[::1]:8/horizon", []string{"Forwarded", `for=1.2.3.4;proto=https;host="[::1]:8", host=inner`}},
		{"http://node:8000/stellar/horizon", []string{"X-Forwarded-Prefix", "/stellar/"}},
		{"http://node:8000", []string{"X-Forwarded-Uri", "/ledgers?limit=1"}},
		{"http://node:8000/api/v1", []string{"X-Forwarded-Uri", "/api/v1/ledgers/"}},
		{"http://node:8000/horizon", []string{"X-Forwarded-Uri", "/other"}},
		{"http://node:8000/horizon", []string{"X-Forwarded-Proto", "javascript", "X-Forwarded-Host", `a"b`, "X-Forwarded-Prefix", `/"{x}`}},
	} {
		request := httptest.NewRequest(http.MethodGet, "http://node:8000/horizon/ledgers?limit=1", nil)
		for pair := range slices.Chunk(test.headers, 2) {
			request.Header.Set(pair[0], pair[1])
		}
		if actual := GetBaseURL(request); actual != test.expected {
			t.Errorf("%q: expected %s, actual %s", test.headers, test.expected, actual)
		}
	}
}
