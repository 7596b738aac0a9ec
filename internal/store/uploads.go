package store

import (
	"context"
	"sync"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// A worker's word is enough for a full segment of new ledgers until the scrub proves it, but never for
// ledgers whose content the node has settled: a further copy with the stitched receipt and other bytes would be served,
// and could outlast the true ones.

// startSettledRead returns a function that reports whether ledger may have been settled before this call. The store's
// own record can be of any age, so the voters are asked while the upload arrives. If they do not answer, the result is true.
func (m *membership) startSettledRead(ctx context.Context) (mayBeSettled func(ledger chain.Sequence) bool) {
	result := make(chan *protocol.Record, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, protocol.FailureTimeout)
		defer cancel()
		record, _ := m.Read(ctx) // nil after an error
		result <- record
	}()
	awaitRecord := sync.OnceValue(func() *protocol.Record { return <-result })
	return func(ledger chain.Sequence) bool {
		record := awaitRecord()
		return record == nil || ledger <= max(record.Watermark.Ledger, record.Stitched.Ledger)
	}
}
