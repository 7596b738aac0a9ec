package clonesource

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// metaPath, on a node's query port, streams the meta of a range.
const metaPath = "/v1/meta"

// MetaReader passes the unproven LedgerCloseMeta of each of ledgers, which are within one checkpoint, to
// visit, which must not retain it. The error is that of visit, or matches fs.ErrNotExist if a ledger is absent.
type MetaReader func(ctx context.Context, ledgers chain.Range, visit func(meta []byte) error) error

// ReadMeta implements Origin.
func (n *Node) ReadMeta(ctx context.Context, ledgers chain.Range, visit func([]byte) error) error {
	body, err := n.openFromAnyStore(ctx, FormatRangeQuery(metaPath, ledgers))
	if err != nil {
		return err
	}
	return readMetaStream(body, ledgers, visit)
}

// ReadMeta implements Origin.
func (r *Relay) ReadMeta(ctx context.Context, ledgers chain.Range, visit func([]byte) error) error {
	body, _, err := r.open(ctx, relayRequest{Meta: &ledgers})
	if err != nil {
		return err
	}
	return readMetaStream(body, ledgers, visit)
}

// ReadMeta implements Origin.
func (b *Backup) ReadMeta(ctx context.Context, ledgers chain.Range, visit func([]byte) error) error {
	return readStoredMeta(ctx, b.readSegment, ledgers, visit)
}

// ReadMeta implements Origin.
func (d *Directory) ReadMeta(ctx context.Context, ledgers chain.Range, visit func([]byte) error) error {
	return readStoredMeta(ctx, d.ReadSegment, ledgers, visit)
}

// readMetaStream reads one record of body for each of ledgers, and closes it.
func readMetaStream(body io.ReadCloser, ledgers chain.Range, visit func([]byte) error) (err error) {
	defer body.Close()
	records := archive.NewRecordReader(bufio.NewReader(body), archive.MaxLedgerBytes)
	var meta []byte
	for index := range ledgers.Count() {
		if meta, err = records.AppendNext(meta[:0]); errors.Is(err, archive.ErrLimitExceeded) {
			return &archive.UnreadableLedgerError{Ledger: ledgers.First + chain.Sequence(index), Cause: archive.ErrLedgerTooLarge}
		} else if err != nil {
			return fmt.Errorf("read the meta of ledgers %s: %w", ledgers, err)
		}
		if err := visit(meta); err != nil {
			return err
		}
	}
	return nil
}

// segmentFinder passes the segment that has ledger to read. The error matches fs.ErrNotExist if there is none.
type segmentFinder func(ctx context.Context, ledger chain.Sequence, read func(*segment.Reader) error) error

// readStoredMeta implements MetaReader for segment files, of which it reads only the blocks of ledgers.
func readStoredMeta(ctx context.Context, find segmentFinder, ledgers chain.Range, visit func([]byte) error) (err error) {
	for ledgers.Count() > 0 && err == nil {
		err = find(ctx, ledgers.First, func(source *segment.Reader) error {
			held := source.Info().Receipt.Range
			if !held.Contains(ledgers.First) || !source.Info().Capabilities.Has(chain.CapabilityMeta) {
				return fmt.Errorf("segment %s lacks the meta of ledger %d: %w", held, ledgers.First, fs.ErrNotExist)
			}
			for ledger, err := range source.ReadLedgers(chain.Range{First: ledgers.First, Last: min(ledgers.Last, held.Last)}) {
				if err != nil {
					return classifyError(err)
				}
				if err := visit(ledger.Meta); err != nil {
					return err
				}
				ledgers.First++
			}
			return nil
		})
	}
	return err
}
