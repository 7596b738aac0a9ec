package segment

import (
	"bytes"
	"errors"
	"io"

	"ledgersync/internal/storage/index"
)

// An upload is a segment file, optionally after its index run, which saves the store the
// time to build it. The store keeps the run only in its index.
const (
	uploadMagic       = "LSUP"
	uploadHeaderBytes = 8 // the magic and the size of the run
	maxUploadRunBytes = 256 << 20
)

// GetUploadPrefix returns what precedes the segment file in an upload. It may be called after Finish.
func (w *Writer) GetUploadPrefix() ([]byte, error) {
	indexer := w.indexer
	if w.indexer = nil; indexer == nil || !errors.Is(w.err, errFinished) {
		return nil, errors.New("the upload prefix is available once, after Finish")
	}
	return buildUploadPrefix(indexer)
}

// buildUploadPrefix returns nil for a run that is too large, which the store then builds.
func buildUploadPrefix(indexer *index.Builder) ([]byte, error) {
	prefix := bytes.NewBuffer(byteOrder.AppendUint32([]byte(uploadMagic), 0))
	if err := indexer.Finish(prefix); err != nil || prefix.Len() > maxUploadRunBytes {
		return nil, err
	}
	byteOrder.PutUint32(prefix.Bytes()[len(uploadMagic):], uint32(prefix.Len()-uploadHeaderBytes))
	return prefix.Bytes(), nil
}

// SplitUpload returns the index run of an upload, or nil, and a reader of its segment file.
func SplitUpload(upload io.Reader) (run []byte, file io.Reader, err error) {
	header := make([]byte, uploadHeaderBytes)
	count, err := fillBuffer(upload, header)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, nil, err
	}
	if count < len(header) || string(header[:len(uploadMagic)]) != uploadMagic {
		return nil, io.MultiReader(bytes.NewReader(header[:count]), upload), nil
	}
	runBytes := byteOrder.Uint32(header[len(uploadMagic):])
	if runBytes > maxUploadRunBytes {
		return nil, nil, newCorruptionError("upload has an index run of %d bytes, the limit is %d", runBytes, maxUploadRunBytes)
	}
	run = make([]byte, runBytes)
	_, err = io.ReadFull(upload, run)
	return run, upload, err
}
