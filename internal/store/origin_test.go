package store_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

// Both nodes have the same ID, so that the marks of one pass the checksums of the other.
func TestFilesOfAnotherNodeDoNotProveItsSegments(t *testing.T) {
	t.Parallel()
	ranges := []chain.Range{segmentSize.Range(0), segmentSize.Range(1), segmentSize.Range(2)}
	for name, test := range map[string]struct {
		otherCount int
		fileNames  []string
	}{
		"digests":           {3, []string{"digests"}},
		"shorter digests":   {2, []string{"digests"}},
		"marks":             {3, []string{"stitched"}},
		"digests and marks": {3, []string{"digests", "stitched"}},
	} {
		runSubtest(t, name, func(t *testing.T) {
			s := startStitchedStore(t, newChain(t, 3), ranges...)
			other := startStitchedStore(t, newOtherChain(t, 3), ranges[:test.otherCount]...)
			s.stop()
			other.stop()
			for _, path := range s.listFiles("segments") {
				require.NoError(t, s.options.FS.Remove(path))
			}
			paths := other.listFiles("segments")
			for _, name := range test.fileNames {
				paths = append(paths, filepath.Join(other.options.Directory, name))
			}
			copyFiles(t, other, s, paths...)
			s.cluster.hasNoQuorum.Store(true)
			s = s.cluster.launchStore(s.options)
			_, err := s.reader.ReadLedger(t.Context(), 10)
			require.Error(t, err, "a ledger of the other chain is served")
		})
	}
}
