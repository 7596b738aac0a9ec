package nodestate

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/consensus"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
)

var joinedState = consensus.State{Position: consensus.Position{Generation: 1}}

func openWithContinuity(t *testing.T, fileSystem vfs.FS, path string, expected consensus.Continuity) *Directory {
	t.Helper()
	directory, err := Open(fileSystem, path, testOwner)
	require.NoError(t, err)
	require.Equal(t, expected, directory.GetContinuity())
	return directory
}

// saveJoinedState writes twice, since the write that creates the record file has no FileID.
func saveJoinedState(t *testing.T, fileSystem vfs.FS, path string) {
	require.NoError(t, fileSystem.MkdirAll(path))
	directory := openWithContinuity(t, fileSystem, path, consensus.ContinuityNone)
	require.NoError(t, directory.SaveState(joinedState))
	openWithContinuity(t, fileSystem, path, consensus.ContinuityFile)
	require.NoError(t, directory.SaveState(joinedState))
}

func TestOnlyANewStateRestoresTheContinuityAfterAReboot(t *testing.T) {
	fileSystem := memfs.New()
	saveJoinedState(t, fileSystem, "/member")
	openWithContinuity(t, fileSystem, "/member", consensus.ContinuityMount)
	fileSystem = fileSystem.Reboot(nil)
	require.NoError(t, openWithContinuity(t, fileSystem, "/member", consensus.ContinuityFile).SaveCommitted(1))
	require.NoError(t, openWithContinuity(t, fileSystem, "/member", consensus.ContinuityFile).SaveState(joinedState))
	openWithContinuity(t, fileSystem, "/member", consensus.ContinuityMount)
}

func TestCopyOfADirectoryHasNoContinuityButARenamedOneHas(t *testing.T) {
	synctest.Test(t, testCopyOfADirectoryHasNoContinuity)
}

func testCopyOfADirectoryHasNoContinuity(t *testing.T) {
	time.Sleep(100 * 365 * 24 * time.Hour) // No write is then late by the clock of the real file system.
	root := t.TempDir()
	original, renamed := filepath.Join(root, "original"), filepath.Join(root, "renamed")
	saveJoinedState(t, vfs.OS{}, original)
	require.NoError(t, os.Rename(original, renamed))
	directory, err := Open(vfs.OS{}, renamed, testOwner)
	require.NoError(t, err)
	require.GreaterOrEqual(t, directory.GetContinuity(), consensus.ContinuityFile)

	require.NoError(t, os.CopyFS(original, os.DirFS(renamed)))
	require.NoError(t, openWithContinuity(t, vfs.OS{}, original, consensus.ContinuityNone).SaveCommitted(1))
	openWithContinuity(t, vfs.OS{}, original, consensus.ContinuityNone)
}

func TestRecordOfFormat3CountsAsFollowingIfItHasANetwork(t *testing.T) {
	for urls, expected := range map[string]bool{`["http://network"]`: true, `[]`: false} {
		payload := `{"FormatVersion":3,"WriteCount":1,"Consensus":{"Record":{"Settings":{"NetworkURLs":` + urls + `}}}}`
		slot := append(binary.LittleEndian.AppendUint32(make([]byte, 4), uint32(len(payload))), payload...)
		binary.LittleEndian.PutUint32(slot, crc32.Checksum(slot[4:], castagnoli))
		fileSystem := memfs.New()
		require.NoError(t, writeSlots(fileSystem, "/"+RecordFileName, slot, 1))
		snapshot, _, err := Read(fileSystem, "/")
		require.NoError(t, err)
		require.Equal(t, expected, snapshot.Consensus.Record.HasFollowedNetwork)
	}
}

// overwrittenFS reports each file as changed a minute from now.
type overwrittenFS struct{ vfs.FS }

func (f overwrittenFS) GetOrigin(path string) (vfs.FileOrigin, error) {
	origin, err := f.FS.GetOrigin(path)
	origin.ChangeTime = time.Now().Add(time.Minute)
	return origin, err
}

func TestRecordThatWasOverwrittenInPlaceHasNoContinuity(t *testing.T) {
	fileSystem := memfs.New()
	saveJoinedState(t, fileSystem, "/member")
	openWithContinuity(t, overwrittenFS{fileSystem}, "/member", consensus.ContinuityNone)
}
