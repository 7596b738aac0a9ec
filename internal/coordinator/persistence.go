package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"reflect"
	"slices"
	"time"

	"ledgersync/internal/coordinator/catalog"
	"ledgersync/internal/coordinator/recovery"
	"ledgersync/internal/coordinator/stitcher"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// Keys of the catalog. After its prefix, a page key has the first ledger of the page.
const (
	metadataKey   = "metadata"
	countersKey   = "counters"
	receiptPrefix = "receipts/"
	anchorPrefix  = "anchors/"

	anchorBytes = 56 // encoded, approximately
	// maxSaveBytes leaves room for the metadata and one more page in a transaction.
	maxSaveBytes = catalog.MaxSaveBytes / 2
)

// metadata is the mutable part of the catalog. Its slices are replaced, never modified.
type metadata struct {
	Identity protocol.Identity
	recovery.State
	LastHalt savedHalt
	// TailFingerprints, TailDigests and TailProvenance cover the stitched ledgers after the last saved receipt.
	TailFingerprints stitcher.Fingerprints
	TailDigests      stitcher.TailDigests
	TailProvenance   []chain.Provenance
}

// storedMetadata is metadata with the fields that format 1 had outside the record.
type storedMetadata struct {
	metadata
	Draining, Drained []string
	SetMirrors        []protocol.MirrorConfig
	RemovedMirrors    []string
}

func (s *storedMetadata) convert() metadata {
	converted := s.metadata
	record := &converted.Record
	record.Draining, record.Drained = append(record.Draining, s.Draining...), append(record.Drained, s.Drained...)
	record.Settings.SetMirrors = append(record.Settings.SetMirrors, s.SetMirrors...)
	record.Settings.RemovedMirrors = append(record.Settings.RemovedMirrors, s.RemovedMirrors...)
	return converted
}

// catalogWriter tracks what the catalog lacks.
type catalogWriter struct {
	term *catalog.Term
	wake wait.Signal

	saved             metadata
	savedReceiptCount int
	unsavedAnchors    [][]chain.Anchor

	anchorPages  pageWriter[chain.Anchor]
	receiptPages pageWriter[*chain.Receipt]
}

func newCatalogWriter(term *catalog.Term, saved metadata, savedReceiptCount int) *catalogWriter {
	return &catalogWriter{
		term: term, wake: wait.NewSignal(), saved: saved, savedReceiptCount: savedReceiptCount,
		anchorPages: pageWriter[chain.Anchor]{itemBytes: anchorBytes, makeKey: func(first chain.Anchor) string {
			return fmt.Sprintf("%s%010d-%s", anchorPrefix, first.Ledger, rand.Text()) // another page may start with the same anchor
		}},
		// A page of receipts with fingerprints has up to three times pageBytes.
		receiptPages: pageWriter[*chain.Receipt]{itemBytes: 300 + 34*int(saved.Identity.SegmentSize)/chain.CheckpointLedgers, makeKey: func(first *chain.Receipt) string {
			return fmt.Sprintf("%s%010d", receiptPrefix, first.Range.First)
		}},
	}
}

// loadValues decodes the values under prefix and passes them to apply in key order.
func loadValues[Value any](ctx context.Context, term *catalog.Term, prefix string, apply func(Value) error) error {
	entries, err := term.Load(ctx, prefix)
	if err != nil {
		return fmt.Errorf("load %s from the catalog: %w", prefix, err)
	}
	for _, entry := range entries {
		var value Value
		if err := (transport.Codec{}).Unmarshal(entry.Value, &value); err != nil {
			return newRefusal("catalog entry %s is unreadable: %v; delete this coordinator's directory to rebuild it", entry.Key, err)
		}
		if err := apply(value); err != nil {
			return newRefusal("the stored node does not match the configuration: %v", err)
		}
	}
	return nil
}

// loadMetadata returns the stored metadata, or that of a new node. Its passphrase and segment size may be zero.
func loadMetadata(ctx context.Context, term *catalog.Term, options Options) (loaded metadata, err error) {
	identity := protocol.Identity{FormatVersion: protocol.FormatVersion, Engine: options.Engine, Passphrase: options.Passphrase, SegmentSize: options.SegmentSize}
	err = loadValues(ctx, term, metadataKey, func(stored storedMetadata) error {
		loaded = stored.convert()
		if loaded.Identity.Passphrase == "" {
			return nil // no store has received this identity
		}
		identity.Passphrase = cmp.Or(identity.Passphrase, loaded.Identity.Passphrase)
		identity.SegmentSize = cmp.Or(identity.SegmentSize, loaded.Identity.SegmentSize)
		// The catalog of an earlier format holds nothing that needs a conversion.
		loaded.Identity.FormatVersion = max(loaded.Identity.FormatVersion, protocol.FormatVersion)
		return identity.CheckMatch(loaded.Identity)
	})
	loaded.Identity = identity
	return loaded, err
}

// loadPrefix restores the anchors and the stitched receipts.
func loadPrefix(ctx context.Context, term *catalog.Term, p *prefix) error {
	if err := loadValues(ctx, term, anchorPrefix, func(page []chain.Anchor) error { return p.anchors.Add(page...) }); err != nil {
		return err
	}
	return loadValues(ctx, term, receiptPrefix, func(page []*chain.Receipt) error {
		for _, receipt := range page {
			if err := p.stitcher.Extend(receipt); err != nil {
				return err
			}
		}
		return nil
	})
}

// saveCatalog writes changes to the catalog until the leadership ends. Stores
// receive a record only after the catalog has it.
func (l *leader) saveCatalog() error {
	for w := l.writer; ; {
		select {
		case <-l.ctx.Done():
			return nil
		case <-w.wake:
		}
		l.mutex.Lock()
		state, isRecovered := l.machine.GetState(), l.machine.IsRecovered()
		stitched, last := l.prefix.stitcher, state.Record.Watermark.Ledger
		current := metadata{
			l.getCatalogIdentity(), state, l.condition.lastHalt,
			stitched.GetTailFingerprints(), stitched.GetTailDigests(last), stitched.GetTailProvenance(last, protocol.MaxStatusRanges),
		}
		var anchors [][]chain.Anchor
		if l.hasIdentity() { // until then, a corrected configuration may name another chain
			anchors, w.unsavedAnchors = w.unsavedAnchors, nil
		}
		receipts, counters := l.prefix.stitcher.GetProvenReceipts()[w.savedReceiptCount:], l.takeUnsavedCounters(time.Now())
		// An unrecovered leader saves nothing, so its configuration can still be corrected.
		isDue := isRecovered &&
			(counters != nil || len(receipts) > 0 || len(anchors) > 0 || !reflect.DeepEqual(current, w.saved))
		if !isDue {
			w.unsavedAnchors = append(anchors, w.unsavedAnchors...)
		}
		l.mutex.Unlock()
		if !isDue {
			continue
		}
		if err := w.writeEntries(l.ctx, current, counters, receipts, anchors); err != nil {
			return fmt.Errorf("save the catalog: %w", err)
		}
		l.term.MarkRecovered()
		l.membersFile.saveNames(current.Record.Members)
		l.mutex.Lock()
		w.saved = current
		w.savedReceiptCount += len(receipts)
		l.machine.MarkSaved(current.State)
		l.stores.wakeSessions()
		l.mutex.Unlock()
		w.wake.Notify()
	}
}

// writeEntries saves pages in order, and the metadata in the last transaction. counters may be nil.
func (w *catalogWriter) writeEntries(ctx context.Context, current metadata, counters *auditCounters, receipts []*chain.Receipt, anchors [][]chain.Anchor) error {
	var entries []catalog.Entry
	var sizeBytes int
	add := func(key string, value any) error {
		encoded, err := transport.Codec{}.Marshal(value)
		if err != nil {
			return err
		}
		entries, sizeBytes = append(entries, catalog.Entry{Key: key, Value: encoded}), sizeBytes+len(encoded)
		if key == metadataKey || sizeBytes >= maxSaveBytes || len(entries) == catalog.MaxSaveEntries {
			err = w.term.Save(ctx, entries...)
			entries, sizeBytes = nil, 0
		}
		return err
	}
	for _, page := range w.anchorPages.appendItems(slices.Concat(anchors...)) {
		if err := add(page.key, page.items); err != nil {
			return err
		}
	}
	for _, page := range w.receiptPages.appendItems(receipts) {
		if err := add(page.key, page.items); err != nil {
			return err
		}
	}
	if counters != nil {
		if err := add(countersKey, counters); err != nil {
			return err
		}
	}
	return add(metadataKey, current)
}
