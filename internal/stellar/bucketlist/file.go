package bucketlist

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"runtime/debug"
	"sync/atomic"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
)

// fileMagic identifies the format, its version and the host's byte order.
const fileMagic = 0x4c53_4255_434b_0004

const minBackgroundCloseBytes = 64 << 20

// errOtherVersion reports an intact file of another release, which is not damage.
var errOtherVersion = errors.New("bucket file has another version")

// fileFooter ends a bucket file. The file is a cache of one host, in its byte order:
//
//	0             content: the uncompressed bucket, ContentSize bytes
//	              unused bytes, normally a hole
//	IndexOffset   SlotCount slots, then FilterWordCount filter words
//	              fileFooter, then the CRC-32C of fileFooter
type fileFooter struct {
	Magic           uint64
	Hash            chain.Hash
	ContentSize     int64
	IndexOffset     int64
	SlotCount       int64
	FilterWordCount int64
	ContentChecksum uint32 // CRC-32C
	IndexChecksum   uint32 // CRC-32C of the slots and the filter
}

var footerSizeBytes = int64(binary.Size(fileFooter{}) + 4)

func (f *fileFooter) getFilterOffset() int64 { return f.IndexOffset + f.SlotCount*int64(slotSizeBytes) }

func (f *fileFooter) getFooterOffset() int64 { return f.getFilterOffset() + 8*f.FilterWordCount }

func (f *fileFooter) encode() []byte {
	encoded, _ := binary.Append(nil, binary.NativeEndian, f) // cannot fail for a fixed-size type
	return binary.NativeEndian.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable))
}

// bucketFile is an open, mapped bucket file. It holds a shared lock, which prevents eviction.
type bucketFile struct {
	directory *Directory
	handle    vfs.CacheFile
	footer    fileFooter
	// mapping is for merges and scans. lookupMapping has no read-ahead: where the state exceeds
	// memory, each lookup would otherwise read hundreds of pages and evict as many.
	mapping, lookupMapping []byte
	// A large file is removed once it is superseded and unreferenced, which
	// usually happens before the kernel has written it to the disk.
	superseded atomic.Bool
	// isMergeOutput makes that apply at any size. A long chunk writes thousands that no snapshot will name.
	isMergeOutput bool
}

func (f *bucketFile) getPath() string { return f.directory.getBucketPath(f.footer.Hash) }

// readFooter reads and checks the footer of the file for f.footer.Hash.
func (f *bucketFile) readFooter() error {
	sizeBytes, err := f.handle.Size()
	if err != nil {
		return f.discard(err)
	}
	encoded := make([]byte, footerSizeBytes)
	if _, err := f.handle.ReadAt(encoded, sizeBytes-footerSizeBytes); err != nil {
		return f.discard(err)
	}
	var footer fileFooter
	if _, err := binary.Decode(encoded, binary.NativeEndian, &footer); err != nil {
		return f.discard(err)
	}
	if bytes.Equal(footer.encode(), encoded) && footer.Magic != fileMagic {
		f.directory.removeIfSameFile(f.getPath(), f.handle)
		return errOtherVersion
	}
	if !bytes.Equal(footer.encode(), encoded) || footer.Hash != f.footer.Hash ||
		footer.getFooterOffset()+footerSizeBytes != sizeBytes {
		return f.discard(errors.New("invalid footer"))
	}
	f.footer = footer
	return nil
}

// verify checks the content and the index against their checksums.
func (f *bucketFile) verify() error {
	if _, err := f.writeContent(io.Discard); err != nil {
		return err
	}
	return f.verifyIndex()
}

func (f *bucketFile) verifyIndex() error {
	_, err := f.copyRegion(io.Discard, f.footer.IndexOffset, f.footer.getFooterOffset(), f.footer.IndexChecksum)
	return err
}

// writeContent writes the bucket. If it is damaged, the error follows the data.
func (f *bucketFile) writeContent(writer io.Writer) (int64, error) {
	return f.copyRegion(writer, 0, f.footer.ContentSize, f.footer.ContentChecksum)
}

// copyRegion does not use the mapping, so that writer cannot be hit by a memory fault.
func (f *bucketFile) copyRegion(writer io.Writer, start, end int64, expected uint32) (written int64, err error) {
	buffer := buffers.get(int(min(end-start, blockSizeBytes)))
	defer buffers.put(buffer)
	var actual uint32
	for start+written < end {
		block := buffer[:min(int64(len(buffer)), end-start-written)]
		if _, err := f.handle.ReadAt(block, start+written); err != nil {
			return written, f.discard(err)
		}
		f.directory.noteProgress()
		actual = crc32.Update(actual, checksumTable, block)
		count, err := writer.Write(block)
		if written += int64(count); err != nil {
			return written, err
		}
	}
	if actual != expected {
		return written, f.discard(fmt.Errorf("checksum of bytes %d to %d: expected %08x, actual %08x", start, end, expected, actual))
	}
	return written, nil
}

// discard removes the damaged file from the directory and returns the error to report.
func (f *bucketFile) discard(cause error) error {
	f.directory.removeIfSameFile(f.getPath(), f.handle)
	// The cause may be io.EOF, which must not match the returned error.
	return &DiskError{Path: f.getPath(), Err: fmt.Errorf("%w: %s", ErrDamaged, cause.Error())}
}

// mapBucket returns the bucket in f, which then owns f.handle.
func (f *bucketFile) mapBucket() (result *bucket, err error) {
	if f.mapping, err = mapFile(f.handle, f.footer.getFooterOffset()); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			f.unmap()
		}
	}()
	if f.lookupMapping, err = mapFile(f.handle, f.footer.getFooterOffset()); err != nil {
		return nil, err
	}
	f.handle.DisableReadAhead(f.lookupMapping)
	defer recoverFault(debug.SetPanicOnFault(true), &err, f.verify)
	mapped := f.newView(f.mapping)
	mapped.lookupView = f.newView(f.lookupMapping)
	return mapped.retain(), nil
}

func (f *bucketFile) newView(mapping []byte) *bucket {
	view := &bucket{hash: f.footer.Hash, data: mapping[:f.footer.ContentSize], file: f}
	view.version, _ = parseMetadata(view.data)
	view.slots = castSlice[slot](mapping[f.footer.IndexOffset:f.footer.getFilterOffset()])
	view.filter = castSlice[uint64](mapping[f.footer.getFilterOffset():])
	view.computeTypeStarts()
	return view
}

func (f *bucketFile) unmap() {
	f.handle.Unmap(f.mapping)
	f.handle.Unmap(f.lookupMapping)
}

// close returns at once for a large file: the kernel frees its pages for about 0.4 s a
// gigabyte, which the ledger that supersedes it must not wait for. See journal/large-state.md.
func (f *bucketFile) close() {
	if f.footer.ContentSize >= minBackgroundCloseBytes {
		go f.releaseFile()
	} else {
		f.releaseFile()
	}
}

func (f *bucketFile) releaseFile() {
	f.unmap()
	if f.superseded.Load() && (f.isMergeOutput || f.footer.ContentSize > int64(f.directory.options.MaxMemoryBucketBytes)) && f.handle.TryLock(true) == nil {
		f.directory.removeIfSameFile(f.getPath(), f.handle)
		f.handle.Close()
		return
	}
	f.handle.Close()
	f.directory.noteUnreferenced(f.footer.getFooterOffset())
}

func mapFile(handle vfs.CacheFile, size int64) ([]byte, error) {
	mapping, err := handle.Map(size)
	if err != nil {
		return nil, newDiskError(handle.Name(), fmt.Errorf("map %d bytes: %w", size, err))
	}
	return mapping, nil
}
