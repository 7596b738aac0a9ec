package query_test

import (
	"encoding/base64"
	"errors"
	"io"
	"testing"

	"github.com/stellar/go-stellar-sdk/ingest"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
)

// The expected answers come from the SDK's decoder and ingest readers, not from the product's views.

func encodeBase64(t testing.TB, value any) string {
	return base64.StdEncoding.EncodeToString(segmenttest.Encode(t, value))
}

func (c *testChain) decodeMeta(t testing.TB, sequence chain.Sequence) (meta xdr.LedgerCloseMeta) {
	require.NoError(t, xdr.SafeUnmarshal(c.GetLedger(sequence).Meta, &meta))
	return meta
}

func readAll[Item any](t testing.TB, read func() (Item, error)) (items []Item) {
	for {
		item, err := read()
		if errors.Is(err, io.EOF) {
			return items
		}
		require.NoError(t, err)
		items = append(items, item)
	}
}

func (c *testChain) listTransactions(t testing.TB, first, last chain.Sequence) (transactions []ingest.LedgerTransaction) {
	for sequence := first; sequence <= last; sequence++ {
		source, err := ingest.NewLedgerTransactionReaderFromLedgerCloseMeta(c.passphrase, c.decodeMeta(t, sequence))
		require.NoError(t, err)
		transactions = append(transactions, readAll(t, source.Read)...)
	}
	return transactions
}

func (c *testChain) listChanges(t testing.TB, sequence chain.Sequence) []ingest.Change {
	source, err := ingest.NewLedgerChangeReaderFromLedgerCloseMeta(c.passphrase, c.decodeMeta(t, sequence))
	require.NoError(t, err)
	return readAll(t, source.Read)
}

// ledgerState maps each base64 LedgerKey that has existed to its entry, or to nil.
type ledgerState map[string]*xdr.LedgerEntry

// applyChanges returns the accounts whose entries changed.
func (s ledgerState) applyChanges(t testing.TB, changes []ingest.Change) map[string]bool {
	accounts := map[string]bool{}
	for _, change := range changes {
		ledgerKey, err := change.LedgerKey()
		require.NoError(t, err)
		s[encodeBase64(t, ledgerKey)] = change.Post
		if ledgerKey.Account != nil {
			accounts[ledgerKey.Account.AccountId.Address()] = true
		} else if ledgerKey.TrustLine != nil {
			accounts[ledgerKey.TrustLine.AccountId.Address()] = true
		}
	}
	return accounts
}

// listParticipants covers the operations that the generator uses.
func listParticipants(envelope xdr.TransactionEnvelope) []string {
	accounts := []xdr.AccountId{envelope.SourceAccount().ToAccountId(), envelope.FeeAccount().ToAccountId()}
	for _, operation := range envelope.Operations() {
		if operation.SourceAccount != nil {
			accounts = append(accounts, operation.SourceAccount.ToAccountId())
		}
		switch body := operation.Body; {
		case body.CreateAccountOp != nil:
			accounts = append(accounts, body.CreateAccountOp.Destination)
		case body.PaymentOp != nil:
			accounts = append(accounts, body.PaymentOp.Destination.ToAccountId())
		case body.Destination != nil:
			accounts = append(accounts, body.Destination.ToAccountId())
		}
	}
	var addresses []string
	for _, account := range accounts {
		addresses = append(addresses, account.Address())
	}
	return addresses
}
