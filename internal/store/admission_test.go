package store_test

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/store/statefile"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

func (c *testCluster) setNodeID(nodeID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodeID = nodeID
}

// startNodeStore returns the only store of the node nodeID, which has stitched the first segment of source.
func startNodeStore(t *testing.T, nodeID string, source *segmenttest.Chain) *testStore {
	c := newCluster(t)
	c.setNodeID(nodeID)
	c.withholdsMarks.Store(true)
	s := c.startStore(newMemoryOptions("store"))
	s.uploadRanges(source, segmentSize.Range(0))
	s.stitch(source, segmentSize.Range(0))
	return s
}

func TestOnlyAnAdmittedDirectoryIsServedWithoutALeader(t *testing.T) {
	t.Parallel()
	source := newChain(t, 1)
	for _, name := range []string{"admitted", "refused", "other cluster"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startNodeStore(t, "node", source)
			c := s.cluster
			switch name {
			case "refused":
				testutil.WaitUntilWithin(t, testTimeout, "the store is refused", func() bool {
					s.send(&protocol.StoreCommand{IsOtherNode: true})
					return s.reader.CheckNode() != nil
				})
			case "other cluster":
				c = newCluster(t)
			}
			c.hasNoQuorum.Store(true)
			s.stop()
			if s = c.launchStore(s.options); name == "admitted" {
				requireLedger(t, s, source, 30)
				return
			}
			_, err := s.reader.ReadLedger(t.Context(), 30)
			requireError(t, err, reader.ErrUnavailable)
		})
	}
}

func TestFailedWritesOfTheAdmissionAreRetried(t *testing.T) {
	t.Parallel()
	c, options := newCluster(t), newMemoryOptions("store")
	options.AdmissionDirectory = "/admission"
	fileSystem := options.FS.(*memfs.FS)
	failWrites := func(_, path string) error {
		if strings.Contains(path, "admission") {
			return syscall.EIO
		}
		return nil
	}
	hasAdmission := func() bool {
		_, err := vfs.ReadFile(fileSystem, "/store/admission")
		return err == nil
	}
	fileSystem.SetFault(failWrites)
	s := c.startStore(options)
	s.waitForDiskProblem("record the admission in /admission/")
	fileSystem.SetFault(nil)
	testutil.WaitUntilWithin(t, testTimeout, "the admission and its copy are written", func() bool {
		names, _ := fileSystem.List(options.AdmissionDirectory) // It is absent until a retry.
		return hasAdmission() && slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".admission") })
	})

	fileSystem.SetFault(failWrites)
	s.send(&protocol.StoreCommand{IsOtherNode: true})
	s.waitForDiskProblem("revoke the admission")
	fileSystem.SetFault(nil)
	testutil.WaitUntilWithin(t, testTimeout, "the admission is revoked", func() bool { return !hasAdmission() })
}

func TestDirectoryIsUpgradedOnlyAfterItsAdmission(t *testing.T) {
	t.Parallel()
	c, options, identity := newCluster(t), newMemoryOptions("store"), testIdentity
	identity.FormatVersion = 1
	requireNoError(t, options.FS.MkdirAll(options.Directory))
	requireNoError(t, statefile.WriteIdentity(options.FS, options.Directory, identity))
	readIdentity := func() []byte {
		content, err := vfs.ReadFile(options.FS, "/store/identity.json")
		requireNoError(t, err)
		return content
	}
	original := readIdentity()
	c.hasNoQuorum.Store(true)
	if c.launchStore(options).stop(); !bytes.Equal(readIdentity(), original) {
		t.Fatalf("identity.json has changed without a leader: %s", readIdentity())
	}
	c.hasNoQuorum.Store(false)
	if c.startStore(options); bytes.Equal(readIdentity(), original) {
		t.Fatal("identity.json has format version 1 after the admission")
	}
}

func TestOnlyTheOwnLogProvesTheOriginOfASegment(t *testing.T) {
	t.Parallel()
	source, unstitched := newChain(t, 2), segmentSize.Range(1)
	for _, name := range []string{"foreign log", "deleted log", "new node ID"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, expected := startNodeStore(t, "node", source), []chain.Range{unstitched}
			other := startNodeStore(t, "other", source)
			other.uploadRanges(source, unstitched)
			other.stop()
			s.stop()
			copyFiles(t, other, s, other.listFiles("segments")[1])
			switch name {
			case "foreign log":
				copyFiles(t, other, s, "/store/received")
			case "deleted log":
				requireNoError(t, s.options.FS.Remove("/store/received"))
			case "new node ID": // The stitched segment is then above the watermark.
				requireNoError(t, s.options.FS.Remove("/store/record"))
				s.cluster.setNodeID("successor")
			}
			if actual := s.cluster.startStore(s.options).getView().unknownOrigins; !slices.Equal(actual, expected) {
				t.Fatalf("segments of unknown origin: expected %v, actual %v", expected, actual)
			}
		})
	}
}

func TestStoreAtTheAddressOfAnotherIsCheckedOnce(t *testing.T) {
	t.Parallel()
	s := startNodeStore(t, "node", newChain(t, 1))
	s.reader.SetStores(append(listStores(s), protocol.StoreInfo{Member: protocol.Member{Name: "lost", Address: s.Address}}))
	if result := s.reader.CheckSegments(t.Context(), segmentSize.Range(0)); len(result.Segments) != 1 || len(result.Problems) != 1 {
		t.Fatalf("expected 1 copy and 1 store that cannot be checked, actual %+v", result)
	}
}

func TestBlockedAdmissionDirectoryDoesNotBlockTheDataDisk(t *testing.T) {
	t.Parallel()
	c, options, unblocked := newCluster(t), newMemoryOptions("store"), make(chan struct{})
	defer close(unblocked)
	options.AdmissionDirectory, c.diskTimeout = "/admission", time.Second
	fileSystem := options.FS.(*memfs.FS)
	options.FS = &blockedDirectoryFS{fileSystem, options.AdmissionDirectory, unblocked}
	c.startStore(options).waitForDiskProblem("record the admission in /admission/")
	if _, err := vfs.ReadFile(fileSystem, "/store/admission"); err != nil {
		t.Fatalf("expected the admission on the data disk, actual error %v", err)
	}
}

// blockedDirectoryFS blocks the creation of files in directory until unblocked is closed.
type blockedDirectoryFS struct {
	vfs.FS
	directory string
	unblocked chan struct{}
}

func (f *blockedDirectoryFS) Create(path string) (vfs.File, error) {
	if strings.HasPrefix(path, f.directory+"/") {
		<-f.unblocked
	}
	return f.FS.Create(path)
}

func TestRefusalAsADuplicateIsNoAdmission(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.refusesAsDuplicate.Store(true)
	view := c.launchStore(newMemoryOptions("store")).waitForView("the second session has started", func(view *sessionView) bool { return view.hello.Identity != nil })
	if view.hello.WasAdmitted {
		t.Fatal("WasAdmitted after a refusal: expected false, actual true")
	}
}
