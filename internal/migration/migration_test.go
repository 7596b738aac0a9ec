package migration

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/consensus"
	"ledgersync/internal/migration/migrationtest"
	"ledgersync/internal/nodestate"
	"ledgersync/internal/replication"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/store/statefile"
	"ledgersync/internal/wire/protocol"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

func runForEachRelease(t *testing.T, test func(t *testing.T, release migrationtest.Release, directory string)) {
	t.Parallel()
	for _, release := range migrationtest.Releases {
		t.Run(release.Name, func(t *testing.T) {
			t.Parallel()
			test(t, release, release.Extract(t))
		})
	}
}

// listMemberDirectories returns the coordinator's directory, and then those of the stores.
func listMemberDirectories(t *testing.T, directory string) []string {
	stores, err := filepath.Glob(filepath.Join(directory, "store-*"))
	require.NoError(t, err)
	return append([]string{filepath.Join(directory, "coordinator-0")}, stores...)
}

func getOwner(nodeID, path string) nodestate.Owner {
	role, _, _ := strings.Cut(filepath.Base(path), "-")
	return nodestate.Owner{NodeID: nodeID, Role: consensus.Role(role)}
}

func openSnapshot(fileSystem vfs.FS, path, nodeID string) (nodestate.Snapshot, error) {
	directory, lock, err := OpenDirectory(fileSystem, path, getOwner(nodeID, path))
	if err != nil {
		return nodestate.Snapshot{}, err
	}
	return directory.GetSnapshot(), errors.Join(lock.Close(), errors.Join(directory.ListDamage()...))
}

// readFiles returns the content of each file below directory, except for etcd's.
func readFiles(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.Contains(path, "/etcd/") {
			return err
		}
		content, err := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}

// copyToMemory returns a file system with the directory at path. It has an empty catalog, since that is read from the real path.
func copyToMemory(t *testing.T, path string) *memfs.FS {
	fileSystem, files := memfs.New(), readFiles(t, path)
	isCoordinator, err := hasCatalog(vfs.OS{}, path)
	require.NoError(t, err)
	if isCoordinator {
		files[filepath.Join(path, catalogDirectory, catalogFileName)] = ""
	}
	for path, content := range files {
		require.NoError(t, fileSystem.MkdirAll(filepath.Dir(path)))
		require.NoError(t, vfs.WriteFile(fileSystem, path, []byte(content)))
	}
	return fileSystem
}

func inspectNode(t *testing.T, paths ...string) Node {
	node, err := InspectNode(vfs.OS{}, paths)
	require.NoError(t, err)
	return node
}

func describeStores(record *protocol.Record) (text string) {
	for _, store := range record.Stores {
		text += fmt.Sprint(store.Name, " ", store.State, ";")
	}
	return text
}

func checkRecord(t *testing.T, release migrationtest.Release, record *protocol.Record) {
	t.Helper()
	expectedStores := "store-0 active;store-1 active;store-2 removed;"
	if release.IsFormat1 {
		expectedStores = "store-0 active;store-1 active;store-2 active;"
	} else if record.Settings.Replicas != 2 || record.Settings.TransientTimeout != 7*time.Minute {
		t.Errorf("expected 2 replicas and a transient_timeout of 7m, actual %+v", record.Settings)
	}
	if actual := describeStores(record); actual != expectedStores {
		t.Errorf("stores: expected %s, actual %s", expectedStores, actual)
	}
	added := slices.DeleteFunc(slices.Clone(record.Settings.Mirrors), func(config protocol.MirrorConfig) bool { return !config.IsAdded })
	if len(added) != 1 || !strings.HasSuffix(added[0].URL, "/added-mirror") {
		t.Errorf("expected the added mirror, actual %+v", added)
	}
	if record.Watermark.Ledger != migrationtest.LastLedger || record.Watermark.ContentDigest.String() != migrationtest.ContentDigest {
		t.Errorf("expected ledger %d with the digest %s, actual %+v", migrationtest.LastLedger, migrationtest.ContentDigest, record.Watermark)
	}
	if identity := record.Identity; identity.FormatVersion != protocol.FormatVersion || identity.SegmentSize != 64 ||
		identity.Passphrase == "" {
		t.Errorf("expected an identity with segments of 64 ledgers, actual %+v", identity)
	}
}

func TestNodeOfEachReleaseKeepsItsState(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release migrationtest.Release, directory string) {
		paths := listMemberDirectories(t, filepath.Join(directory, "node"))
		node := inspectNode(t, paths...)
		if node.NodeID == "" || node.IsGenerated == release.HasNodeID {
			t.Fatalf("expected a node ID that is generated only without a stored one, actual %+v", node)
		}
		checkRecord(t, release, &node.Record)
		for _, path := range paths {
			require.NoError(t, AdoptDirectory(vfs.OS{}, path, node.NodeID, node.StoreNames))
			snapshot, err := openSnapshot(vfs.OS{}, path, node.NodeID)
			if err != nil || snapshot.Consensus.Record.InstanceID != node.NodeID {
				t.Fatalf("%s: expected the instance ID %s, actual %+v, error %v", path, node.NodeID, snapshot, err)
			}
		}
		migrated := inspectNode(t, paths...)
		if migrated.NodeID != node.NodeID || migrated.IsGenerated || !slices.Equal(migrated.StoreNames, node.StoreNames) {
			t.Fatalf("node after the migration: expected %+v, actual %+v", node, migrated)
		}
		checkRecord(t, release, &migrated.Record)

		contents := replication.Open(
			replication.Options{FS: vfs.OS{}, Directory: paths[0], NodeID: node.NodeID, IsCoordinator: true},
		).GetContents()
		if len(contents.Receipts) != 3 || len(contents.Anchors) == 0 || contents.Summary.Counters.Since.IsZero() {
			t.Errorf("expected 3 receipts, anchors and counters, actual %+v", contents)
		}
		for path := range readFiles(t, filepath.Join(directory, "node")) {
			if strings.HasSuffix(path, "admission") {
				t.Errorf("%s remains", path)
			}
		}
	})
}

func TestUnstitchedSegmentsOfEachReleaseCountAsReceived(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, _ migrationtest.Release, directory string) {
		path := filepath.Join(directory, "cluster", "store-0")
		node := inspectNode(t, path)
		require.NoError(t, AdoptDirectory(vfs.OS{}, path, node.NodeID, node.StoreNames))
		_, ids, err := statefile.OpenSegmentIDLog(vfs.OS{}, path, statefile.ReceivedFileName, node.NodeID)
		if err != nil || len(ids) != 2 || node.Record.Watermark.Ledger != 127 {
			t.Fatalf("expected 2 received segments at ledger 127, actual %v at %d, error %v", ids, node.Record.Watermark.Ledger, err)
		}
	})
}

func TestDirectoryOfAnotherNodeIsNeverMigrated(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release migrationtest.Release, directory string) {
		paths, files := listMemberDirectories(t, filepath.Join(directory, "cluster")), readFiles(t, directory)
		node, expected := inspectNode(t, paths...), ErrNoNodeID
		if release.HasNodeID {
			expected = nodestate.ErrOtherNode
		}
		for _, path := range paths {
			if _, err := openSnapshot(vfs.OS{}, path, "other"); !errors.Is(err, expected) || !IsRefusal(err) {
				t.Errorf("start on %s: expected %v, actual %v", path, expected, err)
			}
			if err := AdoptDirectory(vfs.OS{}, path, "other", []string{"other-store"}); !IsRefusal(err) {
				t.Errorf("upgrade of %s with other stores: expected a refusal, actual %v", path, err)
			}
			if err := AdoptDirectory(vfs.OS{}, path, "other"+chainSeparator+"00000000", node.StoreNames); !IsRefusal(err) {
				t.Errorf("upgrade of %s with the ID of another chain: expected a refusal, actual %v", path, err)
			}
		}
		if _, _, err := OpenDirectory(vfs.OS{}, paths[1], getOwner(node.NodeID, paths[0])); !errors.Is(err, nodestate.ErrOtherNode) {
			t.Errorf("coordinator on a store's directory: expected ErrOtherNode, actual %v", err)
		}
		if !maps.Equal(files, readFiles(t, directory)) {
			t.Error("a refused directory has changed")
		}
	})
}

func TestMigrationSurvivesPowerLossAtEveryWrite(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, _ migrationtest.Release, directory string) {
		paths := listMemberDirectories(t, filepath.Join(directory, "node"))
		node := inspectNode(t, paths...)
		for _, path := range paths[:2] {
			migrate := func(fileSystem vfs.FS) (result []any, _ error) {
				if err := AdoptDirectory(fileSystem, path, node.NodeID, node.StoreNames); err != nil {
					return nil, err
				}
				snapshot, err := openSnapshot(fileSystem, path, node.NodeID)
				snapshot.WriteCount = 0 // The last write only repeats the record.
				_, receivedIDs, _ := statefile.OpenSegmentIDLog(fileSystem, path, statefile.ReceivedFileName, node.NodeID)
				replica := replication.Open(replication.Options{FS: fileSystem, Directory: path, NodeID: node.NodeID, IsCoordinator: true})
				return []any{snapshot, receivedIDs, replica.GetContents()}, err
			}
			expected, err := migrate(copyToMemory(t, path))
			require.NoError(t, err)
			for writeCount, isComplete := 0, false; !isComplete; writeCount++ {
				fileSystem := copyToMemory(t, path)
				fileSystem.CutPowerAfter(writeCount)
				_, err := migrate(fileSystem)
				isComplete = err == nil
				for _, random := range []*rand.Rand{nil, rand.New(rand.NewPCG(1, uint64(writeCount))), rand.New(rand.NewPCG(2, uint64(writeCount)))} {
					rebooted := fileSystem.Reboot(random)
					requireNoMixedFormats(t, rebooted, path)
					if actual, err := migrate(rebooted); err != nil || !reflect.DeepEqual(actual, expected) {
						t.Fatalf("%s after %d writes: expected %+v, actual %+v, error %v", path, writeCount, expected, actual, err)
					}
				}
			}
		}
	})
}

func TestUnwritableStoreWithANodeIDOpensAndIsMigratedLater(t *testing.T) {
	t.Parallel()
	path := filepath.Join(migrationtest.Releases[3].Extract(t), "node", "store-0")
	node := inspectNode(t, path)
	for _, cause := range []error{syscall.ENOSPC, syscall.EROFS} {
		fileSystem := copyToMemory(t, path)
		fileSystem.SetFault(func(operation, _ string) error {
			if operation == "write" {
				return cause
			}
			return nil
		})
		require.NoError(t, AdoptDirectory(fileSystem, path, node.NodeID, node.StoreNames))
		directory, lock, err := OpenDirectory(fileSystem, path, getOwner(node.NodeID, path))
		require.NoError(t, err)
		expected := directory.GetSnapshot()
		if err := directory.SaveCommitted(0); !errors.Is(err, cause) || expected.Committed != migrationtest.LastLedger {
			t.Fatalf("expected %v and the last ledger, actual %v and %+v", cause, err, expected)
		}
		fileSystem.SetFault(nil)
		require.NoError(t, errors.Join(directory.SaveCommitted(0), lock.Close()))
		if actual, _, err := nodestate.Read(fileSystem, path); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("after %v: expected %+v, actual %+v, error %v", cause, expected, actual, err)
		}
	}
}

func TestStoreIsMigratedOnAFullDisk(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release migrationtest.Release, directory string) {
		path := filepath.Join(directory, "node", "store-0")
		node := inspectNode(t, path)
		// A copy-on-write file system refuses an overwrite too, and an adoption then waits for space.
		for suffix, isMigrated := range map[string]bool{vfs.TemporarySuffix: true, "": false} {
			fileSystem := copyToMemory(t, path)
			fileSystem.SetFault(func(operation, path string) error {
				if operation == "write" && strings.HasSuffix(path, suffix) {
					return syscall.ENOSPC
				}
				return nil
			})
			if !isMigrated {
				if err := AdoptDirectory(fileSystem, path, node.NodeID, node.StoreNames); vfs.IsDiskFull(err) == release.HasNodeID {
					t.Fatalf("expected a full disk only without a node ID, actual %v", err)
				}
				fileSystem.SetFault(nil)
			}
			require.NoError(t, AdoptDirectory(fileSystem, path, node.NodeID, node.StoreNames))
			snapshot, err := openSnapshot(fileSystem, path, node.NodeID)
			if err != nil || snapshot.Consensus.Record.Watermark != node.Record.Watermark {
				t.Fatalf("expected the watermark %+v, actual %+v, error %v", node.Record.Watermark, snapshot, err)
			}
			requireNoMixedFormats(t, fileSystem, path)
		}
	})
}

// Only the cold start can tell that an adopted store is another node's, so nothing is served before it.
func TestAdoptedStoreHasNoCommittedLedger(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release migrationtest.Release, directory string) {
		path := filepath.Join(directory, "node", "store-0")
		node := inspectNode(t, path)
		require.NoError(t, AdoptDirectory(vfs.OS{}, path, node.NodeID, node.StoreNames))
		snapshot, err := openSnapshot(vfs.OS{}, path, node.NodeID)
		require.NoError(t, err)
		require.Equal(t, release.HasNodeID, snapshot.Committed > 0, "Committed is %d", snapshot.Committed)
	})
}

func TestOnlyStoreOfAnotherNodeIsNotMergedWithACatalog(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release migrationtest.Release, directory string) {
		catalog, stores := filepath.Join(directory, "cluster", "coordinator-0"), listMemberDirectories(t, filepath.Join(directory, "node"))[1:]
		if _, err := InspectNode(vfs.OS{}, []string{catalog, stores[0]}); !IsRefusal(err) {
			t.Errorf("a store that is ahead of the catalog: expected a refusal, actual %v", err)
		}
		// Without node IDs this looks like a restored catalog of sync, whose stores have new addresses in each run.
		if _, err := InspectNode(vfs.OS{}, append(stores, catalog)); IsRefusal(err) != release.HasNodeID {
			t.Errorf("stores that confirm each other: expected a refusal only with node IDs, actual %v", err)
		}
	})
}

// requireNoMixedFormats fails if an earlier release would open a record of the present format.
func requireNoMixedFormats(t *testing.T, fileSystem vfs.FS, path string) {
	t.Helper()
	legacy, err := readLegacyDirectory(fileSystem, path)
	require.NoError(t, err)
	if legacy == nil {
		_, err := nodestate.ReadIdentity(fileSystem, path)
		require.NoError(t, err)
	}
}

// The identity of earlier releases had no checksum, and a wrong one made every segment foreign.
func TestNoFlippedBitOfAnEarlierIdentityIsMigrated(t *testing.T) {
	t.Parallel()
	path := filepath.Join(migrationtest.Releases[3].Extract(t), "node", "store-0")
	node, fileSystem := inspectNode(t, path), copyToMemory(t, path)
	identityPath := filepath.Join(path, nodestate.IdentityFileName)
	intact, err := vfs.ReadFile(fileSystem, identityPath)
	require.NoError(t, err)
	for bit := range 8 * len(intact) {
		flipped := slices.Clone(intact)
		flipped[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, vfs.WriteFile(fileSystem, identityPath, flipped))
		legacy, err := readLegacyDirectory(fileSystem, path)
		if err == nil && *legacy.chain != node.Record.Identity || err != nil && !strings.Contains(err.Error(), identityPath) {
			t.Fatalf("bit %d: expected the intact identity or an error that names the file, actual %+v, error %v", bit, legacy, err)
		}
	}
	// The remedy of the message.
	require.NoError(t, fileSystem.Remove(identityPath))
	snapshot, err := openSnapshot(fileSystem, path, node.NodeID)
	if err != nil || snapshot.Chain != nil || snapshot.Consensus.Record.Watermark != node.Record.Watermark {
		t.Fatalf("without the file: expected the watermark and no identity, actual %+v, error %v", snapshot, err)
	}
}

func TestDamagedCatalogCountsAsEmpty(t *testing.T) {
	t.Parallel()
	path := filepath.Join(migrationtest.Releases[3].Extract(t), "node", "coordinator-0")
	expected, databasePath := inspectNode(t, path), filepath.Join(path, catalogDirectory, catalogFileName)
	intact, err := os.ReadFile(databasePath)
	require.NoError(t, err)
	const pageBytes = 4096
	intact = intact[:64*pageBytes] // The rest is preallocated.
	emptyCount := 0
	for offset := 0; offset < len(intact)/4; offset += 61 {
		damaged := slices.Clone(intact)
		damaged[offset] ^= 0x10
		require.NoError(t, os.WriteFile(databasePath, damaged, 0o600))
		// A damaged meta page selects the previous transaction, and a damaged key may hide an entry.
		actual := inspectNode(t, path)
		if actual.NodeID == "" {
			emptyCount++
		} else if actual.NodeID != expected.NodeID || actual.Record.Watermark.Ledger > expected.Record.Watermark.Ledger {
			t.Fatalf("offset %d: expected %+v or nothing, actual %+v", offset, expected, actual)
		}
	}
	if emptyCount == 0 {
		t.Fatal("no damage was detected")
	}
}

func TestMembersOfAnUnfinishedChangeAreAllKept(t *testing.T) {
	record := legacyRecord{
		Members: []protocol.Member{{Name: "a"}, {Name: "new"}}, PreviousMembers: []protocol.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}},
		Draining: []string{"b", "excluded"}, Drained: []string{"d"},
	}
	const expected = "a active;b draining;c active;d removed;excluded draining;new active;"
	if actual := describeStores(&protocol.Record{Stores: record.listStores()}); actual != expected {
		t.Fatalf("expected %s, actual %s", expected, actual)
	}
}
