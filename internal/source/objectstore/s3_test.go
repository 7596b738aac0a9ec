package objectstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil/s3test"
)

// s3Fixture shares one SeaweedFS server. A proxy imitates the behaviors of AWS that it lacks.
type s3Fixture struct{ server *s3test.Server }

func TestS3(t *testing.T) {
	f := s3Fixture{s3test.Start(t)}
	for name, test := range map[string]func(*testing.T){
		"throttling": f.testThrottling, "Object Lock": f.testObjectLock, "requester pays": f.testRequesterPays, "another region": f.testRegion,
		"expiring credentials": f.testExpiringCredentials, "foreign credentials": f.testForeignCredentials, "lost connection": f.testLostConnection,
		"conditional writes": f.testConditionalWrites, "contract": f.testContract,
	} {
		t.Run(name, func(t *testing.T) {
			f.server.SetEnvironment(t)
			test(t)
		})
	}
}

func (f s3Fixture) openBehindProxy(t *testing.T, query string, intercept func(http.ResponseWriter, *http.Request, http.Handler) bool) *S3 {
	return openStore(t, f.server.StartProxy(t, intercept).GetURL(s3test.PrivateBucket, t.Name())+query).(*S3)
}

func sendRequest(t *testing.T, store *S3, key string) error {
	reply, err := store.SendRequest(t.Context(), key, http.Header{"Accept-Encoding": {"gzip"}})
	if err != nil {
		return err
	}
	return reply.Body.Close()
}

// requireErrorText checks the message of both kinds of read.
func requireErrorText(t *testing.T, store *S3, key, expected string) {
	t.Helper()
	_, err := ReadAll(t.Context(), store, key, 100)
	for _, err := range []error{err, sendRequest(t, store, key)} {
		if text := fmt.Sprint(err); !strings.Contains(text, expected) || strings.Contains(text, s3test.AccessKey) {
			t.Fatalf("expected an error with %q and without the access key, actual %v", expected, err)
		}
	}
}

func (f s3Fixture) testThrottling(t *testing.T) {
	var requestCount atomic.Int64
	var isPermanent atomic.Bool
	store := f.openBehindProxy(t, "", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) bool {
		return s3test.RefuseIf(requestCount.Add(1) <= 6 || isPermanent.Load(), writer, http.StatusServiceUnavailable, "SlowDown")
	})
	require.NoError(t, WriteAll(t.Context(), store, "key", []byte("content")))
	isPermanent.Store(true)
	store = openStore(t, store.String()).(*S3)
	store.RetryTimeout = 200 * time.Millisecond
	requireErrorText(t, store, "key", `HTTP status 503, S3 error "SlowDown"`)
	before := requestCount.Load()
	if err := sendRequest(t, store, "key"); err == nil || requestCount.Load() != before+1 {
		t.Fatalf("SendRequest: expected one failed request, actual %d and error %v", requestCount.Load()-before, err)
	}
}

func (f s3Fixture) testObjectLock(t *testing.T) {
	checkContract(t, f.openBehindProxy(t, "", func(writer http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		return s3test.RefuseIf(request.Method == http.MethodPut && request.Header.Get("Content-MD5") == "", writer, http.StatusBadRequest, "InvalidRequest")
	}))
}

func (f s3Fixture) testRequesterPays(t *testing.T) {
	intercept := func(writer http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		isPaid := request.Header.Get("X-Amz-Request-Payer") == "requester" && strings.Contains(request.Header.Get("Authorization"), "x-amz-request-payer")
		return s3test.RefuseIf(!isPaid, writer, http.StatusForbidden, "AccessDenied")
	}
	store := f.openBehindProxy(t, "&requester_pays=true", intercept)
	checkContract(t, store)
	require.NoError(t, sendRequest(t, store, "ab"))
	requireErrorText(t, f.openBehindProxy(t, "&requester_pays=false", intercept), "ab", "requester_pays=true")
}

func (f s3Fixture) testRegion(t *testing.T) {
	for _, query := range []string{"", "&region=us-east-2"} {
		var region atomic.Value
		store := f.openBehindProxy(t, query, func(writer http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			writer.Header().Set("X-Amz-Bucket-Region", region.Load().(string))
			return s3test.RefuseIf(!strings.Contains(request.Header.Get("Authorization"), "/"+region.Load().(string)+"/s3/"), writer, http.StatusMovedPermanently, "PermanentRedirect")
		})
		region.Store("eu-west-1")
		require.NoError(t, WriteAll(t.Context(), store, "key", []byte("content")))
		region.Store("ap-south-1")
		require.NoError(t, sendRequest(t, store, "key"))
	}
}

func (f s3Fixture) testExpiringCredentials(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	writeCredentials := func(token string) error {
		return os.WriteFile(path, fmt.Appendf(nil, "[default]\naws_access_key_id=%s\naws_secret_access_key=%s\naws_session_token=%s\n", s3test.AccessKey, s3test.SecretKey, token), 0o600)
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	intercept := func(writer http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		return request.Method == http.MethodHead || s3test.RefuseIf(request.Header.Get("X-Amz-Security-Token") != "", writer, http.StatusBadRequest, "ExpiredToken")
	}
	for _, send := range []func(*S3) error{
		func(store *S3) error { return WriteAll(t.Context(), store, "key", make([]byte, partBytes+1)) },
		func(store *S3) error { return sendRequest(t, store, "key") },
	} {
		require.NoError(t, writeCredentials("expired"))
		requireErrorText(t, f.openBehindProxy(t, "", intercept), "key", `"ExpiredToken"`)
		store := f.openBehindProxy(t, "", intercept)
		_, err := store.getClients(t.Context())
		require.NoError(t, errors.Join(err, writeCredentials("")))
		require.NoError(t, send(store))
	}
}

func (f s3Fixture) testForeignCredentials(t *testing.T) {
	location := f.server.GetURL(s3test.PublicBucket, "foreign")
	require.NoError(t, WriteAll(t.Context(), openStore(t, location), "key", []byte("content")))
	t.Setenv("AWS_ACCESS_KEY_ID", "OTHERSERVICE")
	requireErrorText(t, openStore(t, location).(*S3), "key", `"InvalidAccessKeyId"; if the bucket is public, add anonymous=true`)
	store := openStore(t, location+"&anonymous=true").(*S3)
	_, err := ReadAll(t.Context(), store, "key", 100)
	require.NoError(t, errors.Join(err, sendRequest(t, store, "key")))
	requireErrorText(t, store, "absent", `"NoSuchKey"`)
}

func (f s3Fixture) testLostConnection(t *testing.T) {
	content := bytes.Repeat([]byte("0123456789"), 100)
	store := f.openBehindProxy(t, "", func(writer http.ResponseWriter, request *http.Request, forward http.Handler) bool {
		if request.Method != http.MethodGet {
			return false
		}
		reply := httptest.NewRecorder()
		forward.ServeHTTP(reply, request)
		maps.Copy(writer.Header(), reply.Header())
		writer.WriteHeader(reply.Code)
		_, _ = io.CopyN(writer, reply.Body, 300) // The server closes the connection after a short body.
		return true
	})
	require.NoError(t, WriteAll(t.Context(), store, "key", content))
	if actual, err := ReadAll(t.Context(), store, "key", 1000); err != nil || !bytes.Equal(actual, content) {
		t.Fatalf("expected the content, actual %d bytes and error %v", len(actual), err)
	}
}

func (f s3Fixture) testConditionalWrites(t *testing.T) {
	direct := openStore(t, f.server.GetURL(s3test.PrivateBucket, t.Name()))
	var previous []byte
	for _, other := range []string{"created by another writer", "replaced by another writer"} {
		overtaken := f.openBehindProxy(t, "", func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
			return request.Method == http.MethodPut && WriteAll(t.Context(), direct, "key", []byte(other)) != nil
		})
		err := overtaken.Replace(t.Context(), "key", previous, []byte("late"))
		if previous, _ = ReadAll(t.Context(), direct, "key", 100); !errors.Is(err, ErrConflict) || string(previous) != other {
			t.Fatalf("expected ErrConflict and %q, actual %v and %q", other, err, previous)
		}
	}
	var isLost atomic.Bool
	withLostReply := f.openBehindProxy(t, "", func(writer http.ResponseWriter, request *http.Request, forward http.Handler) bool {
		if request.Method != http.MethodPut || isLost.Swap(true) {
			return false
		}
		forward.ServeHTTP(httptest.NewRecorder(), request)
		return s3test.RefuseIf(true, writer, http.StatusInternalServerError, "InternalError")
	})
	require.NoError(t, withLostReply.Replace(t.Context(), "key", previous, []byte("second")))
	withoutConditions := f.openBehindProxy(t, "", func(writer http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		return s3test.RefuseIf(request.Header.Get("If-Match") != "", writer, http.StatusNotImplemented, "NotImplemented")
	})
	require.NoError(t, withoutConditions.Replace(t.Context(), "key", []byte("second"), []byte("third")))
}
