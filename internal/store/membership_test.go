package store_test

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/migration"
	"ledgersync/internal/nodestate"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// readTree returns the content of each file below directory.
func readTree(fileSystem vfs.FS, directory string) map[string]string {
	tree := map[string]string{}
	names, _ := fileSystem.List(directory)
	for _, name := range names {
		path := filepath.Join(directory, name)
		if content, err := vfs.ReadFile(fileSystem, path); err == nil {
			tree[path] = string(content)
		} else {
			maps.Copy(tree, readTree(fileSystem, path))
		}
	}
	return tree
}

// runRefusedStore returns the error of a store that must end by itself.
func (c *testCluster) runRefusedStore(options store.Options) error {
	c.t.Helper()
	s := c.launchStore(options)
	testutil.WaitUntil(c.t, "the store ends", s.hasEnded)
	return s.err
}

func TestUnusableDirectoriesAreRefusedUntouched(t *testing.T) {
	runInBubble(t, testUnusableDirectoriesAreRefusedUntouched)
}

func testUnusableDirectoriesAreRefusedUntouched(t *testing.T) {
	s := startStitchedStore(t, newChain(t, 1), segmentSize.Range(0))
	c, fileSystem := s.cluster, s.options.FS.(*memfs.FS)
	requireError(t, c.runRefusedStore(s.options), vfs.ErrLocked)
	s.stop()
	requireRefusal := func(options store.Options, expected error) {
		t.Helper()
		tree := readTree(fileSystem, "/")
		requireError(t, c.runRefusedStore(options), expected)
		if !maps.Equal(tree, readTree(fileSystem, "/")) {
			t.Fatalf("the directory changed before the error %v", expected)
		}
	}
	lock, err := fileSystem.Lock(s.options.Directory)
	require.NoError(t, err)
	requireRefusal(s.options, vfs.ErrLocked)
	require.NoError(t, lock.Close())

	other := s.options
	other.NodeID = "other"
	requireRefusal(other, nodestate.ErrOtherNode)
	require.NoError(t, fileSystem.Remove("/store/identity.json")) // The record names the node too.
	requireRefusal(other, nodestate.ErrOtherNode)
	require.NoError(t, vfs.WriteFile(fileSystem, "/store/identity.json", []byte(`{"format_version": 99, "chain": 1}`)))
	requireRefusal(s.options, nodestate.ErrUnknownVersion)
}

// The consensus compares the identity of the stored record. These directories have lost it.
func TestSegmentsOfAnotherChainAreRefusedWithoutARecord(t *testing.T) {
	t.Parallel()
	for expected, deletesIdentity := range map[string]bool{"another chain": false, "network ID is": true} {
		runSubtest(t, expected, func(t *testing.T) {
			s := startStitchedStore(t, newChain(t, 1), segmentSize.Range(0))
			s.stop()
			require.NoError(t, vfs.WriteFile(s.options.FS, "/store/record", nil))
			if deletesIdentity {
				require.NoError(t, s.options.FS.Remove("/store/identity.json"))
			}
			c, segments := newCluster(t), s.listFiles("segments")
			c.settings.Identity.Passphrase = "Another Network"
			c.commit(func(record *protocol.Record) { record.Identity = c.settings.Identity })
			err := c.runRefusedStore(s.options)
			if !migration.IsRefusal(err) || !strings.Contains(err.Error(), expected) {
				t.Fatalf("expected a refusal with %q, actual %v", expected, err)
			}
			if actual := s.listFiles("segments"); !slices.Equal(actual, segments) {
				t.Fatalf("segment files: expected %v, actual %v", segments, actual)
			}
		})
	}
}

func TestStoreObeysNoSupersededLeader(t *testing.T) {
	runInBubble(t, testStoreObeysNoSupersededLeader)
}

func testStoreObeysNoSupersededLeader(t *testing.T) {
	source, ledgers := newChain(t, 1), segmentSize.Range(0)
	s := startStitchedStore(t, source, ledgers)
	requireIgnored := func(command *protocol.StoreCommand) {
		t.Helper()
		previous := s.getView()
		previous.commands <- command
		s.waitForView("a new session starts", func(view *sessionView) bool { return view.commands != previous.commands && view.isComplete })
		s.waitForSegments(ledgers)
	}
	s.cluster.commitEpoch(6)
	s.waitForRecord()
	requireIgnored(&protocol.StoreCommand{
		Epoch:    5,
		Requests: protocol.StoreRequests{Removals: protocol.RemovalRequests{Delete: listSegmentIDs(t, source, ledgers)}},
	})

	// After a restart the store cannot tell which epoch is the latest until it hears the consensus.
	s.stop()
	s.cluster.cutsOffNewStores.Store(true)
	s = s.cluster.startStore(s.options)
	requireIgnored(newDeleteCommand(t, source, ledgers))
	s.member.isCutOff.Store(false)
	s.waitForRecord()
	s.send(newDeleteCommand(t, source, ledgers))
	s.waitForSegments()
}

// damageFile changes one byte of a file, or with a negative offset deletes it.
func damageFile(t *testing.T, fileSystem vfs.FS, path string, offset int) {
	if offset < 0 {
		require.NoError(t, fileSystem.Remove(path))
	} else {
		flipBit(t, fileSystem, path, int64(offset))
	}
}

// Package nodestate flips every bit of its files. This runs a whole store after the damage of each byte of the small ones.
func TestNoDamagedStateFileMovesASegment(t *testing.T) {
	t.Parallel()
	source, ranges := newChain(t, 2), []chain.Range{segmentSize.Range(0), {First: 64, Last: 80}}
	unstitched := chain.Range{First: 81, Last: 90}
	for _, name := range []string{"identity.json", "record", "digests", "stitched", "received"} {
		runSubtest(t, name, func(t *testing.T) {
			s, path := startStitchedStore(t, source, ranges...), "/store/"+name
			s.uploadRanges(source, unstitched)
			s.stop()
			s.cluster.withholdsMarks.Store(false)
			intact, segments := s.options.FS.(*memfs.FS), s.listFiles("segments")
			tree := readTree(intact, "/store")
			for offset := -1; offset < min(len(tree[path]), 300); offset++ {
				options := newMemoryOptions("store")
				for path, content := range tree {
					require.NoError(t, options.FS.MkdirAll(filepath.Dir(path)))
					require.NoError(t, vfs.WriteFile(options.FS, path, []byte(content)))
				}
				damageFile(t, options.FS, path, offset)
				s = s.cluster.startStore(options)
				// A leader would set it aside. A deleted log cannot tell it from a file that was copied in.
				if slices.Contains(s.getView().unknownOrigins, unstitched) != (name == "received" && offset < 0) {
					t.Fatalf("offset %d: segments of unknown origin are %v", offset, s.getView().unknownOrigins)
				}
				s.applyState(protocol.StoreState{Digests: computeDigests(source)[:1]})
				s.waitForRecord()
				requireLedger(t, s, source, 30)
				requireLedger(t, s, source, 80)
				s.stop()
				if actual := s.listFiles("segments"); !slices.Equal(actual, segments) {
					t.Fatalf("offset %d: expected the segment files %v, actual %v", offset, segments, actual)
				}
				if actual := readTree(options.FS, "/store")["/store/identity.json"]; actual != tree["/store/identity.json"] {
					t.Fatalf("offset %d: identity.json is not restored: %s", offset, actual)
				}
			}
		})
	}
}
