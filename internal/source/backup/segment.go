package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// Upload is the result of WriteSegment, and the reply of clonesource.BackupPath.
type Upload struct {
	Range        chain.Range `json:"range"`
	Objects      []string    `json:"objects,omitempty"` // the IDs of its bucket objects
	BytesWritten int64       `json:"bytes_written"`
	// Error is set only in a reply, whose status is sent before the upload starts.
	Error string `json:"error,omitempty"`

	segmentBytes int64
}

type countingWriter struct {
	io.Writer
	totalBytes *int64
}

func (w countingWriter) Write(data []byte) (int, error) {
	count, err := w.Writer.Write(data)
	*w.totalBytes += int64(count)
	return count, err
}

// WriteSegment copies the segment that clonesource.FetchSegment selects for ledgers to output, and checks its checksums.
//
// Order: its bucket objects, its header files, the segment. A segment in a backup is therefore complete.
func WriteSegment(ctx context.Context, files clonesource.Files, ledgers chain.Range, output objectstore.Store, temporaryDirectory string) (upload Upload, err error) {
	held, err := clonesource.FetchSegment(ctx, files, ledgers, temporaryDirectory)
	if err != nil {
		return upload, err
	}
	defer clonesource.Segments{held}.Close()
	upload.Range = held.GetRange()
	put := func(key string, write func(io.Writer) error) error {
		return output.Put(ctx, key, func(file io.Writer) error { return write(countingWriter{file, &upload.BytesWritten}) })
	}
	objects, err := held.ListObjects()
	if err != nil {
		return upload, err
	}
	for _, id := range objects {
		upload.Objects = append(upload.Objects, id.String())
		if err = checkObject(ctx, output, id); needsReplacement(err) {
			err = put(clonesource.GetObjectKey(id), func(file io.Writer) error { return copyObject(ctx, files, id, file) })
		}
		if err != nil {
			return upload, err
		}
	}
	for _, file := range ListArchiveFiles(upload.Range) {
		if file == stateFile { // A valid one may be that of an archive, whose pending merges must stay those of its buckets.
			if err := CheckStateFile(ctx, output, held.Reader); err == nil {
				continue
			} else if !needsReplacement(err) {
				return upload, err
			}
		}
		if err := put(file.Path(), func(output io.Writer) error { return writeArchiveFile(output, held.Reader, file) }); err != nil {
			return upload, err
		}
	}
	err = put(clonesource.GetSegmentKey(upload.Range), func(file io.Writer) error {
		return held.CopyRedacted(file, func(sizeBytes int64) { upload.segmentBytes = sizeBytes })
	})
	return upload, err
}

func copyObject(ctx context.Context, files clonesource.Files, id segment.ObjectID, output io.Writer) error {
	body, _, err := files.OpenObject(ctx, id, 0)
	if err != nil {
		return err
	}
	defer body.Close()
	return segment.CopyObjectPages(output, body, id, 0)
}

// ListArchiveFiles returns the files that a backup has beside the segment of ledgers. With them, it
// is a mirror from which a node can find its passphrase and extend a trusted hash to every checkpoint.
func ListArchiveFiles(ledgers chain.Range) (files []archive.File) {
	for checkpoint := ledgers.First.Checkpoint(); checkpoint <= ledgers.Last; checkpoint += chain.CheckpointLedgers {
		if files = append(files, archive.File{Category: archive.CategoryLedger, Checkpoint: checkpoint}); checkpoint.CheckpointIndex() == 0 {
			files = append(files, stateFile)
		}
	}
	return files
}

func writeArchiveFile(output io.Writer, reader *segment.Reader, file archive.File) error {
	stored, err := reader.OpenFile(file)
	if err != nil {
		return err
	}
	if file.Category == archive.CategoryHistory {
		_, err = io.Copy(output, stored)
		return err
	}
	return segment.ConvertFile(output, stored)
}

// stateFile is the only state file of a backup.
var stateFile = archive.File{Category: archive.CategoryHistory, Checkpoint: chain.CheckpointLedgers - 1}

// CheckStateFile checks the state file in store against the segment of the first checkpoint. No hash covers its passphrase.
func CheckStateFile(ctx context.Context, store objectstore.Store, reader *segment.Reader) error {
	checkpoint, err := reader.ReadLedger(stateFile.Checkpoint)
	if err != nil {
		return err
	}
	stored, err := objectstore.ReadAll(ctx, store, stateFile.Path(), archive.MaxStateBytes)
	var original bytes.Buffer
	if err = cmp.Or(err, writeArchiveFile(&original, reader, stateFile)); err != nil {
		return err
	}
	state, err := archive.VerifyState(stored, &checkpoint)
	if err == nil && archive.ComputeNetworkID(state.NetworkPassphrase) != reader.Info().NetworkID && !bytes.Equal(stored, original.Bytes()) {
		err = fmt.Errorf("networkPassphrase is %.200q, which is not that of the segments", state.NetworkPassphrase)
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", clonesource.ErrWrongData, stateFile.Path(), err)
	}
	return nil
}

// IsDamage reports whether err means that a file of a backup is absent or wrong, and not merely unreadable.
func IsDamage(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, segment.ErrCorrupt) || errors.Is(err, clonesource.ErrWrongData)
}
