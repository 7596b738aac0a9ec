package ledgermeta

import (
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

const (
	// MaxBatchLedgers bounds the ledgers of a batch, which is read whole.
	MaxBatchLedgers = 1 << 16

	batchPrefixBytes = 3 * wordBytes
)

// GetLedgerHash returns the ledger hash that a LedgerCloseMeta states.
func GetLedgerHash(meta []byte) (chain.Hash, error) {
	hash, err := xdr.LedgerCloseMetaView(meta).LedgerHash()
	return chain.Hash(hash), err
}

// AppendBatchPrefix appends the part of a LedgerCloseMetaBatch that precedes the meta of ledgers.
func AppendBatchPrefix(destination []byte, ledgers chain.Range) []byte {
	batch := encoder(destination)
	batch.writeWords(int(ledgers.First), int(ledgers.Last), ledgers.Count())
	return batch
}

// SplitBatch returns the range that a LedgerCloseMetaBatch states, and one
// LedgerCloseMeta for each ledger of it. They alias batch and are not validated.
func SplitBatch(batch []byte) (ledgers chain.Range, records [][]byte, err error) {
	if len(batch) < batchPrefixBytes {
		return ledgers, nil, fmt.Errorf("LedgerCloseMetaBatch has only %d bytes", len(batch))
	}
	p := parser{rest: batch}
	ledgers = chain.Range{First: chain.Sequence(p.readUint32()), Last: chain.Sequence(p.readUint32())}
	count := int(p.readUint32())
	if count != ledgers.Count() || count == 0 {
		return ledgers, nil, fmt.Errorf("LedgerCloseMetaBatch of ledgers %s has %d elements", ledgers, count)
	}
	// The last element is the remainder, so that a batch of one ledger is not traversed.
	for range count - 1 {
		record, err := xdr.LedgerCloseMetaView(p.rest).Raw()
		if err != nil {
			return ledgers, nil, fmt.Errorf("parse element %d of the LedgerCloseMetaBatch of ledgers %s: %w", len(records), ledgers, err)
		}
		records = append(records, p.readBytes(len(record)))
	}
	return ledgers, append(records, p.rest), nil
}
