package mirrorserver

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

var headerPath = archive.GetCheckpointPath(archive.CategoryLedger, 255)

// testMirror is a running server and a client that leaves gzip alone.
type testMirror struct {
	*Server
	t      *testing.T
	url    string
	client *http.Client
}

func startMirror(t *testing.T, options Options) *testMirror {
	t.Helper()
	server, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	listener := httptest.NewServer(server)
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	client := listener.Client()
	client.Transport.(*http.Transport).DisableCompression = true
	return &testMirror{server, t, listener.URL + "/", client}
}

func newFaultOptions(directory string, kind scenario.FaultKind, fraction float64) Options {
	return Options{Directories: []string{directory}, Mirror: scenario.Mirror{Faults: map[scenario.FaultKind]float64{kind: fraction}}}
}

type testReply struct {
	status int
	header http.Header
	body   []byte // at most 1 MiB
	err    error
}

func (m *testMirror) send(ctx context.Context, method, path, byteRange string) testReply {
	request, err := http.NewRequestWithContext(ctx, method, m.url+path, nil)
	if err != nil {
		return testReply{err: err}
	}
	if byteRange != "" {
		request.Header.Set("Range", byteRange)
	}
	reply, err := m.client.Do(request)
	if err != nil {
		return testReply{err: err}
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(io.LimitReader(reply.Body, 1<<20))
	return testReply{reply.StatusCode, reply.Header, body, err}
}

func (m *testMirror) get(path string) testReply {
	return m.send(m.t.Context(), http.MethodGet, path, "")
}

func (m *testMirror) getRootLedger() chain.Sequence {
	state, err := archive.ParseState(m.get(archive.RootStatePath).body)
	if err != nil {
		m.t.Fatal(err)
	}
	return state.CurrentLedger
}

func (m *testMirror) waitForFault(kind scenario.FaultKind) {
	for m.GetCounters().Faults[kind] == 0 {
		time.Sleep(time.Millisecond)
	}
}

func readFiles(t *testing.T, directory string) map[string][]byte {
	files := map[string][]byte{}
	if err := fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(filepath.Join(directory, path))
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return files
}

// decodeFile returns up to 2 MiB of the uncompressed content of a file.
func decodeFile(path string, data []byte) ([]byte, error) {
	if !strings.HasSuffix(path, ".gz") {
		return data, nil
	}
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(reader, 2<<20))
}

func TestPermanentFaultsAffectExactlyTheCountedFiles(t *testing.T) {
	directory := generatortest.GenerateFrom(t, scenario.Chain{
		Ledgers: 256, Accounts: 50, Zipf: 1, Load: []scenario.LoadPoint{{0.5, 0}, {0.5, 3}},
	}).ArchiveDirectory
	files := readFiles(t, directory)
	for _, kind := range scenario.PermanentFaults {
		t.Run(string(kind), func(t *testing.T) {
			mirror := startMirror(t, newFaultOptions(directory, kind, 1))
			for path, original := range files {
				reply := mirror.get(path)
				expected, _ := decodeFile(path, original)
				actual, err := decodeFile(path, reply.body)
				isBad := reply.status != http.StatusOK || err != nil || !bytes.Equal(expected, actual)
				isCounted := slices.Contains(mirror.GetCounters().FaultedFiles[kind], path)
				if reply.err != nil || isBad != (isCounted && !kind.IsHarmless()) || (path == headerPath && !isCounted) {
					t.Errorf("%s: bad %t, counted %t, status %d, error %v", path, isBad, isCounted, reply.status, reply.err)
				}
				if kind == scenario.FaultTampered && err != nil {
					t.Errorf("%s is not valid gzip: %v", path, err)
				}
				if again := mirror.get(path); !bytes.Equal(again.body, reply.body) {
					t.Errorf("%s changed between two requests", path)
				}
			}
			if reply := mirror.send(t.Context(), http.MethodPost, "_mirror/repair", ""); reply.status != http.StatusNoContent {
				t.Fatalf("repair: status %d, error %v", reply.status, reply.err)
			}
			if !bytes.Equal(mirror.get(headerPath).body, files[headerPath]) {
				t.Errorf("%s is wrong after the repair", headerPath)
			}
		})
	}
	t.Run("assignment", func(t *testing.T) {
		listMissing := func(options Options) (paths []string) {
			mirror := startMirror(t, options)
			for path := range files {
				if mirror.get(path).status == http.StatusNotFound {
					paths = append(paths, path)
				}
			}
			return slices.Sorted(slices.Values(paths))
		}
		options := newFaultOptions(directory, scenario.FaultMissing, 0.5)
		first := listMissing(options)
		if !slices.Equal(first, listMissing(options)) || len(first) < len(files)/4 || len(first) > 3*len(files)/4 {
			t.Errorf("expected the same half of %d files twice, actual %d files", len(files), len(first))
		}
		if options.Index = 1; slices.Equal(first, listMissing(options)) {
			t.Error("mirrors 0 and 1 lack the same files")
		}
		options.Mirror = scenario.Mirror{MissingShard: []int{0, 2}}
		first = listMissing(options)
		options.Mirror = scenario.Mirror{MissingShard: []int{1, 2}}
		if actual := len(first) + len(listMissing(options)); actual != len(files) {
			t.Errorf("files in both shards: expected %d, actual %d", len(files), actual)
		}
	})
	t.Run("no_good_copy", func(t *testing.T) {
		description := &scenario.Scenario{
			Chain: scenario.Chain{Ledgers: 256}, Mirrors: make([]scenario.Mirror, 6),
			NoGoodCopy: []scenario.NoGoodCopy{{Category: scenario.CategoryLedger, At: 0.9}},
		}
		for index := range description.Mirrors {
			if _, err := decodeFile(headerPath, startMirror(t, NewOptions(description, index, directory)).get(headerPath).body); err == nil {
				t.Errorf("mirror %d has a valid copy of %s", index, headerPath)
			}
		}
	})
}

// addLargeBucket adds a file of 100,000 bytes under a bucket's name.
func addLargeBucket(t *testing.T, directory string) (path string, data []byte) {
	path, data = archive.GetBucketPath(chain.Hash{1}), make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	name := filepath.Join(directory, path)
	if err := errors.Join(os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, data, 0o600)); err != nil {
		t.Fatal(err)
	}
	return path, data
}

func TestRequests(t *testing.T) {
	directory := generatortest.Generate(t, 256, 1).ArchiveDirectory
	path, data := addLargeBucket(t, directory)
	start := func(t *testing.T, description scenario.Mirror) *testMirror {
		return startMirror(t, Options{Directories: []string{directory}, Mirror: description})
	}
	t.Run("counters", func(t *testing.T) {
		mirror := start(t, scenario.Mirror{})
		if head := mirror.send(t.Context(), http.MethodHead, path, ""); head.header.Get("Content-Length") != "100000" {
			t.Errorf("HEAD: expected a Content-Length of 100000, actual %v", head.header)
		}
		if reply := mirror.send(t.Context(), http.MethodGet, path, "bytes=99000-"); !bytes.Equal(reply.body, data[99000:]) {
			t.Errorf("range: expected 1000 bytes, actual %d", len(reply.body))
		}
		outside := mirror.get("%2e%2e/manifest.json")
		var actual Counters
		if err := json.Unmarshal(mirror.get("_mirror/counters").body, &actual); err != nil {
			t.Fatal(err)
		}
		if outside.status != http.StatusNotFound || actual.Requests != 3 || actual.BodyBytes != int64(1000+len(outside.body)) {
			t.Errorf("status outside the archive %d, counters %+v", outside.status, actual)
		}
	})
	t.Run("refusals", func(t *testing.T) {
		for kind, expected := range map[scenario.FaultKind]int{scenario.FaultHTTP429: 429, scenario.FaultHTTP503: 503} {
			if reply := startMirror(t, newFaultOptions(directory, kind, 1)).get(path); reply.status != expected || reply.header.Get("Retry-After") != "1" {
				t.Errorf("%s: status %d, header %v", kind, reply.status, reply.header)
			}
		}
	})
	t.Run("resets", func(t *testing.T) {
		if startMirror(t, newFaultOptions(directory, scenario.FaultReset, 1)).get(path).err == nil {
			t.Error("reset: the download succeeded")
		}
		mirror := startMirror(t, newFaultOptions(directory, scenario.FaultResetLargeBucket, 1))
		first, rest := mirror.get(path), mirror.send(t.Context(), http.MethodGet, path, "bytes=90000-")
		if first.err == nil || !bytes.Equal(append(first.body, rest.body...), data) {
			t.Errorf("reset_large_bucket: expected 90000 and 10000 bytes, actual %d and %d", len(first.body), len(rest.body))
		}
	})
	for _, kind := range []scenario.FaultKind{scenario.FaultStall, scenario.FaultSilence} {
		t.Run(string(kind), func(t *testing.T) {
			mirror := start(t, scenario.Mirror{Faults: map[scenario.FaultKind]float64{kind: 1}, MaxConcurrentRequests: 1, OmitRetryAfter: true})
			replies := make(chan testReply)
			go func() { replies <- mirror.get(path) }()
			mirror.waitForFault(kind)
			if reply := mirror.get(path); reply.status != http.StatusTooManyRequests || reply.header.Get("Retry-After") != "" {
				t.Errorf("second request: expected 429 without Retry-After, actual %d with %v", reply.status, reply.header)
			}
			if mirror.Close(); (<-replies).err == nil {
				t.Error("the first request succeeded")
			}
		})
	}
	t.Run("outage", func(t *testing.T) {
		if start(t, scenario.Mirror{Outages: []scenario.Outage{{DurationMilliseconds: 3_600_000}}}).get(path).err == nil {
			t.Error("a request succeeded during a planned outage")
		}
		mirror := start(t, scenario.Mirror{})
		mirror.send(t.Context(), http.MethodPost, "_mirror/outage?duration_ms=3600000", "")
		during := mirror.get(path)
		mirror.StartOutage(0)
		if after := mirror.get(path); during.err == nil || after.err != nil {
			t.Errorf("error during the outage %v, after it %v", during.err, after.err)
		}
	})
	t.Run("staleness", func(t *testing.T) {
		lagging, cached := start(t, scenario.Mirror{LagCheckpoints: 1}), start(t, scenario.Mirror{Cached404Milliseconds: 3_600_000})
		frozen, alternating := start(t, scenario.Mirror{RootState: scenario.RootStateFrozen}), start(t, scenario.Mirror{RootState: scenario.RootStateAlternating})
		actual := []chain.Sequence{lagging.getRootLedger(), cached.getRootLedger(), frozen.getRootLedger(), frozen.getRootLedger(), alternating.getRootLedger(), alternating.getRootLedger()}
		if expected := []chain.Sequence{191, 255, 127, 127, 127, 255}; !slices.Equal(expected, actual) {
			t.Errorf("root ledgers: expected %v, actual %v", expected, actual)
		}
		for _, mirror := range []*testMirror{lagging, cached} {
			newest, older := mirror.get(headerPath), mirror.get(archive.GetCheckpointPath(archive.CategoryLedger, 191))
			if newest.status != http.StatusNotFound || older.status != http.StatusOK {
				t.Errorf("%+v: expected 404 and 200, actual %d and %d", mirror.options.Mirror, newest.status, older.status)
			}
		}
	})
}

func TestPacingOnAVirtualClock(t *testing.T) {
	directory := generatortest.Generate(t, 63, 1).ArchiveDirectory
	path, data := addLargeBucket(t, directory)
	for _, test := range []struct {
		mirror   scenario.Mirror
		expected time.Duration // for four concurrent downloads
	}{
		{scenario.Mirror{LatencyMilliseconds: 150}, 150 * time.Millisecond},
		{scenario.Mirror{MegabitsPerSecond: 0.8}, 4 * time.Second},
		{scenario.Mirror{Faults: map[scenario.FaultKind]float64{scenario.FaultTrickle: 1}}, 100 * time.Second},
		{scenario.Mirror{Faults: map[scenario.FaultKind]float64{scenario.FaultOneBytePerSecond: 1}}, 1000 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			server, err := New(Options{Directories: []string{directory}, Mirror: test.mirror})
			if err != nil {
				t.Fatal(err)
			}
			defer server.Close()
			byteRange, expectedBody := "", data
			if test.mirror.Faults[scenario.FaultOneBytePerSecond] > 0 {
				byteRange, expectedBody = "bytes=0-999", data[:1000]
			}
			start, bodies := time.Now(), make(chan []byte)
			for range 4 {
				go func() {
					recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/"+path, nil)
					request.Header.Set("Range", byteRange)
					server.ServeHTTP(recorder, request)
					bodies <- recorder.Body.Bytes()
				}()
			}
			for range 4 {
				if body := <-bodies; !bytes.Equal(body, expectedBody) {
					t.Errorf("%+v: expected %d bytes of the file, actual %d", test.mirror, len(expectedBody), len(body))
				}
			}
			if actual := time.Since(start); (actual - test.expected).Abs() > test.expected/100 {
				t.Errorf("%+v: expected %s, actual %s", test.mirror, test.expected, actual)
			}
		})
	}
}

// BenchmarkHeaderFile includes the client's cost.
func BenchmarkHeaderFile(b *testing.B) {
	server, err := New(Options{Directories: []string{b.TempDir(), generatortest.Generate(b, 256, 1).ArchiveDirectory}})
	if err != nil {
		b.Fatal(err)
	}
	defer server.Close()
	listener := httptest.NewServer(server)
	defer listener.Close()
	mirror := &testMirror{url: listener.URL + "/", client: listener.Client()}
	for b.Loop() {
		if reply := mirror.send(b.Context(), http.MethodGet, headerPath, ""); reply.status != http.StatusOK {
			b.Fatalf("status %d, error %v", reply.status, reply.err)
		}
	}
}
