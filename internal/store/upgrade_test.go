package store_test

import (
	"bytes"
	"strings"
	"syscall"
	"testing"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store/statefile"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/storeclient"
)

func TestFullDiskDefersTheUpgradeOfTheIdentity(t *testing.T) {
	t.Parallel()
	source, identity := newChain(t, 2), testIdentity
	s := startNodeStore(t, "node", source)
	s.stop()
	fileSystem, content := s.options.FS.(*memfs.FS), source.WriteSegment(t, segmentSize.Range(1))
	identity.FormatVersion = 1
	requireNoError(t, statefile.WriteIdentity(fileSystem, s.options.Directory, identity))
	fileSystem.SetFault(func(operation, _ string) error {
		if operation == "write" { // A copy-on-write file system refuses an overwrite too.
			return syscall.ENOSPC
		}
		return nil
	})
	s = s.cluster.startStore(s.options)
	requireLedger(t, s, source, 30)

	fileSystem.SetFault(func(operation, path string) error {
		if operation == "write" && strings.Contains(path, "identity.json") {
			return syscall.ENOSPC
		}
		return nil
	})
	requireError(t, s.upload(content), storeclient.ErrDiskFull)

	fileSystem.SetFault(func(_, _ string) error { return nil })
	testutil.WaitUntilWithin(t, testTimeout, "the upload succeeds", func() bool { return s.upload(content) == nil })
	if stored, err := vfs.ReadFile(fileSystem, "/store/identity.json"); err != nil || bytes.Contains(stored, []byte(`"format_version": 1`)) {
		t.Fatalf("identity.json: expected the present format version, actual %s, error %v", stored, err)
	}
}
