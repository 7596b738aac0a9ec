package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"strings"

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
		key := clonesource.GetObjectKey(id)
		if err = checkPresent(ctx, output, key); errors.Is(err, fs.ErrNotExist) {
			err = put(key, func(file io.Writer) error { return copyObject(ctx, files, id, file) })
		}
		if err != nil {
			return upload, err
		}
	}
	for _, file := range ListArchiveFiles(upload.Range) {
		if err := put(file.Path(), func(output io.Writer) error { return writeArchiveFile(output, held.Reader, file) }); err != nil {
			return upload, err
		}
	}
	err = put(clonesource.GetSegmentKey(upload.Range), func(file io.Writer) error {
		_, _, err := segment.CopyValidated(file, io.NewSectionReader(held.File, 0, held.File.Size()))
		return err
	})
	return upload, err
}

// checkPresent returns fs.ErrNotExist for an absent or empty file.
func checkPresent(ctx context.Context, store objectstore.Store, key string) error {
	body, sizeBytes, err := store.Get(ctx, key, 0)
	if err != nil {
		return err
	}
	if sizeBytes == 0 {
		return errors.Join(fs.ErrNotExist, body.Close())
	}
	return body.Close()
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
			files = append(files, archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint})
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

// OpenAllowed returns the store at location if that is one of allowed or lies below one, with the same parameters.
func OpenAllowed(location string, allowed []string) (objectstore.Store, error) {
	store, err := objectstore.Open(location)
	if err != nil {
		return nil, err
	}
	requested, err := url.Parse(store.String())
	if err != nil {
		return nil, err
	}
	for _, text := range allowed {
		if root, err := objectstore.Open(text); err == nil {
			if base, err := url.Parse(root.String()); err == nil && base.Scheme == requested.Scheme && base.Host == requested.Host &&
				base.RawQuery == requested.RawQuery && strings.HasPrefix(requested.Path+"/", strings.TrimSuffix(base.Path, "/")+"/") {
				return store, nil
			}
		}
	}
	return nil, fmt.Errorf("%s is not within the store's --backup-location", store)
}
