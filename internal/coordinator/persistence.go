package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"ledgersync/internal/coordinator/catalog"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// Keys of the catalog. A page key ends with the first ledger of the page.
const (
	metadataKey   = "metadata"
	countersKey   = "counters"
	receiptPrefix = "receipts/"
	anchorPrefix  = "anchors/"

	// pageBytes is the approximate size of a page of receipts.
	pageBytes = 256 << 10
	// maxSaveBytes leaves room for the metadata and one more page in a transaction.
	maxSaveBytes = catalog.MaxSaveBytes / 2
)

// metadata is the mutable part of the catalog. Its slices are replaced, never modified.
type metadata struct {
	Identity protocol.Identity
	Record   protocol.Record
	// Draining and Drained name stores.
	Draining, Drained []string
	// SetMirrors and RemovedMirrors are the changes made to the configured mirrors while running.
	SetMirrors     []protocol.MirrorConfig
	RemovedMirrors []string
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

// loadCatalog restores the metadata, the anchors and the stitched prefix, or creates the identity of a new node.
func (l *leader) loadCatalog(ctx context.Context) error {
	identity := protocol.Identity{FormatVersion: protocol.FormatVersion, Engine: l.options.Engine, Passphrase: l.options.Passphrase, SegmentSize: l.size}
	err := loadValues(ctx, l.term, metadataKey, func(stored metadata) error {
		l.metadata, l.saved = stored, stored
		identity.Passphrase = cmp.Or(identity.Passphrase, stored.Identity.Passphrase)
		return identity.CheckMatch(stored.Identity)
	})
	if err != nil {
		return err
	}
	if identity.Passphrase == "" {
		if identity.Passphrase, err = l.survey.awaitPassphrase(ctx); err != nil {
			return err
		}
	}
	l.metadata.Identity = identity
	if err := loadValues(ctx, l.term, countersKey, l.restoreCounters); err != nil {
		return err
	}
	if err := loadValues(ctx, l.term, anchorPrefix, func(page []chain.Anchor) error { return l.anchors.Add(page...) }); err != nil {
		return err
	}
	err = loadValues(ctx, l.term, receiptPrefix, func(page []*chain.Receipt) error {
		for _, receipt := range page {
			if err := l.stitcher.Extend(receipt); err != nil {
				return err
			}
		}
		return nil
	})
	l.savedReceiptCount = len(l.stitcher.GetReceipts())
	return err
}

// saveCatalog writes changes to the catalog until the leadership ends. Stores
// receive a record only after the catalog has it.
func (l *leader) saveCatalog() error {
	for {
		select {
		case <-l.ctx.Done():
			return nil
		case <-l.wakeSave:
		}
		l.mutex.Lock()
		current, receipts, anchors := l.metadata, l.stitcher.GetReceipts()[l.savedReceiptCount:], l.unsavedAnchors
		counters := l.takeUnsavedCounters(time.Now())
		isDue := l.hasEpoch && (counters != nil || len(receipts) > 0 || len(anchors) > 0 || !reflect.DeepEqual(current, l.saved))
		if isDue {
			l.unsavedAnchors = nil
		}
		l.mutex.Unlock()
		if !isDue {
			continue
		}
		if err := l.writeEntries(current, counters, receipts, anchors); err != nil {
			return fmt.Errorf("save the catalog: %w", err)
		}
		l.mutex.Lock()
		l.saved = current
		l.savedReceiptCount += len(receipts)
		l.wakeStores()
		l.mutex.Unlock()
		l.wakeSave.Notify()
	}
}

// writeEntries saves pages in order, and the metadata in the last transaction. counters may be nil.
func (l *leader) writeEntries(current metadata, counters *auditCounters, receipts []*chain.Receipt, anchors [][]chain.Anchor) error {
	var entries []catalog.Entry
	var sizeBytes int
	add := func(key string, value any) error {
		encoded, err := transport.Codec{}.Marshal(value)
		if err != nil {
			return err
		}
		entries, sizeBytes = append(entries, catalog.Entry{Key: key, Value: encoded}), sizeBytes+len(encoded)
		if key == metadataKey || sizeBytes >= maxSaveBytes || len(entries) == catalog.MaxSaveEntries {
			err = l.term.Save(l.ctx, entries...)
			entries, sizeBytes = nil, 0
		}
		return err
	}
	anchorPages := map[string]bool{}
	for _, page := range anchors {
		key := fmt.Sprintf("%s%010d-%010d", anchorPrefix, page[0].Ledger, page[len(page)-1].Ledger)
		if anchorPages[key] {
			continue // a transaction may write a key only once
		}
		anchorPages[key] = true
		if err := add(key, page); err != nil {
			return err
		}
	}
	receiptBytes := 300 + 34*int(l.size)/chain.CheckpointLedgers
	for page := range slices.Chunk(receipts, max(1, pageBytes/receiptBytes)) {
		if err := add(fmt.Sprintf("%s%010d", receiptPrefix, page[0].Range.First), page); err != nil {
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
