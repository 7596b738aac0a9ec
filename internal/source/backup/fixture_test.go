package backup_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/verify"
	"ledgersync/internal/source/backup"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/wire/nodeclient"
)

// memoryStore is a client of a bucket without conditional writes.
type memoryStore struct {
	mutex   *sync.Mutex
	objects map[string][]byte
	// beforeWrite, if not nil, runs while a write or deletion of this client is in flight. Its error fails that request.
	beforeWrite func() error
}

func newMemoryStore(objects map[string][]byte) memoryStore {
	store := memoryStore{mutex: new(sync.Mutex), objects: map[string][]byte{}}
	maps.Copy(store.objects, objects)
	return store
}

func (s memoryStore) String() string { return "s3://memory" }

func (s memoryStore) copyObjects() map[string][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.objects)
}

func (s memoryStore) Get(_ context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	content, isPresent := s.copyObjects()[key]
	if !isPresent {
		return nil, 0, &fs.PathError{Op: "read", Path: key, Err: fs.ErrNotExist}
	}
	return io.NopCloser(bytes.NewReader(content[offset:])), int64(len(content)), nil
}

func (s memoryStore) applyWrite(write func()) error {
	if s.beforeWrite != nil {
		if err := s.beforeWrite(); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	write()
	return nil
}

func (s memoryStore) Put(_ context.Context, key string, write func(io.Writer) error) error {
	var content bytes.Buffer
	if err := write(&content); err != nil {
		return err
	}
	return s.applyWrite(func() { s.objects[key] = content.Bytes() })
}

func (s memoryStore) Replace(ctx context.Context, key string, previous, content []byte) error {
	if current := s.copyObjects()[key]; !bytes.Equal(current, previous) && !bytes.Equal(current, content) {
		return objectstore.ErrConflict
	}
	return objectstore.WriteAll(ctx, s, key, content)
}

func (s memoryStore) List(_ context.Context, directory string, visit func(string, int64)) error {
	objects := s.copyObjects()
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		if directory == "" || strings.HasPrefix(key, directory+"/") {
			visit(key, int64(len(objects[key])))
		}
	}
	return nil
}

func (s memoryStore) Delete(_ context.Context, key string) error {
	return s.applyWrite(func() { delete(s.objects, key) })
}

// unsharedStore is a location whose uploads a node confirms, although it writes them elsewhere.
type unsharedStore struct{ memoryStore }

func (unsharedStore) String() string { return "file:///unshared" }

func newChain(t *testing.T, seed uint64) *segmenttest.Chain {
	return segmenttest.NewChain(t, segmenttest.Parameters{Seed: seed, LedgerCount: 200, BucketBytes: 1000})
}

// startNode serves source in segments that end at each of ends. The last is its watermark.
func startNode(t *testing.T, source *segmenttest.Chain, ends ...chain.Sequence) *nodeclient.Client {
	segments, objects, first := map[chain.Range][]byte{}, map[segment.ObjectID][]byte{}, chain.Sequence(1)
	for _, last := range ends {
		ledgers := chain.Range{First: first, Last: last}
		file, added := source.WriteSegmentWithObjects(t, ledgers)
		maps.Copy(objects, added)
		segments[ledgers], first = file, last+1
	}
	status := source.NewStatus(first - 1)
	state, err := archive.ParseState(source.Snapshots[63].State)
	require.NoError(t, err)
	status.Identity.Passphrase = state.NetworkPassphrase
	getArchive := sync.OnceValue(func() map[string][]byte { return source.WriteArchive(t) })
	client := source.StartNode(t, status, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		from, _ := strconv.Atoi(request.FormValue("from"))
		to, _ := strconv.Atoi(request.FormValue("to"))
		switch requested := (chain.Range{First: chain.Sequence(from), Last: chain.Sequence(to)}); request.URL.Path {
		case clonesource.DigestsPath:
			var reply clonesource.DigestsReply
			var running chain.Hash
			for _, ledger := range source.GetLedgers(requested) {
				if running = chain.ComputeRunningDigest(running, &ledger); ledger.Sequence.IsCheckpoint() {
					reply.RunningDigests = append(reply.RunningDigests, running)
				}
			}
			_ = json.NewEncoder(writer).Encode(reply)
		case clonesource.ObjectsPath:
			id, _ := segment.ParseObjectID(request.FormValue("id"))
			_, _ = writer.Write(objects[id])
		case clonesource.SegmentsPath:
			for ledgers, file := range segments {
				if ledgers.First == requested.First && ledgers.Covers(requested) {
					writer.Header().Set("Content-Length", strconv.Itoa(len(file)))
					_, _ = writer.Write(file)
					return
				}
			}
			writer.WriteHeader(http.StatusNotFound)
		case "/v1/meta":
			meta := source.GetLedger(requested.First).Meta
			_, _ = writer.Write(append(archive.AppendRecordMark(nil, len(meta)), meta...))
		case clonesource.BackupPath:
			if request.FormValue("location") != (unsharedStore{}).String() {
				writer.WriteHeader(http.StatusForbidden)
				return
			}
			_ = json.NewEncoder(writer).Encode(backup.Upload{Range: requested})
		default:
			_, _ = writer.Write(getArchive()[strings.TrimPrefix(request.URL.Path, "/archive/")])
		}
	}))
	client.RetryTimeout = 0
	return client
}

func runBackup(t *testing.T, node *nodeclient.Client, output objectstore.Store) (backup.Summary, error) {
	return backup.Run(t.Context(), node, backup.Options{Output: output, Concurrency: 1})
}

func requireBackup(t *testing.T, node *nodeclient.Client, output objectstore.Store) backup.Summary {
	t.Helper()
	summary, err := runBackup(t, node, output)
	require.NoError(t, err)
	requireIntact(t, output, summary)
	return summary
}

func requireIntact(t *testing.T, store objectstore.Store, summary backup.Summary) {
	t.Helper()
	report, err := verify.RunBackup(t.Context(), clonesource.NewBackup(store), verify.Options{TrustedHashes: []chain.Anchor{{Ledger: summary.End.Ledger, Hash: summary.End.HeaderHash}}})
	if err != nil || !report.IsIntact() {
		t.Fatalf("expected an intact backup up to ledger %d, actual %+v and error %v", summary.End.Ledger, report, err)
	}
}
