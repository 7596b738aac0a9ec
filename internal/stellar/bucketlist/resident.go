package bucketlist

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"ledgersync/internal/stellar/chain"
)

// mergeResident merges answers, newest first, into one bucket. Above maxMemoryBytes that is a file of directory, which may be nil.
func mergeResident(directory *Directory, answers [][]byte, maxMemoryBytes int) (resident *bucket, err error) {
	var inputs []io.Reader
	sizeBytes := 0
	for _, answer := range slices.Backward(answers) {
		inputs, sizeBytes = append(inputs, bytes.NewReader(answer)), sizeBytes+len(answer)
	}
	if directory != nil && sizeBytes > maxMemoryBytes {
		resident, err = mergeIntoFile(directory, inputs)
	} else {
		merged := bytes.NewBuffer(make([]byte, 0, sizeBytes))
		if err = MergeStreams(merged, inputs); err == nil {
			resident, err = indexInMemory(chain.Hash{}, merged.Bytes())
		}
	}
	if _, isDiskError := errors.AsType[*DiskError](err); err != nil && !isDiskError {
		return nil, wrapDeepError(err)
	}
	return resident, err
}

// mergeIntoFile returns a bucket whose file is removed with its last reference, or nil if it has no record.
func mergeIntoFile(directory *Directory, inputs []io.Reader) (*bucket, error) {
	writer, err := directory.createMergeFile()
	if err != nil {
		return nil, err
	}
	defer writer.close()
	hasher := sha256.New()
	if err := MergeStreams(io.MultiWriter(writer, hasher), inputs); err != nil || writer.footer.ContentSize == 0 {
		return nil, err
	}
	if err := writer.indexContent(); err != nil {
		return nil, err
	}
	merged, err := writer.publish(chain.Hash(hasher.Sum(nil)))
	if err == nil {
		merged.file.isMergeOutput = true
		merged.file.superseded.Store(true)
	}
	return merged, err
}

// getResident returns nil for a nil r.
func (r *remoteState) getResident() *bucket {
	if r == nil {
		return nil
	}
	return r.resident
}
