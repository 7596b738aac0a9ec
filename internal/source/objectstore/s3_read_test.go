package objectstore

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/testutil/s3test"
)

const (
	objectContent = "0123456789"
	listingFormat = "<ListBucketResult><IsTruncated>%t</IsTruncated><Contents><Key>key</Key><Size>10</Size></Contents></ListBucketResult>"
)

// openMockBucket returns a bucket whose server calls handle for every request except HEAD.
func openMockBucket(t *bubble.T, handle http.HandlerFunc) Store {
	server := bubble.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodHead {
			handle(writer, request)
		}
	}))
	return openStore(t.T, "s3://bucket?anonymous=true&endpoint="+server.URL)
}

func serveObject(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("ETag", `"first"`)
	http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(objectContent))
}

// cutReply sends the headers of the reply of handle, and at most sizeBytes of its body. The server then closes the connection.
func cutReply(handle http.HandlerFunc, sizeBytes int64) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		reply := httptest.NewRecorder()
		handle(reply, request)
		maps.Copy(writer.Header(), reply.Header())
		writer.Header().Set("Content-Length", fmt.Sprint(reply.Body.Len()))
		writer.WriteHeader(reply.Code)
		_, _ = io.CopyN(writer, reply.Body, sizeBytes)
	}
}

// serveInOrder gives each request to the next of handlers, and all further ones to the last.
func serveInOrder(handlers ...http.HandlerFunc) http.HandlerFunc {
	var requestCount atomic.Int64
	return func(writer http.ResponseWriter, request *http.Request) {
		handlers[min(int(requestCount.Add(1)), len(handlers))-1](writer, request)
	}
}

func serveText(text string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, text) }
}

func requireNoContentError(t *testing.T, err error) {
	t.Helper()
	require.Error(t, err)
	for _, target := range []error{io.EOF, io.ErrUnexpectedEOF, fs.ErrNotExist} {
		require.NotErrorIs(t, err, target)
	}
}

func TestRequestsContinueAfterAReplyThatEndsAtAnyByte(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		for sizeBytes := range int64(len(objectContent)) {
			openBucket := func() Store {
				return openMockBucket(t, serveInOrder(cutReply(serveObject, sizeBytes), cutReply(serveObject, 0), serveObject))
			}
			content, err := ReadAll(t.Context(), openBucket(), "key", 100)
			require.NoError(t, err)
			require.Equal(t, objectContent, string(content))
			require.NoError(t, openBucket().Replace(t.Context(), "key", []byte(objectContent), []byte("next")))
		}
		listing := fmt.Sprintf(listingFormat, false)
		for sizeBytes := range int64(len(listing)) {
			var keys []string
			store := openMockBucket(t, serveInOrder(cutReply(serveText(listing), sizeBytes), serveText(listing)))
			require.NoError(t, store.List(t.Context(), "", func(key string, _ int64) { keys = append(keys, key) }))
			require.Equal(t, []string{"key"}, keys)
		}
	})
}

func TestFailedReadIsNeitherTheEndNorTheAbsenceOfAnObject(t *testing.T) {
	for name, handle := range map[string]http.HandlerFunc{
		"no body":       cutReply(serveObject, 0),
		"no reply":      func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"ignored range": serveText(objectContent),
		"other range": func(writer http.ResponseWriter, request *http.Request) {
			request.Header.Set("Range", "bytes=3-")
			serveObject(writer, request)
		},
		"other version": serveInOrder(cutReply(serveObject, 1), func(writer http.ResponseWriter, request *http.Request) {
			request.Header.Del("If-Match")
			writer.Header().Set("ETag", `"second"`)
			http.ServeContent(writer, request, "", time.Time{}, strings.NewReader("abcdefghij"))
		}),
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *bubble.T) {
				body, _, err := openMockBucket(t, handle).Get(t.Context(), "key", 2)
				if err == nil {
					defer body.Close()
					_, err = io.ReadAll(body)
				}
				requireNoContentError(t.T, err)
			})
		})
	}
}

func TestObjectWithoutAStatedSizeIsNotEmpty(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		_, err := GetNonzeroSize(t.Context(), openMockBucket(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.(http.Flusher).Flush()
			_, _ = io.WriteString(writer, objectContent)
		}), "key")
		requireNoContentError(t.T, err)
	})
}

func TestAbsentCertificateBundleIsNotAnAbsentObject(t *testing.T) {
	server := bubble.StartServer(t, http.HandlerFunc(serveObject))
	(&s3test.Server{Endpoint: server.URL}).SetEnvironment(t)
	t.Setenv("AWS_CA_BUNDLE", filepath.Join(t.TempDir(), "absent.pem"))
	_, err := ReadIfPresent(t.Context(), openStore(t, "s3://bucket?endpoint="+server.URL), "key", 100)
	requireNoContentError(t, err)
}

func TestIncompleteListingIsAnError(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		for _, reply := range []string{fmt.Sprintf(listingFormat, true), "", "<html><body>Sign in</body></html>"} {
			requireNoContentError(t.T, openMockBucket(t, serveText(reply)).List(t.Context(), "", func(string, int64) {}))
		}
	})
}

func TestReaderAtRefusesAReplacedObject(t *testing.T) {
	store := openStore(t, t.TempDir())
	require.NoError(t, WriteAll(t.Context(), store, "key", []byte(objectContent)))
	content, _, err := OpenReaderAt(t.Context(), store, "key")
	require.NoError(t, err)
	require.NoError(t, WriteAll(t.Context(), store, "key", []byte("short")))
	_, err = content.ReadAt(make([]byte, 4), 6)
	require.ErrorIs(t, err, ErrConflict)
}

func TestUploadIsRepeatedAfterATransientStatus(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		for _, statusCode := range []int{http.StatusRequestTimeout, http.StatusTooManyRequests, 520, 524} {
			refuse := func(writer http.ResponseWriter, _ *http.Request) {
				http.Error(writer, "<!DOCTYPE html><p>Failed", statusCode)
			}
			require.NoError(t, WriteAll(t.Context(), openMockBucket(t, serveInOrder(refuse, serveText(""))), "key", nil))
		}
	})
}
