package store_test

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/storage/vfs/memfs"
)

func TestStoreStartsOnAReadOnlyDisk(t *testing.T) {
	runInBubble(t, testStoreStartsOnAReadOnlyDisk)
}

func testStoreStartsOnAReadOnlyDisk(t *testing.T) {
	source := newChain(t, 1)
	s := startStitchedStore(t, source, segmentSize.Range(0))
	s.stop()
	s.writeSegmentFile("segments", newOtherChain(t, 1), segmentSize.Range(0))
	require.NoError(t, s.options.FS.MkdirAll("/store/objects"))
	s.options.FS.(*memfs.FS).SetFault(func(operation, _ string) error {
		if slices.Contains([]string{"write", "sync", "rename", "remove"}, operation) {
			return syscall.EROFS
		}
		return nil
	})
	requireLedger(t, s.cluster.startStore(s.options), source, 30)
}

func TestStoreStartsWithAnUnreadableAuxiliaryDirectory(t *testing.T) {
	runInBubble(t, testStoreStartsWithAnUnreadableAuxiliaryDirectory)
}

func testStoreStartsWithAnUnreadableAuxiliaryDirectory(t *testing.T) {
	source := newChain(t, 1)
	for _, name := range []string{"index", "quarantine"} {
		s := startStitchedStore(t, source, segmentSize.Range(0))
		s.stop()
		s.options.FS.(*memfs.FS).SetFault(func(operation, path string) error {
			if operation == "list" && filepath.Base(path) == name {
				return syscall.EIO
			}
			return nil
		})
		s = s.cluster.startStore(s.options)
		s.waitForDiskProblem("/store/" + name)
		_, err := s.reader.FindTransaction(t.Context(), findFirstTransaction(t, source, 2).Hash)
		require.NoError(t, err)
	}
}
