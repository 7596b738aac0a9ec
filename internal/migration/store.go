package migration

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"ledgersync/internal/nodestate"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/store/statefile"
)

// digestList holds the content digest of each checkpoint.
type digestList []chain.Hash

// readDigests returns the digests up to the watermark, as far as they can be read.
func (d *legacyDirectory) readDigests() (digests digestList) {
	if d.catalog != nil {
		digests = d.catalog.computeDigests()
	} else {
		log, _ := statefile.OpenDigestLog(d.fileSystem, d.path) // After an error it is empty.
		digests = log.ListDigests()
	}
	return digests[:min(len(digests), (int(d.record.Watermark.Ledger)+1)/chain.CheckpointLedgers)]
}

// verifyChain compares the identity, which had no checksum, with the segments. A wrong one would make them all foreign.
func (d *legacyDirectory) verifyChain() error {
	if d.chain == nil {
		return nil
	}
	var err error
	if size := d.chain.SegmentSize; size == 0 || size%chain.CheckpointLedgers != 0 || size > segment.MaxLedgerCount {
		err = fmt.Errorf("segment_ledgers is %d", size)
	} else if d.chain.Passphrase == "" || d.chain.Engine == "" {
		err = errors.New("a field is missing")
	} else {
		err = segmentstore.CheckAnySegment(segmentstore.Options{FS: d.fileSystem, Directory: d.path, Identity: *d.chain})
	}
	if err != nil && !errors.Is(err, segmentstore.ErrUnchecked) {
		return fmt.Errorf("%s: %w: %w; delete that file, and it is restored from the other members",
			filepath.Join(d.path, nodestate.IdentityFileName), nodestate.ErrDamaged, err)
	}
	return err
}

// writeReceivedIDs counts every segment as received, unless the release kept that list itself.
func (d *legacyDirectory) writeReceivedIDs() error {
	if d.record.NodeID != "" {
		return nil
	}
	files, err := segmentstore.ListSegmentFiles(d.fileSystem, d.path)
	if err != nil {
		return err
	}
	var ids []chain.SegmentID
	for _, file := range files {
		ids = append(ids, chain.SegmentID{Range: file.Range, Digest: file.Digest})
	}
	err = statefile.WriteSegmentIDs(d.fileSystem, d.path, statefile.ReceivedFileName, d.owner.NodeID, ids)
	if vfs.IsDiskFull(err) {
		return nil // The store must still serve. Its unstitched segments are then proven or replayed again.
	}
	return err
}

func (d *legacyDirectory) removeAdmissionFiles() error {
	if absolutePath, err := filepath.Abs(d.path); err == nil {
		parent, name := filepath.Split(absolutePath)
		_ = d.fileSystem.Remove(filepath.Join(parent, "."+name+".admission")) // The parent may be read-only, and nothing reads the copy.
	}
	if err := d.fileSystem.Remove(filepath.Join(d.path, "admission")); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
