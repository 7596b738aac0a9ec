package segment_test

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
)

func newSmallChain(t testing.TB) *segmenttest.Chain {
	return segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 130, MaxTransactions: 1, BucketBytes: 9000})
}

func checkFile(t testing.TB, file []byte) error {
	reader, err := segment.Open(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return err
	}
	return reader.CheckContent(t.Context())
}

func requireCorrupt(t *testing.T, name string, file []byte) {
	t.Helper()
	_, _, copyErr := segment.CopyValidated(io.Discard, bytes.NewReader(file))
	if checkErr := checkFile(t, file); !errors.Is(copyErr, segment.ErrCorrupt) || !errors.Is(checkErr, segment.ErrCorrupt) {
		t.Fatalf("%s: expected ErrCorrupt twice, actual %v and %v", name, copyErr, checkErr)
	}
}

func TestFlippedBitIsDetectedAndNeverServed(t *testing.T) {
	source, ledgers := newSmallChain(t), chain.Range{First: 50, Last: 65}
	file, headerFile := source.WriteSegment(t, ledgers), archive.File{Category: archive.CategoryLedger, Checkpoint: 63}
	intact, err := source.OpenSegment(t, ledgers).OpenFile(headerFile)
	require.NoError(t, err)
	expected, err := io.ReadAll(intact)
	require.NoError(t, err)
	for offset := range file {
		if offset%97 != 0 && offset > 16 && offset < len(file)-300 {
			continue
		}
		damaged := slices.Clone(file)
		damaged[offset] ^= 1 << (offset % 8)
		requireCorrupt(t, "flipped bit", damaged)
		reader, err := segment.Open(bytes.NewReader(damaged), int64(len(damaged)))
		if err != nil {
			continue
		}
		if ledger, err := reader.ReadLedger(60); !errors.Is(err, segment.ErrCorrupt) && !reflect.DeepEqual(&ledger, source.GetLedger(60)) {
			t.Fatalf("offset %d: served a wrong ledger; error %v", offset, err)
		}
		if content, err := reader.OpenFile(headerFile); err == nil {
			if served, _ := io.ReadAll(content); !bytes.HasPrefix(expected, served) {
				t.Fatalf("offset %d: served wrong bytes of a file", offset)
			}
		}
	}
}

// The segment has a whole checkpoint, so its transactions and results files are derived.
func TestFlippedBitNeverChangesAnArchiveFile(t *testing.T) {
	source := newSmallChain(t)
	file, expectedFiles := source.WriteSegment(t, chain.Range{First: 64, Last: 127}), source.WriteArchive(t)
	for _, archiveFile := range []archive.File{
		{Category: archive.CategoryLedger, Checkpoint: 127}, {Category: archive.CategoryTransactions, Checkpoint: 127},
		{Category: archive.CategoryResults, Checkpoint: 127}, {Category: archive.CategoryBucket, Bucket: source.Snapshots[127].NewBuckets[0].Hash()},
	} {
		var servedCount, refusedCount int
		for offset := 0; offset < len(file); offset += segment.PageBytes / 4 {
			damaged := slices.Clone(file)
			damaged[offset] ^= 1
			reader, err := segment.Open(bytes.NewReader(damaged), int64(len(damaged)))
			if err != nil {
				continue
			}
			switch actual, err := readArchiveFile(reader, archiveFile); {
			case errors.Is(err, segment.ErrCorrupt):
				refusedCount++
			case err != nil || !bytes.Equal(actual, expectedFiles[archiveFile.Path()]):
				t.Fatalf("offset %d: expected ErrCorrupt or the archive's %s, actual %d bytes, error %v", offset, archiveFile.Path(), len(actual), err)
			default:
				servedCount++
			}
		}
		if servedCount == 0 || refusedCount == 0 {
			t.Errorf("%s: expected both outcomes, actual %d served and %d refused", archiveFile.Path(), servedCount, refusedCount)
		}
	}
}

func TestStructuralDamageIsDetected(t *testing.T) {
	const page = segment.PageBytes
	source := newSmallChain(t)
	file, other := source.WriteSegment(t, chain.Range{First: 1, Last: 63}), source.WriteSegment(t, chain.Range{First: 64, Last: 127})
	for name, damaged := range map[string][]byte{
		"empty":                   nil,
		"only the header":         file[:segment.HeaderBytes],
		"cut at a page boundary":  file[:2*page],
		"cut within a checksum":   file[:2*page+2],
		"last byte missing":       file[:len(file)-1],
		"trailing byte":           append(slices.Clone(file), 0),
		"zeroed page":             slices.Concat(file[:page], make([]byte, page), file[2*page:]),
		"swapped pages":           slices.Concat(file[:page], file[2*page:3*page], file[page:2*page], file[3*page:]),
		"page of another segment": slices.Concat(file[:page], other[page:2*page], file[2*page:]),
		"HTML":                    []byte("<html><body>Not Found</body></html>"),
	} {
		requireCorrupt(t, name, damaged)
	}
}

func TestBrokenConnectionIsNotCorruption(t *testing.T) {
	file := newSmallChain(t).WriteSegment(t, chain.Range{First: 1, Last: 63})
	_, _, err := segment.CopyValidated(io.Discard, io.MultiReader(bytes.NewReader(file[:5000]), iotest.ErrReader(io.ErrUnexpectedEOF)))
	if !errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, segment.ErrCorrupt) {
		t.Fatalf("expected the connection's error, actual %v", err)
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	file := newSmallChain(t).WriteSegment(t, chain.Range{First: 1, Last: 63})
	const versionOffset = 4
	file[versionOffset]++
	file[len(file)-segment.ChecksumBytes-segment.HeaderBytes+versionOffset]++
	segment.RewriteChecksums(file)
	_, _, copyErr := segment.CopyValidated(io.Discard, bytes.NewReader(file))
	if openErr := checkFile(t, file); !errors.Is(copyErr, segment.ErrUnknownVersion) || !errors.Is(openErr, segment.ErrUnknownVersion) {
		t.Fatalf("expected ErrUnknownVersion twice, actual %v and %v", copyErr, openErr)
	}
}

type mislabeledBucket struct {
	segmenttest.Bucket
	hash chain.Hash
}

func (b mislabeledBucket) Hash() chain.Hash { return b.hash }

func TestCheckContentFindsWhatChecksumsCannot(t *testing.T) {
	flipByte := func(data []byte, offset int) { data[offset] ^= 1 }
	getBusyLedger := func(source *segmenttest.Chain) *chain.Ledger {
		return &source.Ledgers[slices.IndexFunc(source.Ledgers, func(ledger chain.Ledger) bool { return ledger.Results != nil })]
	}
	for _, test := range []struct {
		expected    string
		changeChain func(source *segmenttest.Chain)
		changeFile  func(file []byte, reader *segment.Reader)
	}{
		{expected: "hash mismatch", changeChain: func(source *segmenttest.Chain) { flipByte(getBusyLedger(source).Transactions, 60) }},
		{expected: "hash mismatch", changeChain: func(source *segmenttest.Chain) { flipByte(getBusyLedger(source).Results, 10) }},
		{expected: "history-0000007f.json", changeChain: func(source *segmenttest.Chain) { source.Snapshots[127].State = source.Snapshots[63].State }},
		{expected: "new buckets of checkpoint 127", changeChain: func(source *segmenttest.Chain) { source.Snapshots[127].NewBuckets = nil }},
		{expected: "bucket/", changeChain: func(source *segmenttest.Chain) {
			buckets := source.Snapshots[63].NewBuckets
			buckets[0] = mislabeledBucket{buckets[1].(segmenttest.Bucket), buckets[0].Hash()}
		}},
		{expected: "running digest", changeFile: func(file []byte, reader *segment.Reader) {
			flipByte(file, bytes.Index(file, reader.Info().Receipt.CheckpointDigests[0][:]))
		}},
		{expected: "receipt", changeFile: func(file []byte, reader *segment.Reader) {
			flipByte(file, bytes.LastIndex(file, reader.Info().Receipt.End.StateHash[:]))
		}},
	} {
		source := newSmallChain(t)
		if test.changeChain != nil {
			test.changeChain(source)
		}
		file := source.WriteSegment(t, source.GetRange())
		if test.changeFile != nil {
			test.changeFile(file, source.OpenSegment(t, source.GetRange()))
			segment.RewriteChecksums(file)
		}
		if err := checkFile(t, file); !errors.Is(err, segment.ErrCorrupt) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("expected ErrCorrupt with %q, actual %v", test.expected, err)
		}
	}
}

// FuzzOpen overwrites part of a segment and repairs the checksums, so that the
// input reaches the parsers behind them.
func FuzzOpen(f *testing.F) {
	original := newSmallChain(f).WriteSegment(f, chain.Range{First: 62, Last: 64})
	for distance := 0; distance < 1200; distance += 12 {
		f.Add(uint16(distance), []byte{0xff, 0xff, 0xff, 0xff}, false)
	}
	f.Add(uint16(0), []byte{}, true)
	f.Fuzz(func(t *testing.T, distance uint16, patch []byte, isFromStart bool) {
		file, offset := slices.Clone(original), int(distance)%len(original)
		if !isFromStart {
			offset = len(file) - 1 - offset
		}
		copy(file[offset:], patch)
		segment.RewriteChecksums(file)
		if err := checkFile(t, file); err != nil && !errors.Is(err, segment.ErrCorrupt) && !errors.Is(err, segment.ErrUnknownVersion) {
			t.Fatalf("unclassified error: %v", err)
		}
	})
}
