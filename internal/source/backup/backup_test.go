package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/verify"
	"ledgersync/internal/source/backup"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/wire/nodeclient"
)

var errKilled = errors.New("the run is killed")

// TestOverlappingRunsKeepEverySuccessfulBackup delays each write of one run until another run has ended.
func TestOverlappingRunsKeepEverySuccessfulBackup(t *testing.T) {
	source := newChain(t, 1)
	base, sameRange, nextRange := startNode(t, source, 63, 70, 80), startNode(t, source, 63, 85), startNode(t, source, 63, 127, 130)
	for name, nodes := range map[string]struct{ initial, delayed, other *nodeclient.Client }{
		"other boundaries":           {base, sameRange, startNode(t, source, 63, 70, 80, 90)},
		"longer digest file":         {nil, base, nextRange},
		"shorter run":                {base, nextRange, sameRange},
		"complete in short segments": {base, startNode(t, source, 63, 70, 80, 127, 140), nextRange},
		"another chain":              {nil, startNode(t, newChain(t, 2), 63, 127, 140), nextRange},
	} {
		initial := newMemoryStore(nil)
		if nodes.initial != nil {
			requireBackup(t, nodes.initial, initial)
		}
		var totalWrites int
		counter := newMemoryStore(initial.objects)
		counter.beforeWrite = func() error { totalWrites++; return nil }
		requireBackup(t, nodes.delayed, counter)
		for index := range 2 * totalWrites {
			delayedWrite, isKilled := index/2+1, index%2 == 1
			t.Run(fmt.Sprintf("%s/write=%d/isKilled=%v", name, delayedWrite, isKilled), func(t *testing.T) {
				store, writeCount := newMemoryStore(initial.objects), 0
				var successes []backup.Summary
				recordRun := func(node *nodeclient.Client, output memoryStore) {
					if summary, err := runBackup(t, node, output); err == nil {
						successes = append(successes, summary)
					}
				}
				delaying := store
				delaying.beforeWrite = func() error {
					if writeCount++; writeCount == delayedWrite {
						recordRun(nodes.other, store)
					} else if writeCount > delayedWrite && isKilled {
						return errKilled
					}
					return nil
				}
				recordRun(nodes.delayed, delaying)
				for _, summary := range successes {
					requireIntact(t, store, summary)
				}
				successCount := len(successes)
				recordRun(nodes.delayed, store)
				if recordRun(nodes.other, store); len(successes) == successCount {
					t.Fatal("no later run succeeds")
				}
				requireIntact(t, store, successes[0])
			})
		}
	}
}

func TestShortSegmentsAreDeletedWhenTheirRangeIsFull(t *testing.T) {
	source, store := newChain(t, 1), &objectstore.Directory{Path: t.TempDir()}
	requireBackup(t, startNode(t, source, 63, 80), store)
	requireBackup(t, startNode(t, source, 63, 70, 90), store)
	// As files in a new store's directory, 64..80 must not hide 64..70 and 71..90.
	found, err := clonesource.OpenDirectory(t.Context(), store.Path)
	require.NoError(t, err)
	segments, err := clonesource.FetchSegments(t.Context(), found, chain.Range{First: 64, Last: 90}, t.TempDir())
	require.NoError(t, err)
	segments.Close()
	requireBackup(t, startNode(t, source, 63, 127), store)
	var keys []string
	require.NoError(t, store.List(t.Context(), clonesource.SegmentDirectory, func(key string, _ int64) { keys = append(keys, key) }))
	if len(keys) != 2 {
		t.Errorf("expected 2 full segments, actual %v", keys)
	}
}

func deletePrefixes(objects map[string][]byte, prefixes ...string) map[string][]byte {
	maps.DeleteFunc(objects, func(key string, _ []byte) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	})
	return objects
}

func TestBackupLeavesForeignOutputUnmodified(t *testing.T) {
	source, fork := newChain(t, 1), newChain(t, 2)
	listBackup := func(node *nodeclient.Client, deleted ...string) map[string][]byte {
		store := newMemoryStore(nil)
		_, err := runBackup(t, node, store)
		require.NoError(t, err)
		return deletePrefixes(store.objects, append(deleted, clonesource.ManifestKey, "versions")...)
	}
	node := startNode(t, source, 63, 127, 130)
	for name, objects := range map[string]map[string][]byte{
		"archive":                    fork.WriteArchive(t),
		"unfinished archive":         deletePrefixes(fork.WriteArchive(t), archive.RootStatePath),
		"segments of another chain":  listBackup(startNode(t, fork, 63, 70), "digests", "ledger"),
		"segments ahead of the node": listBackup(startNode(t, source, 63, 127, 130, 140)),
		"unrelated backup.json":      {clonesource.ManifestKey: []byte(`{"owner": "another program"}`)},
	} {
		store := newMemoryStore(objects)
		if _, err := runBackup(t, node, store); err == nil || !maps.EqualFunc(store.objects, objects, bytes.Equal) {
			t.Errorf("%s: expected a refusal and no change, actual error %v and %d of %d files", name, err, len(store.objects), len(objects))
		}
	}
}

func TestBackupLeavesAnOverlappingExportOfAnotherChainUnmodified(t *testing.T) {
	files, store := newChain(t, 2).WriteArchive(t), newMemoryStore(nil)
	store.beforeWrite = sync.OnceValue(func() error {
		maps.Copy(store.objects, files)
		return nil
	})
	if _, err := runBackup(t, startNode(t, newChain(t, 1), 63, 127, 130), store); err == nil || !maps.EqualFunc(store.objects, files, bytes.Equal) {
		t.Errorf("expected a refusal and no change, actual error %v and %d of %d files", err, len(store.objects), len(files))
	}
}

func TestBackupRepairsTheFileThatVerifyNames(t *testing.T) {
	node, original := startNode(t, newChain(t, 1), 63, 127, 130), newMemoryStore(nil)
	digest := requireBackup(t, node, original).End.ContentDigest.String()
	deletePrefixes(original.objects, "versions") // as in a directory
	for _, damage := range []struct {
		key, text, replacement string
		needsDeletion          bool
	}{
		{archive.GetCheckpointPath(archive.CategoryHistory, 63), "Test", "Uest", false},
		{archive.GetCheckpointPath(archive.CategoryHistory, 63), "networkPassphrase", "oetworkPassphrase", false},
		{clonesource.GetDigestKey(0), string(original.objects[clonesource.GetDigestKey(0)][:4]), "0000", false},
		{clonesource.ManifestKey, "{", "z", false},
		{clonesource.ManifestKey, "\"end\": {\n    \"ledger\": 130", `"end": {"ledger": 131`, false},
		{clonesource.ManifestKey, `"ledger": 130`, `"ledger": 131`, false},
		{clonesource.ManifestKey, `"last": 130`, `"last": 131`, false},
		{clonesource.ManifestKey, `"first": 128`, `"first": 138`, false},
		{clonesource.ManifestKey, "Test", "Uest", true},
		{clonesource.ManifestKey, digest, chain.Hash{1}.String(), true},
	} {
		store := newMemoryStore(original.objects)
		content := store.objects[damage.key]
		offset := bytes.LastIndex(content, []byte(damage.text))
		store.objects[damage.key] = slices.Concat(content[:offset], []byte(damage.replacement), content[offset+len(damage.text):])
		if report, err := verify.RunBackup(t.Context(), clonesource.NewBackup(store), verify.Options{}); !strings.Contains(fmt.Sprint(report, err), damage.key) {
			t.Errorf("%s with %q: verify does not name it: %+v, error %v", damage.key, damage.replacement, report, err)
		}
		if damage.needsDeletion {
			delete(store.objects, damage.key)
		}
		if summary := requireBackup(t, node, store); !bytes.Equal(store.objects[damage.key], content) || summary.SegmentsKept < 2 {
			t.Errorf("%s with %q: expected the original file and 2 kept segments, actual %+v", damage.key, damage.replacement, summary)
		}
	}
}

func TestBackupRestoresAnObjectThatAKilledRunHasAdded(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{Seed: 1, LedgerCount: 255, BucketBytes: 33 << 20})
	node, store := startNode(t, source, 63, 127, 191, 255), newMemoryStore(nil)
	requireBackup(t, node, store)
	complete := store.copyObjects()
	// The published segment holds its buckets itself. The killed run has replaced it with one that needs an object.
	ledgers := chain.Range{First: 192, Last: 255}
	store.objects[clonesource.GetSegmentKey(ledgers)] = source.WriteSegment(t, ledgers)
	deletePrefixes(store.objects, clonesource.ManifestKey, "versions")
	requireBackup(t, node, store)
	store.objects[clonesource.GetSegmentKey(ledgers)] = complete[clonesource.GetSegmentKey(ledgers)]
	fileCount := len(store.objects)
	if len(deletePrefixes(store.objects, clonesource.ObjectDirectory+"/0000000255")) == fileCount {
		t.Fatal("the backup has no object")
	}
	// With SkipsCheck, only the manifest's ObjectsDigest shows that its list of objects is outdated.
	for _, skipsCheck := range []bool{false, true} {
		output := newMemoryStore(store.objects)
		summary, err := backup.Run(t.Context(), node, backup.Options{Output: output, Concurrency: 1, SkipsCheck: skipsCheck})
		require.NoError(t, err)
		requireIntact(t, output, summary)
	}
}

func TestPrefixesOfALocationShareOneClient(t *testing.T) {
	for name, value := range map[string]string{"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_PROFILE": "", "AWS_EC2_METADATA_DISABLED": "true"} {
		t.Setenv(name, value)
	}
	var clientCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead { // A new client asks for the bucket's region.
			clientCount.Add(1)
		}
	}))
	defer server.Close()
	query := "?anonymous=true&region=us-east-1&endpoint=" + server.URL
	locations := backup.OpenLocations([]string{"s3://bucket/backups" + query})
	for _, prefix := range []string{"daily", "weekly", "daily"} {
		store, err := locations.OpenAllowed("s3://bucket/backups/" + prefix + query)
		require.NoError(t, err)
		require.NoError(t, objectstore.WriteAll(t.Context(), store, "key", nil))
	}
	if clientCount.Load() != 1 {
		t.Errorf("expected 1 client, actual %d", clientCount.Load())
	}
}

func TestBackupIgnoresAnUnreadableDirectory(t *testing.T) {
	store := &objectstore.Directory{Path: t.TempDir()}
	require.NoError(t, os.Mkdir(filepath.Join(store.Path, "lost+found"), 0))
	requireBackup(t, startNode(t, newChain(t, 1), 63), store)
}

func TestBackupSucceedsIfOnlyTheDeletionsFail(t *testing.T) {
	source, store := newChain(t, 1), newMemoryStore(nil)
	requireBackup(t, startNode(t, source, 63, 70), store)
	requireBackup(t, startNode(t, source, 63, 127), appendOnlyStore{store})
}

type appendOnlyStore struct{ memoryStore }

func (appendOnlyStore) Delete(context.Context, string) error { return os.ErrPermission }

// observedStore calls beforeRead with the key of each Get.
type observedStore struct {
	memoryStore
	beforeRead func(key string)
}

func (s observedStore) Get(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	s.beforeRead(key)
	return s.memoryStore.Get(ctx, key, offset)
}

func TestVerifyAcceptsABackupThatARunExtends(t *testing.T) {
	source := newChain(t, 1)
	for _, later := range []*nodeclient.Client{startNode(t, source, 63, 127, 130), startNode(t, source, 63, 85, 95)} {
		store := newMemoryStore(nil)
		summary := requireBackup(t, startNode(t, source, 63, 70, 80, 90), store)
		requireIntact(t, observedStore{store, func(key string) {
			if key == clonesource.GetSegmentKey(chain.Range{First: 71, Last: 80}) {
				if _, err := runBackup(t, later, store); err != nil {
					t.Error(err)
				}
			}
		}}, summary)
	}
}
