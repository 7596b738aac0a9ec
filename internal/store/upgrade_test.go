package store_test

import (
	"encoding/json"
	"strings"
	"syscall"
	"testing"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store/statefile"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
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
	stored, err := vfs.ReadFile(fileSystem, "/store/identity.json") // ReadIdentity would return the present version for any stored one.
	requireNoError(t, err)
	var actual protocol.Identity
	if err := json.Unmarshal(stored, &actual); err != nil || actual != testIdentity {
		t.Fatalf("identity.json: expected %+v, actual %s, error %v", testIdentity, stored, err)
	}
}
