package migration

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"google.golang.org/protobuf/encoding/protowire"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/replication"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// A coordinator of formats 1 and 2 kept its catalog in an embedded etcd server.
const (
	catalogDirectory = "etcd/member/snap"
	catalogFileName  = "db"
	// entryPrefix precedes the keys of the catalog's entries.
	entryPrefix = "entry/"
	// A key of etcd's bucket is a revision of this size, and one more byte for a deletion.
	revisionBytes = 17
	// The fields of etcd's KeyValue message.
	keyField, valueField protowire.Number = 1, 5
	catalogLockTimeout                    = time.Second
)

// Limits of the converted values.
const (
	anchorsPerBatch       = 1024
	maxTailProvenanceRuns = 16
)

// legacyCatalog is the decoded entries of a catalog.
type legacyCatalog struct {
	metadata legacyMetadata
	counters replication.Counters
	receipts []*chain.Receipt
	anchors  []chain.Anchor
	// anchorOrigin lists the endpoints that may have supplied anchors. It is nil if the release did not record them.
	anchorOrigin *struct{ URLs []string }
}

type legacyMetadata struct {
	Identity protocol.Identity
	Record   legacyRecord
	LastHalt replication.Halt

	TailFingerprints struct {
		First  chain.Sequence
		Values []byte
	}
	TailDigests struct {
		Start  int
		Values []chain.Hash
	}
	TailProvenance []chain.Provenance

	// Format 1 kept these outside the record.
	Draining, Drained []string
	SetMirrors        []protocol.MirrorConfig
	RemovedMirrors    []string
}

func hasCatalog(fileSystem vfs.FS, path string) (bool, error) {
	names, err := vfs.ListIfExists(fileSystem, filepath.Join(path, catalogDirectory))
	return slices.Contains(names, catalogFileName), err
}

// readCatalog treats a damaged catalog as an empty one, as the earlier releases did: the stores have every reported watermark.
func (d *legacyDirectory) readCatalog() error {
	path := filepath.Join(d.path, catalogDirectory, catalogFileName)
	entries, err := readCatalogEntries(path)
	if errors.Is(err, vfs.ErrLocked) || errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("read the catalog %s: %w", path, err)
	}
	d.catalog = new(legacyCatalog)
	if err == nil {
		err = d.catalog.decodeEntries(entries)
	}
	if err != nil {
		slog.Warn("the catalog of the earlier release is damaged, and is rebuilt from the stores", "path", path, "error", err)
		d.catalog = new(legacyCatalog)
	}
	metadata := &d.catalog.metadata
	d.record = metadata.Record
	d.record.Draining = append(d.record.Draining, metadata.Draining...)
	d.record.Drained = append(d.record.Drained, metadata.Drained...)
	d.record.Settings.SetMirrors = append(d.record.Settings.SetMirrors, metadata.SetMirrors...)
	d.record.Settings.RemovedMirrors = append(d.record.Settings.RemovedMirrors, metadata.RemovedMirrors...)
	if metadata.Identity.Passphrase != "" {
		d.chain = &metadata.Identity
		d.chain.FormatVersion = protocol.FormatVersion
	}
	return nil
}

// readCatalogEntries returns the latest value of each key, with its checksum.
func readCatalogEntries(path string) (entries map[string][]byte, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if value := recover(); value != nil { // bbolt panics on a damaged page.
			err = fmt.Errorf("read the database: %v", value)
		}
	}()
	database, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: catalogLockTimeout})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, vfs.ErrLocked
	}
	if err != nil {
		return nil, err
	}
	defer database.Close()
	entries = map[string][]byte{}
	err = database.View(func(transaction *bolt.Tx) error {
		bucket := transaction.Bucket([]byte("key"))
		if bucket == nil {
			return nil
		}
		return bucket.ForEach(func(revision, message []byte) error {
			key, isEntry := strings.CutPrefix(string(findField(message, keyField)), entryPrefix)
			if len(revision) > revisionBytes {
				delete(entries, key)
			} else if isEntry {
				entries[key] = bytes.Clone(findField(message, valueField))
			}
			return nil
		})
	})
	return entries, err
}

// findField returns a field of bytes in a Protocol Buffers message, or nil.
func findField(message []byte, expected protowire.Number) []byte {
	for {
		number, _, fieldBytes := protowire.ConsumeField(message)
		if fieldBytes < 0 {
			return nil
		}
		if number == expected {
			value, _ := protowire.ConsumeBytes(message[protowire.SizeTag(number):])
			return value
		}
		message = message[fieldBytes:]
	}
}

func (c *legacyCatalog) decodeEntries(entries map[string][]byte) error {
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		stored := entries[key]
		sizeBytes := len(stored) - 8
		if sizeBytes < 0 || binary.BigEndian.Uint64(stored[sizeBytes:]) != xxhash.Sum64String(key)+3*xxhash.Sum64(stored[:sizeBytes]) {
			return fmt.Errorf("entry %q has a wrong checksum", key)
		}
		if err := c.decodeEntry(key, stored[:sizeBytes]); err != nil {
			return fmt.Errorf("decode entry %q: %w", key, err)
		}
	}
	return nil
}

func (c *legacyCatalog) decodeEntry(key string, value []byte) error {
	switch kind, _, _ := strings.Cut(key, "/"); kind {
	case "metadata":
		return transport.Codec{}.Unmarshal(value, &c.metadata)
	case "anchor_origin":
		return transport.Codec{}.Unmarshal(value, &c.anchorOrigin)
	case "counters":
		return transport.Codec{}.Unmarshal(value, &c.counters)
	case "receipts":
		return appendPage(&c.receipts, value)
	case "anchors":
		return appendPage(&c.anchors, value)
	}
	return nil
}

func appendPage[Item any](items *[]Item, value []byte) error {
	var page []Item
	err := transport.Codec{}.Unmarshal(value, &page)
	*items = append(*items, page...)
	return err
}

// blockCatalog makes every earlier release fail at its start. None reads a coordinator's format version, but each first writes
// the file peer.key.
func (d *legacyDirectory) blockCatalog() error {
	path := filepath.Join(d.path, "peer.key")
	_ = d.fileSystem.Remove(path) // A killed process leaves the file. If it remains, MkdirAll fails.
	return d.fileSystem.MkdirAll(path)
}

// importCatalog writes the parts of the catalog that the record does not hold.
func (d *legacyDirectory) importCatalog() error {
	c := d.catalog
	contents := replication.Contents{Receipts: c.receipts}
	// A release that recorded no origin accepted the endpoint of any network.
	settings := &d.record.Settings
	if c.anchorOrigin == nil && len(settings.NetworkURLs)+len(settings.RemovedNetworkURLs) > 0 {
		c.anchors = slices.DeleteFunc(c.anchors, func(anchor chain.Anchor) bool { return anchor.Ledger > d.record.Watermark.Ledger })
	}
	for batch := range slices.Chunk(c.anchors, anchorsPerBatch) {
		contents.Anchors = append(contents.Anchors, replication.AnchorBatch{Anchors: batch})
	}
	for i := range c.counters.Mirrors {
		c.counters.Mirrors[i].URL = httpclient.GetDisplayName(c.counters.Mirrors[i].URL) // Some releases hid fewer path elements.
	}
	if d.record.Epoch > 0 {
		contents.Summary = replication.Summary{
			Version:  replication.Version{Epoch: d.record.Epoch, Sequence: 1},
			Counters: c.counters,
			LastHalt: c.metadata.LastHalt,
		}
	}
	return replication.Import(replication.Options{FS: d.fileSystem, Directory: d.path, NodeID: d.owner.NodeID, IsCoordinator: true}, contents)
}

// computeDigests returns the content digests of the checkpoints that have a receipt.
func (c *legacyCatalog) computeDigests() (digests digestList) {
	var digest chain.Hash
	for _, receipt := range c.receipts {
		if receipt.Range.First.CheckpointIndex() != len(digests) {
			break
		}
		for _, running := range receipt.CheckpointDigests {
			digest = chain.ComputeContentDigest(digest, running)
			digests = append(digests, digest)
		}
	}
	return digests
}

// convertTail returns what the catalog knows of the stitched ledgers that have no receipt yet.
func (m *legacyMetadata) convertTail() protocol.Tail {
	return protocol.Tail{
		First: m.TailFingerprints.First, Fingerprints: m.TailFingerprints.Values, DigestStart: m.TailDigests.Start, Digests: m.TailDigests.Values,
		Provenance: m.TailProvenance[:min(len(m.TailProvenance), maxTailProvenanceRuns)],
	}
}
