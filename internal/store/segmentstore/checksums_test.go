package segmentstore

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/wire/protocol"
)

var testChainIdentity = protocol.Identity{Engine: "test", Passphrase: segmenttest.Passphrase, SegmentSize: 64}

func listChecksumPaths(fileSystem vfs.FS) (paths []string) {
	names, _ := fileSystem.List(testDirectory + "/checksums")
	for _, name := range names {
		paths = append(paths, testDirectory+"/checksums/"+name)
	}
	return paths
}

func TestPageOfAnotherSegmentIsNeverServed(t *testing.T) {
	const pageBytes = segment.ObjectPageBytes
	parameters := segmenttest.Parameters{LedgerCount: 63, MaxTransactions: 4, BucketBytes: 9000}
	source, other := segmenttest.NewChain(t, parameters), segmenttest.NewChain(t, parameters)
	// Another transaction hash keeps the layout of a block, which therefore decodes with a page of either file.
	for index := range other.Ledgers {
		if ledger := &other.Ledgers[index]; ledger.Results != nil && index%8 == 0 {
			hash := slices.Clone(ledger.Results[8:40])
			ledger.Results[24] ^= 1
			ledger.Meta = bytes.ReplaceAll(ledger.Meta, hash, ledger.Results[8:40])
		}
	}
	ledgers := source.GetRange()
	file, otherFile := source.WriteSegment(t, ledgers), other.WriteSegment(t, ledgers)
	for name, editChecksumFile := range map[string]func(fileSystem vfs.FS, path string) error{
		"no restart":            nil,
		"intact checksum file":  func(vfs.FS, string) error { return nil },
		"no checksum file":      vfs.FS.Remove,
		"damaged checksum file": func(fileSystem vfs.FS, path string) error { return vfs.WriteFile(fileSystem, path, make([]byte, 100)) },
	} {
		t.Run(name, func(t *testing.T) {
			for offset := 0; offset+pageBytes < min(len(file), len(otherFile)); offset += pageBytes {
				fileSystem, page := memfs.New(), otherFile[offset:][:pageBytes]
				s := openTestStore(t, fileSystem, testChainIdentity)
				require.NoError(t, s.Put(bytes.NewReader(file), 0))
				stored, err := fileSystem.OpenReadWrite(s.files.getPath(s.table.findExact(ledgers)))
				require.NoError(t, err)
				_, err = stored.WriteAt(page, int64(offset))
				require.NoError(t, errors.Join(err, stored.Close()))
				if editChecksumFile != nil {
					require.NoError(t, s.Close())
					for _, path := range listChecksumPaths(fileSystem) {
						require.NoError(t, editChecksumFile(fileSystem, path))
					}
					s = openTestStore(t, fileSystem, testChainIdentity)
				}
				for _, expected := range source.Ledgers {
					_ = s.Read(expected.Sequence, func(reader *segment.Reader) error {
						actual, err := reader.ReadLedger(expected.Sequence)
						if err == nil && !reflect.DeepEqual(actual, expected) {
							t.Errorf("page at offset %d: ledger %d has other content", offset, expected.Sequence)
						}
						return nil // The segment stays for the next ledger.
					})
				}
				if err := s.WriteSegment(ledgers, io.Discard, func(int64) {}); (err == nil) != bytes.HasPrefix(file[offset:], page) {
					t.Errorf("page at offset %d: expected that a copy fails exactly if the page differs, actual error %v", offset, err)
				}
				require.NoError(t, s.Close())
			}
		})
	}
}

func TestChecksumFileSavesTheProofAndIsRemovedWithItsSegment(t *testing.T) {
	source, fileSystem := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 6}), memfs.New()
	s := openTestStore(t, fileSystem, testChainIdentity)
	require.NoError(t, errors.Join(s.Put(bytes.NewReader(source.WriteSegment(t, source.GetRange())), 0), s.Close()))
	s = openTestStore(t, fileSystem, testChainIdentity)
	defer s.Close()
	if require.NoError(t, s.VerifySegment(t.Context(), s.getHeldID(source.GetRange()))); s.checksums.unsaved.sizeBytes > 0 {
		t.Error("the checksums were proven again")
	}
	for _, expected := range []int{1, 0} {
		s.ReconcileDirectory(t.Context(), isAlwaysAwaited)
		if actual := listChecksumPaths(fileSystem); len(actual) != expected {
			t.Fatalf("checksum files: expected %d, actual %v", expected, actual)
		}
		s.Delete(s.getHeldID(source.GetRange()))
	}
}

func TestChecksumFileOfAReplacedFileIsIgnored(t *testing.T) {
	source, fileSystem := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63}), memfs.New()
	ledgers := source.GetRange()
	s := openTestStore(t, fileSystem, testChainIdentity)
	require.NoError(t, s.Put(bytes.NewReader(source.WriteClonedSegment(t, ledgers, "https://a.example")), 0))
	path := s.files.getPath(s.table.findExact(ledgers))
	require.NoError(t, s.Close())
	// This is the state after a kill between the rename of a rewritten file and FlushChecksums.
	require.NoError(t, vfs.WriteFile(fileSystem, path, source.WriteClonedSegment(t, ledgers, "https://b.example")))
	s = openTestStore(t, fileSystem, testChainIdentity)
	defer s.Close()
	require.NoError(t, s.VerifySegment(t.Context(), s.getHeldID(ledgers)))
}

// BenchmarkPageChecksums measures the operations that record, load or compare them.
func BenchmarkPageChecksums(b *testing.B) {
	source := segmenttest.NewChain(b, segmenttest.Parameters{LedgerCount: 63, MaxTransactions: 600, BucketBytes: 9000})
	ledgers := source.GetRange()
	file := source.WriteSegment(b, ledgers)
	s, err := Open(Options{FS: vfs.OS{}, Directory: b.TempDir(), Identity: testChainIdentity, ReportProblem: func(protocol.Problem) {}})
	require.NoError(b, err)
	defer s.Close()
	b.Run("put", func(b *testing.B) {
		for b.SetBytes(int64(len(file))); b.Loop(); {
			s.Delete(s.getHeldID(ledgers))
			require.NoError(b, s.Put(bytes.NewReader(file), 0))
			s.FlushChecksums()
		}
	})
	require.NoError(b, s.Put(bytes.NewReader(file), 0))
	s.FlushChecksums()
	held := s.table.findExact(ledgers)
	runReads := func(name string, prepare func()) {
		b.Run(name, func(b *testing.B) {
			for sequence := chain.Sequence(1); b.Loop(); sequence = sequence%ledgers.Last + 1 {
				prepare()
				require.NoError(b, s.Read(sequence, func(reader *segment.Reader) error {
					_, err := reader.ReadLedger(sequence)
					return err
				}))
			}
		})
	}
	runReads("read", func() {})
	runReads("open-and-read", func() { s.handles.remove(held) })
	runReads("prove-and-read", func() {
		s.handles.remove(held)
		s.checksums.unsaved.remove(held)
		_ = s.options.FS.Remove(s.checksums.getChecksumPath(held))
	})
}
