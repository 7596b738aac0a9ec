package segmentstore

import (
	"bytes"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/wire/protocol"
)

func failOpens(fileSystem *memfs.FS, pathSuffix string, cause error) {
	fileSystem.SetFault(func(operation, path string) error {
		if operation == "open" && strings.HasSuffix(path, pathSuffix) {
			return cause
		}
		return nil
	})
}

func isNeverReplaced(chain.Range) bool { return false }

func TestEveryPersistentReadErrorQuarantinesTheSegment(t *testing.T) {
	for cause, isExpected := range map[error]bool{syscall.EIO: true, syscall.EBADMSG: true, syscall.EACCES: true, syscall.EMFILE: false, syscall.ENOMEM: false} {
		fileSystem, identity := loadStoredNode(t, "node-format-1.zip")
		s := openTestStore(t, fileSystem, identity)
		held := s.table.listEntries()[0]
		failOpens(fileSystem, held.getName(), cause)
		s.ScrubSegments(t.Context(), io.Discard)
		if s.RecheckSuspects(t.Context(), isNeverReplaced); !s.Holds(held.id.Range) {
			t.Fatalf("%v: expected no quarantine before unreadableTimeout", cause)
		}
		s.suspects.mutex.Lock()
		for suspect := range s.suspects.failingSince {
			s.suspects.failingSince[suspect] = time.Now().Add(-2 * unreadableTimeout)
		}
		s.suspects.mutex.Unlock()
		if s.RecheckSuspects(t.Context(), isNeverReplaced); s.Holds(held.id.Range) == isExpected {
			t.Errorf("%v: quarantined: expected %t, actual %t", cause, isExpected, !isExpected)
		}
		require.NoError(t, s.Close())
	}
}

func TestInventoryOmitsAnUnreadableSegmentUntilItIsReadable(t *testing.T) {
	fileSystem, identity := loadStoredNode(t, "node-format-1.zip")
	s := openTestStore(t, fileSystem, identity)
	defer s.Close()
	entries, listedCount := s.table.listEntries(), 0
	failOpens(fileSystem, entries[0].getName(), syscall.EBADMSG)
	subscription := s.Subscribe(func() {})
	for batch, err := range subscription.ReadInventory(1) {
		require.NoError(t, err)
		listedCount += len(batch.Changes)
	}
	s.RecheckSuspects(t.Context(), isNeverReplaced)
	if changes := subscription.TakeChanges(); listedCount != len(entries)-1 || len(changes) > 0 {
		t.Fatalf("expected %d listed segments and no change, actual %d and %+v", len(entries)-1, listedCount, changes)
	}
	fileSystem.SetFault(nil)
	s.RecheckSuspects(t.Context(), isNeverReplaced)
	if changes := subscription.TakeChanges(); len(changes) != 1 || changes[0].Receipt.GetSegmentID() != entries[0].id {
		t.Fatalf("expected the receipt of %s, actual %+v", entries[0].id.Range, changes)
	}
}

func TestWriteFailureLastsUntilAProbeSucceeds(t *testing.T) {
	fileSystem, identity := loadStoredNode(t, "node-format-1.zip")
	var lastMessage atomic.Pointer[string]
	s, err := Open(Options{FS: fileSystem, Directory: testDirectory, Identity: identity, ReportProblem: func(problem protocol.Problem) {
		lastMessage.Store(&problem.Message)
	}})
	require.NoError(t, err)
	defer s.Close()
	content, err := vfs.ReadFile(fileSystem, s.files.getPath(s.table.listEntries()[0]))
	require.NoError(t, err)
	failOpens(fileSystem, vfs.TemporarySuffix, syscall.EROFS)
	err = s.Put(bytes.NewReader(content), 0)
	if s.ProbeWrites(); !s.Disk.HasWriteFailure() {
		t.Fatalf("expected a write failure after the error %v", err)
	}
	if message := *lastMessage.Load(); !strings.Contains(message, s.files.directory+": ") {
		t.Errorf("expected a message with the directory and no temporary name, actual %q", message)
	}
	fileSystem.SetFault(nil)
	if s.ProbeWrites(); s.Disk.HasWriteFailure() {
		t.Fatal("expected no write failure after a successful probe")
	}
}
