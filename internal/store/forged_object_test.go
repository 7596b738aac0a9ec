package store_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

// forgeObject returns an object with valid page checksums, whose bucket lacks the hash of id.
func forgeObject(t *testing.T, id segment.ObjectID) []byte {
	var forged bytes.Buffer
	require.NoError(t, segment.WriteObject(&forged, id, func(output io.Writer) error {
		return segment.EncodeFile(output, bytes.NewReader(archive.AppendRecord(nil, []byte("abcd"))))
	}))
	return forged.Bytes()
}

func (s *testStore) uploadObject(id segment.ObjectID, object []byte) error {
	return s.cluster.client.UploadObject(s.cluster.t.Context(), s.Address, id.String(), bytes.NewReader(object), int64(len(object)), nil)
}

func TestObjectOfAnotherHashIsNotServedAndIsReplaced(t *testing.T) {
	runInBubble(t, testObjectOfAnotherHashIsNotServedAndIsReplaced)
}

// Stores check only the page checksums of an upload of new ledgers, which hold if the content was damaged before it was encoded.
func testObjectOfAnotherHashIsNotServedAndIsReplaced(t *testing.T) {
	source, ledgers := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 33 << 20}), segmentSize.Range(0)
	file, objects := source.WriteSegmentWithObjects(t, ledgers)
	c := newCluster(t)
	stores := c.startStores(2)
	for id, object := range objects {
		for index, content := range [][]byte{forgeObject(t, id), object} {
			require.NoError(t, stores[index].uploadObject(id, content))
			require.NoError(t, stores[index].upload(file))
		}
		c.watermark.Store(63)
		name := archive.File{Category: archive.CategoryBucket, Bucket: id.Hash}
		if _, err := stores[0].reader.OpenArchiveFile(t.Context(), name, reader.AccessSequential); err == nil {
			t.Error("expected an error before the first byte of the bucket, actual a file")
		}
	}
	stores[0].waitForDiskProblem("hash mismatch")
	stores[0].waitForSegments()
	stores[0].requestCopies(protocol.CopyRequest{Range: ledgers, Sources: []protocol.Member{stores[1].Member}})
	stores[0].waitForSegments(ledgers)
	result := stores[0].reader.CheckSegments(t.Context(), ledgers)
	if len(result.Segments) != 2 || result.Segments[0].Damage+result.Segments[1].Damage != "" {
		t.Fatalf("expected two intact copies, actual %+v", result)
	}
}
