package query_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"ledgersync/internal/query"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/store/reader"
)

// largeFileBackend serves files that each claim over half of the memory for downloads.
type largeFileBackend struct {
	query.Backend
	onRead func()
}

func (b *largeFileBackend) OpenArchiveFile(context.Context, archive.File) (*reader.File, error) {
	return &reader.File{ReadSeeker: observedFile{strings.NewReader("file"), b.onRead}, SizeBytes: 4, MemoryBytes: 300 << 20}, nil
}

type observedFile struct {
	io.ReadSeeker
	onRead func()
}

func (f observedFile) Read(buffer []byte) (int, error) {
	f.onRead()
	return f.ReadSeeker.Read(buffer)
}

func TestDownloadsAreRefusedWhileOthersHoldTheMemory(t *testing.T) {
	backend := &largeFileBackend{}
	handler := query.NewHandler(backend, query.Options{MemoryBytes: 400 << 20, RequestTimeout: 100 * time.Millisecond})
	downloadFile := func() int {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/archive/"+archive.GetCheckpointPath(archive.CategoryLedger, 63), nil))
		return response.Code
	}
	var concurrentStatus int
	backend.onRead = func() {
		backend.onRead = func() {}
		concurrentStatus = downloadFile()
	}
	if first, later := downloadFile(), downloadFile(); first != http.StatusOK || concurrentStatus != http.StatusServiceUnavailable || later != http.StatusOK {
		t.Fatalf("expected 200, 503 meanwhile and 200 afterwards, actual %d, %d and %d", first, concurrentStatus, later)
	}
}
