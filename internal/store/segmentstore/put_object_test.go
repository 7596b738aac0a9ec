package segmentstore

import (
	"bytes"
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs/memfs"
)

// A worker may upload under any ID, and a store checks only the page checksums.
func TestUnprovenTransferReplacesOnlyADamagedObject(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 33 << 20})
	file, objects := source.WriteSegmentWithObjects(t, source.GetRange())
	fileSystem := memfs.New()
	s := openTestStore(t, fileSystem, testChainIdentity)
	for id, object := range objects {
		var other bytes.Buffer
		require.NoError(t, segment.WriteObject(&other, id, func(file io.Writer) error {
			return segment.EncodeFile(file, bytes.NewReader([]byte("\x80\x00\x00\x04abcd")))
		}))
		requireObject := func(event string) {
			t.Helper()
			if err := s.Objects.ReadObject(id, func(stored, _ *io.SectionReader) error { return segment.CheckObject(id, stored) }); err != nil {
				t.Fatalf("after %s: expected the object with its hash, actual %v", event, err)
			}
		}
		// This transfer starts before the store has the object, and ends last.
		delayedInput, delayedOutput := io.Pipe()
		delayedResult := make(chan error, 1)
		go func() { delayedResult <- s.Objects.PutTrustedObject(id, 0, int64(other.Len()), delayedInput) }()
		_, err := delayedOutput.Write(other.Bytes()[:1])
		require.NoError(t, err)

		require.NoError(t, s.Objects.PutTrustedObject(id, 0, int64(len(object)), bytes.NewReader(object)))
		require.NoError(t, s.Put(bytes.NewReader(file), 0))
		require.NoError(t, s.Objects.PutTrustedObject(id, 0, int64(other.Len()), bytes.NewReader(other.Bytes())))
		requireObject("an upload")
		require.NoError(t, s.Objects.ReceiveObject(id, 0, bytes.NewReader(other.Bytes())))
		requireObject("a copy from a peer")
		_, err = delayedOutput.Write(other.Bytes()[1:])
		require.NoError(t, err)
		require.NoError(t, <-delayedResult)
		requireObject("a delayed upload")
		if names, _ := fileSystem.List(filepath.Join(testDirectory, "objects")); len(names) != 1 {
			t.Errorf("expected only the file of the object, actual %v", names)
		}

		stored, err := fileSystem.OpenReadWrite(s.Objects.GetObjectPath(id, int64(len(object))))
		require.NoError(t, err)
		_, err = stored.WriteAt([]byte{^object[1000]}, 1000)
		require.NoError(t, err)
		require.NoError(t, stored.Close())
		require.NoError(t, s.Objects.PutTrustedObject(id, 0, int64(len(object)), bytes.NewReader(object)))
		requireObject("a repair")
	}
}
