package derivation

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

func TestObjectIsServedAsItsArchiveFile(t *testing.T) {
	record := make([]byte, 4000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(record)
	content := archive.AppendRecord(nil, record)
	var stored, expected bytes.Buffer
	require.NoError(t, segment.EncodeFile(&stored, bytes.NewReader(content)))
	require.NoError(t, archive.WriteBucketFile(&expected, bytes.NewReader(content)))
	source := &testSource{segments: []*segment.Reader{{}}}
	source.replaceFile = func(chain.Hash) io.ReadSeeker { return bytes.NewReader(stored.Bytes()) }
	bucket := segment.BucketInfo{Hash: sha256.Sum256(content), Checkpoint: 63, Storage: segment.StorageObject, SizeBytes: int64(len(content))}

	for _, maxSerialBytes := range []int64{bucket.SizeBytes, bucket.SizeBytes - 1} {
		d := newStreamingDeriver(t, source)
		d.maxSerialBucketBytes = maxSerialBytes
		if file, err := d.Open(t.Context(), bucket, EncodingArchive, AccessSize); err != nil || file.SectionReader != nil {
			t.Errorf("expected no file for AccessSize, actual %+v, error %v", file, err)
		}
		file, err := d.Open(t.Context(), bucket, EncodingArchive, AccessSequential)
		require.NoError(t, err)
		var actual bytes.Buffer
		if isStreamed := bucket.SizeBytes > maxSerialBytes; isStreamed {
			err = file.WriteStream(&actual)
		} else {
			_, err = actual.ReadFrom(file)
		}
		if err != nil || !bytes.Equal(actual.Bytes(), expected.Bytes()) {
			t.Errorf("serial limit %d: the sequential file differs; error %v", maxSerialBytes, err)
		}
		if actual, err := readBucket(d, bucket); err != nil || !bytes.Equal(actual, expected.Bytes()) {
			t.Errorf("serial limit %d: the seekable file differs; error %v", maxSerialBytes, err)
		}
	}
	requireFailure := func(situation string, expectedErr error, expectsCheck bool) {
		d := newStreamingDeriver(t, source)
		_, err := readBucket(d, bucket)
		d.Close() // It waits for the check.
		if _, isChecked := source.checked.Load(bucket.Checkpoint); !errors.Is(err, expectedErr) || isChecked != expectsCheck {
			t.Errorf("%s: expected the error %q and a check %t, actual %v and %t", situation, expectedErr, expectsCheck, err, isChecked)
		}
	}
	readIntact := source.replaceFile
	source.replaceFile = func(chain.Hash) io.ReadSeeker {
		return struct {
			io.Reader
			io.Seeker
		}{Reader: iotest.ErrReader(errLost)}
	}
	requireFailure("failed read", errLost, false)
	source.replaceFile = readIntact
	bucket.Hash[0]++
	requireFailure("other content", archive.ErrHashMismatch, true)
}
