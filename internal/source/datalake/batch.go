package datalake

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/sep54"
)

// The cache holds the newest batch, and others while all are within these limits.
const (
	maxCachedBytes   = 64 << 20
	maxCachedBatches = 16
)

// origin is where a batch came from.
type origin struct{ mirrorURL, path string }

// batch is a batch and its origin.
type batch struct {
	origin
	sep54.Batch
}

// extractLedgers returns as many of the leading ledgers as b holds, each with its record as Meta. That is at least one.
// A record must state the hash of its ledger, if that is anchored.
func (b *batch) extractLedgers(ctx context.Context, ledgers []chain.Ledger) (_ []chain.Ledger, err error) {
	if !b.Ledgers.Contains(ledgers[0].Sequence) {
		return nil, fmt.Errorf("the batch has ledgers %s, expected ledger %d", b.Ledgers, ledgers[0].Sequence)
	}
	records := b.Records[ledgers[0].Sequence-b.Ledgers.First:]
	extracted := slices.Clone(ledgers[:min(len(ledgers), len(records))])
	for index := range extracted {
		ledger := &extracted[index]
		actual, _ := ledgermeta.GetLedgerHash(records[index]) // The record is well-formed.
		if cmp.Or(ledger.Hash, actual) != actual {
			return nil, fmt.Errorf("header in the meta of ledger %d: %w: expected %s, actual %s", ledger.Sequence, archive.ErrHashMismatch, ledger.Hash, actual)
		}
		if ledger.Meta, err = exportRecord(ctx, records[index]); err != nil {
			return nil, err
		}
	}
	return extracted, nil
}

// batchCache holds the batches that have more ledgers than their request needed, oldest first.
type batchCache struct {
	mutex   sync.Mutex
	batches []*batch
}

func (c *batchCache) add(added *batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batches = append(c.batches, added)
	sizeBytes := 0
	for index, cached := range slices.Backward(c.batches) {
		if sizeBytes += cached.SizeBytes; cached != added && (sizeBytes > maxCachedBytes || len(c.batches)-index > maxCachedBatches) {
			c.batches = slices.Delete(c.batches, 0, index+1)
			return
		}
	}
}

// find returns the newest batch that matches, or nil.
func (c *batchCache) find(matches func(*batch) bool) *batch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range slices.Backward(c.batches) {
		if matches(cached) {
			return cached
		}
	}
	return nil
}

func (c *batchCache) remove(from origin) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batches = slices.DeleteFunc(c.batches, func(cached *batch) bool { return cached.origin == from })
}
