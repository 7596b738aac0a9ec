package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
)

func TestLockedFileKeepsTheCatalog(t *testing.T) {
	c, _ := startCluster(t, 1)
	c.stopAll()
	requireFailure := func() {
		if Run(t.Context(), c.options[0], func(context.Context, *Term) error { return nil }) == nil {
			t.Fatal("expected an error, actual a leadership")
		}
	}
	dataPath := directory(c.options[0].Directory).getDataPath()
	database, err := bolt.Open(datadir.ToBackendFileName(dataPath), 0o600, &bolt.Options{NoFreelistSync: true})
	requireNoError(t, err)
	requireFailure()
	requireNoError(t, database.Close())
	log, err := fileutil.LockFile(getLogPath(dataPath), os.O_RDWR, 0o600)
	requireNoError(t, err)
	requireFailure()
	requireNoError(t, log.Close())
	c.copyDirectory(0)() // The failed etcd keeps its locks until the process ends.
	c.startAll()
	c.requireValue("first")
}

func TestKillsDuringTheStartKeepTheCatalog(t *testing.T) {
	c, _ := startCluster(t, 1)
	c.stopAll()
	options := c.options[0]
	for range maxUnfinishedStarts {
		m := &member{options: options, address: options.ListenAddress, directory: directory(options.Directory)}
		requireNoError(t, m.directory.prepare(options.Credentials))
		s, err := m.resumeServer(modeResume)
		requireNoError(t, err)
		requireNoError(t, s.stop())
	}
	c.startAll()
	c.requireValue("first")
}

// etcd treats a zeroed sector as the torn end of the log, and drops every later entry.
func TestLogThatEndsBeforeTheDatabaseIsDiscarded(t *testing.T) {
	t.Parallel()
	const sectorBytes = 512
	zeroSector := func(index int64) func(*os.File) error {
		return func(log *os.File) error {
			_, err := log.WriteAt(make([]byte, sectorBytes), index*sectorBytes)
			return err
		}
	}
	for name, test := range map[string]struct {
		damage   func(log *os.File) error
		expected string
	}{
		"first sector":  {zeroSector(0), ""},
		"middle sector": {zeroSector(2), ""},
		"truncated":     {func(log *os.File) error { return log.Truncate(2 * sectorBytes) }, ""},
		"torn last write": {func(log *os.File) error {
			decoder := wal.NewDecoder(fileutil.NewFileReader(log))
			for decoder.Decode(&walpb.Record{}) == nil {
			}
			_, err := log.WriteAt(binary.LittleEndian.AppendUint64(nil, 2*sectorBytes), decoder.LastOffset())
			return err
		}, "second"},
	} {
		t.Run(name, func(t *testing.T) {
			c, leader := startCluster(t, 1)
			for range 30 {
				leader = c.saveValue(leader, "second")
			}
			c.stopAll()
			log, err := os.OpenFile(getLogPath(directory(c.options[0].Directory).getDataPath()), os.O_RDWR, 0)
			requireNoError(t, err)
			requireNoError(t, errors.Join(test.damage(log), log.Close()))
			c.startAll()
			c.saveValue(c.requireValue(test.expected), "third")
		})
	}
}

func TestOnlyFailuresOfTheDirectoryAreCounted(t *testing.T) {
	const etcdStack, otherStack = "\n\ngoroutine 7 [running]:\ngo.etcd.io/bbolt.f()", "\n\ngoroutine 8 [running]:\nmain.f()"
	for output, expected := range map[string]int{
		"":                                    0,
		"panic: page 3" + etcdStack:           1,
		"panic: nil" + otherStack + etcdStack: 0,
		"panic: " + syscall.EMFILE.Error() + etcdStack: 0,
	} {
		d := directory(t.TempDir())
		requireNoError(t, os.WriteFile(filepath.Join(string(d), "crash-output"), []byte(output), 0o600))
		if d.captureCrashes()(); d.getStartCount() != expected {
			t.Errorf("count after %q: expected %d, actual %d", output, expected, d.getStartCount())
		}
	}
	for cause, expected := range map[syscall.Errno]int{syscall.EMFILE: 0, syscall.EROFS: 0, syscall.EIO: 1} {
		m := &member{directory: directory(t.TempDir())}
		if err := m.handleLoadError(&fs.PathError{Op: "read", Path: "db", Err: cause}); err == nil || m.directory.getStartCount() != expected {
			t.Errorf("%v: expected an error and the count %d, actual %v and %d", cause, expected, err, m.directory.getStartCount())
		}
	}
}

// The member cannot probe its peers, so it resumes its old directory. etcd reaches the leader at the stored address.
func TestOldLogThatMeetsItsLeaderIsDiscardedWithoutAnExit(t *testing.T) {
	c, leader := startCluster(t, 3)
	index := (leader.index + 1) % 3
	time.Sleep(electionTimeout) // the copy must not overlap a write of the database
	restore := c.copyDirectory(index)
	for range 20 {
		leader = c.saveValue(leader, "second")
	}
	c.stopMember(index)
	restore()
	options := c.options[index]
	options.Peers = slices.Clone(options.Peers)
	for _, other := range []int{(index + 1) % 3, (index + 2) % 3} {
		options.Peers[other].Name += "-renamed"
	}
	ctx, cancel := context.WithTimeout(t.Context(), electionWait)
	defer cancel()
	requireNoError(t, Run(ctx, options, func(context.Context, *Term) error { return nil }))
	c.startMember(index)
	c.waitForAllVoters()
}
