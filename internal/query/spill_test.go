package query_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/platform/spill"
	"ledgersync/internal/query"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/testutil"
)

type spillDisk struct {
	directory  string
	spareBytes int64
	openCount  atomic.Int32
}

type spillFile struct {
	*os.File
	disk *spillDisk
}

func (d *spillDisk) GetSpareBytes() int64 { return d.spareBytes }

func (d *spillDisk) CreateTemporaryFile() (spill.File, error) {
	file, err := os.CreateTemp(d.directory, "")
	d.openCount.Add(1)
	return spillFile{file, d}, err
}

func (f spillFile) Close() error {
	f.disk.openCount.Add(-1)
	return f.File.Close()
}

// oversizedFileBackend serves content as every archive file, with a memory cost above any budget.
type oversizedFileBackend struct {
	blockedAuditBackend
	content []byte
}

func (b oversizedFileBackend) OpenArchiveFile(context.Context, archive.File, reader.Access) (*reader.File, error) {
	return &reader.File{ReadSeeker: bytes.NewReader(b.content), SizeBytes: int64(len(b.content)), MemoryBytes: 1 << 40}, nil
}

// downloadAfterAPause starts two downloads that do not fit in memory together, and reads only once both have their header.
// It returns the number of complete ones.
func downloadAfterAPause(t *testing.T, hasTLS bool, spareBytes int64) (completeCount int) {
	expected, disk := make([]byte, 32<<20), &spillDisk{directory: t.TempDir(), spareBytes: spareBytes}
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	handler := query.NewHandler(oversizedFileBackend{content: expected}, query.Options{MemoryBytes: 1 << 20, RequestTimeout: 25 * time.Second, SpillSpace: spill.NewSpace(disk)})
	template := httptest.NewTLSServer(nil) // supplies a certificate and its root
	defer template.Close()
	scheme, certificate := "http://", (*tls.Certificate)(nil)
	if hasTLS {
		scheme, certificate = "https://", &template.TLS.Certificates[0]
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = endpoint.Serve(t.Context(), listener, certificate, handler) }()
	var bodies []io.Reader
	for range 2 {
		response, err := template.Client().Get(scheme + listener.Addr().String() + "/archive/" + archive.File{Category: archive.CategoryLedger, Checkpoint: 63}.Path())
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("expected status 200, actual %+v and error %v", response, err)
		}
		defer response.Body.Close()
		bodies = append(bodies, response.Body)
	}
	for _, body := range bodies {
		actual, err := io.ReadAll(body)
		if !bytes.HasPrefix(expected, actual) || (err == nil) != (len(actual) == len(expected)) {
			t.Errorf("expected the file, or a prefix and an error; actual %d bytes and error %v", len(actual), err)
		} else if err == nil {
			completeCount++
		}
	}
	testutil.WaitUntil(t, "every temporary file is closed", func() bool { return disk.openCount.Load() == 0 })
	return completeCount
}

func TestPausedDownloadFreesItsMemoryAndFinishes(t *testing.T) {
	t.Parallel()
	for _, hasTLS := range []bool{false, true} {
		if actual := downloadAfterAPause(t, hasTLS, 1<<40); actual != 2 {
			t.Errorf("hasTLS=%v: expected 2 complete downloads, actual %d", hasTLS, actual)
		}
	}
}

func TestPausedDownloadWithoutDiskSpaceStillFreesItsMemory(t *testing.T) {
	t.Parallel()
	for _, spareBytes := range []int64{0, 4 << 20} {
		if actual := downloadAfterAPause(t, false, spareBytes); actual != 1 {
			t.Errorf("spareBytes=%d: expected 1 complete download, actual %d", spareBytes, actual)
		}
	}
}

func TestSlowLargeBodiesDoNotAbortEachOther(t *testing.T) {
	disk := &spillDisk{directory: t.TempDir(), spareBytes: 1 << 40}
	synctest.Test(t, func(t *testing.T) {
		handler := query.NewHandler(blockedAuditBackend{}, query.Options{SpillSpace: spill.NewSpace(disk)})
		prefix, suffix := strings.Repeat(" ", 500<<10), `{"jsonrpc":"2.0","id":1,"method":"getHealth"}`
		for index := range 64 {
			body, sender := io.Pipe()
			go func() {
				_, _ = io.WriteString(sender, prefix)
				time.Sleep(8 * time.Second)
				_, _ = io.WriteString(sender, suffix)
				_ = sender.Close()
			}()
			go func() {
				defer body.Close()
				reply, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/rpc", body)
				if index%2 == 0 {
					request.ContentLength = int64(len(prefix) + len(suffix))
				}
				if handler.ServeHTTP(reply, request); !strings.Contains(reply.Body.String(), `"healthy"`) {
					t.Errorf("getHealth: expected healthy, actual %s", reply.Body)
				}
			}()
		}
		time.Sleep(time.Minute)
	})
	if actual := disk.openCount.Load(); actual != 0 {
		t.Errorf("expected no open file, actual %d", actual)
	}
}
