package bucketlist

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"

	"ledgersync/internal/platform/tail"
	"ledgersync/internal/storage/vfs"
)

// PartialBucket is the content of one attempt of LoadServed, which is unproven until that ends. It is safe for concurrent use.
type PartialBucket struct {
	handle   vfs.CacheFile
	progress tail.Progress
	checksum uint32 // set before progress is finished
}

// startAttempt returns the content that writer is about to receive, after passing it to DirectoryOptions.ObserveLoad.
func (d *Directory) startAttempt(writer *fileWriter) *PartialBucket {
	partial := &PartialBucket{handle: writer.handle}
	if d.options.ObserveLoad != nil {
		d.options.ObserveLoad(partial)
	}
	return partial
}

// finishAttempt ends the attempt with err, and returns that.
func (b *PartialBucket) finishAttempt(writer *fileWriter, err error) error {
	b.checksum = writer.footer.ContentChecksum
	b.progress.Finish(err)
	return err
}

// SizeBytes returns the size of the content so far.
func (b *PartialBucket) SizeBytes() int64 { return b.progress.GetSizeBytes() }

// WriteTo writes the content as it arrives. It returns nil only if the attempt has succeeded and output has received exactly its content.
func (b *PartialBucket) WriteTo(output io.Writer) (written int64, _ error) {
	buffer := buffers.get(blockSizeBytes)
	defer buffers.put(buffer)
	var checksum uint32
	for {
		byteCount, err := b.progress.WaitForBytes(context.Background(), written) // The load has a context of its own.
		if err == io.EOF {                                                       //nolint:errorlint // a wrapped io.EOF is a truncation
			break
		} else if err != nil {
			return written, fmt.Errorf("the load of the bucket failed after %d bytes: %s", b.SizeBytes(), err.Error())
		}
		block := buffer[:min(int64(len(buffer)), byteCount)]
		if _, err := b.handle.ReadAt(block, written); err != nil {
			return written, fmt.Errorf("read %s at offset %d: %s", b.handle.Name(), written, err.Error())
		}
		checksum = crc32.Update(checksum, checksumTable, block)
		count, err := output.Write(block)
		if written += int64(count); err != nil {
			return written, err
		}
	}
	if checksum != b.checksum {
		return written, fmt.Errorf("checksum of %s: expected %08x, actual %08x", b.handle.Name(), b.checksum, checksum)
	}
	return written, nil
}
