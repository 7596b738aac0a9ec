package query_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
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

func (b *largeFileBackend) OpenArchiveFile(context.Context, archive.File, reader.Access) (*reader.File, error) {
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
	synctest.Test(t, func(t *testing.T) {
		backend := &largeFileBackend{}
		handler := query.NewHandler(backend, query.Options{MemoryBytes: 400 << 20, RequestTimeout: 100 * time.Millisecond})
		downloadFile := func() int {
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/archive/"+archive.GetCheckpointPath(archive.CategoryLedger, 63), nil))
			return response.Code
		}
		// Each download starts the next. The first fills the budget, and the second is the one request beyond it.
		var statuses []int // innermost first
		backend.onRead = func() {
			status := downloadFile()
			statuses = append(statuses, status)
		}
		backend.onRead()
		backend.onRead = func() {}
		requireEqual(t, "[503 200 200 200]", fmt.Sprint(append(statuses, downloadFile())))
	})
}

// streamBackend has a bucket that it can only stream, and whose stream fails if err is set.
type streamBackend struct {
	query.Backend
	err error
}

func (b streamBackend) OpenArchiveFile(_ context.Context, _ archive.File, access reader.Access) (*reader.File, error) {
	if access == reader.AccessRandom {
		return &reader.File{ReadSeeker: strings.NewReader("content"), SizeBytes: 7}, nil
	}
	return &reader.File{WriteStream: func(output io.Writer) error {
		_, err := io.WriteString(output, "content")
		return errors.Join(err, b.err)
	}}, nil
}

func TestOnlyAPlainGetIsStreamedAndAFailedStreamIsAborted(t *testing.T) {
	download := func(streamError error, byteRange string) (string, error) {
		server := httptest.NewServer(query.NewHandler(streamBackend{err: streamError}, query.Options{}))
		defer server.Close()
		request := httptest.NewRequest(http.MethodGet, server.URL+"/archive/"+archive.GetBucketPath([32]byte{1}), nil)
		if request.RequestURI = ""; byteRange != "" {
			request.Header.Set("Range", byteRange)
		}
		response, err := server.Client().Do(request)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		return string(content), err
	}
	whole, wholeError := download(nil, "")
	part, partError := download(io.ErrClosedPipe, "bytes=3-")
	if _, err := download(io.ErrClosedPipe, ""); whole != "content" || part != "tent" || errors.Join(wholeError, partError) != nil || err == nil {
		t.Fatalf("expected the file, its end and an error, actual %q (%v), %q (%v) and %v", whole, wholeError, part, partError, err)
	}
}

// accessBackend records the access of a request, and has a bucket of unknown size.
type accessBackend struct {
	query.Backend
	access reader.Access
}

func (b *accessBackend) OpenArchiveFile(_ context.Context, _ archive.File, access reader.Access) (*reader.File, error) {
	if b.access = access; access == reader.AccessSize {
		return &reader.File{}, nil
	}
	return &reader.File{WriteStream: func(io.Writer) error { return nil }}, nil
}

func TestRequestsThatNeedNoWholeFileDoNotWaitForOne(t *testing.T) {
	for _, test := range []struct {
		method, byteRange string
		expected          reader.Access
	}{
		{http.MethodHead, "", reader.AccessSize},
		{http.MethodHead, "bytes=5-", reader.AccessSize},
		{http.MethodGet, "bytes=0-8388607", reader.AccessSequential},
		{http.MethodGet, "bytes=1-2,5-6", reader.AccessSequential},
	} {
		backend, response := &accessBackend{}, httptest.NewRecorder()
		request := httptest.NewRequest(test.method, "/archive/"+archive.GetBucketPath([32]byte{1}), nil)
		request.Header.Set("Range", test.byteRange)
		if query.NewHandler(backend, query.Options{}).ServeHTTP(response, request); response.Code != http.StatusOK || backend.access != test.expected {
			t.Errorf("%+v: actual status %d and access %d", test, response.Code, backend.access)
		}
	}
}
