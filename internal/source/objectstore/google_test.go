package objectstore

import (
	"bytes"
	"crypto/md5"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type googleObject struct {
	content    []byte
	generation int
	header     http.Header
}

// googleServer imitates the XML API of one bucket, a token endpoint, and the metadata server of a virtual machine.
type googleServer struct {
	url   string
	mutex sync.Mutex
	// validToken is the last one that was issued. Without one, the bucket is public.
	validToken, userProject string
	hasServiceAccount       bool
	changeCount             int
	objects                 map[string]googleObject
	parts                   map[int][]byte
	beforeConditionalWrite  func()
}

// startGoogleServer also makes the server the only source of credentials.
func startGoogleServer(t *testing.T) *googleServer {
	g := &googleServer{objects: map[string]googleObject{}, parts: map[int][]byte{}}
	server := httptest.NewServer(g)
	t.Cleanup(server.Close)
	g.url = server.URL
	t.Setenv("GCE_METADATA_HOST", strings.TrimPrefix(g.url, "http://"))
	t.Setenv("GOOGLE_APPLICATION_CREDENTIALS", "")
	t.Setenv("STORAGE_EMULATOR_HOST", "")
	t.Setenv("HOME", t.TempDir())
	return g
}

func (g *googleServer) change(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change()
}

func (g *googleServer) open(t *testing.T, query string) *S3 {
	return openStore(t, "gs://bucket/prefix?endpoint="+g.url+query).(*S3)
}

func writeGoogleError(writer http.ResponseWriter, statusCode int, code string) {
	writer.WriteHeader(statusCode)
	fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
}

func (g *googleServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	key, isStorage := strings.CutPrefix(request.URL.Path, "/bucket")
	hasAmazonHeader := slices.ContainsFunc(slices.Collect(maps.Keys(request.Header)), func(name string) bool {
		return strings.HasPrefix(name, "X-Amz-")
	})
	switch token := strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "); {
	case request.URL.Path == "/token", g.hasServiceAccount && strings.HasSuffix(request.URL.Path, "/default/token"):
		g.validToken = rand.Text()
		writer.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(writer, `{"access_token": %q, "token_type": "Bearer", "expires_in": 3600}`, g.validToken)
	case !isStorage:
		http.NotFound(writer, request)
	case token == "" && g.validToken != "":
		writeGoogleError(writer, http.StatusForbidden, "AccessDenied")
	case token != g.validToken:
		writeGoogleError(writer, http.StatusUnauthorized, "AuthenticationRequired")
	case request.Header.Get("X-Goog-User-Project") != g.userProject:
		writeGoogleError(writer, http.StatusBadRequest, "UserProjectMissing")
	case hasAmazonHeader || request.URL.Query().Has("x-id"):
		writeGoogleError(writer, http.StatusBadRequest, "InvalidArgument")
	case strings.TrimPrefix(key, "/") == "":
		g.listObjects(writer, request.URL.Query().Get("prefix"))
	default:
		g.serveObject(writer, request, key[1:], body)
	}
}

func (g *googleServer) listObjects(writer io.Writer, prefix string) {
	fmt.Fprint(writer, "<ListBucketResult><IsTruncated>false</IsTruncated>")
	for key, object := range g.objects {
		if strings.HasPrefix(key, prefix) {
			fmt.Fprintf(writer, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", key, len(object.content))
		}
	}
	fmt.Fprint(writer, "</ListBucketResult>")
}

func (g *googleServer) storeObject(key string, content []byte, header http.Header) {
	g.changeCount++
	g.objects[key] = googleObject{content, g.changeCount, header}
}

func (g *googleServer) serveObject(writer http.ResponseWriter, request *http.Request, key string, body []byte) {
	query, generation := request.URL.Query(), request.Header.Get("X-Goog-If-Generation-Match")
	if generation != "" && g.beforeConditionalWrite != nil {
		g.beforeConditionalWrite()
	}
	object, exists := g.objects[key]
	switch {
	case query.Has("uploads"):
		clear(g.parts)
		fmt.Fprint(writer, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case query.Has("partNumber"):
		number, _ := strconv.Atoi(query.Get("partNumber"))
		g.parts[number] = body
		writer.Header().Set("ETag", `"part"`)
	case query.Has("uploadId") && request.Method == http.MethodPost:
		for body = nil; len(g.parts) > 0; delete(g.parts, slices.Min(slices.Collect(maps.Keys(g.parts)))) {
			body = append(body, g.parts[slices.Min(slices.Collect(maps.Keys(g.parts)))]...)
		}
		g.storeObject(key, body, nil)
		fmt.Fprint(writer, "<CompleteMultipartUploadResult></CompleteMultipartUploadResult>")
	case query.Has("uploadId"):
		writer.WriteHeader(http.StatusNoContent)
	case generation != "" && generation != strconv.Itoa(object.generation):
		writeGoogleError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
	case request.Method == http.MethodPut: // If-Match has no effect.
		g.storeObject(key, body, request.Header)
	case !exists:
		writeGoogleError(writer, http.StatusNotFound, "NoSuchKey")
	case request.Method == http.MethodDelete:
		delete(g.objects, key)
		writer.WriteHeader(http.StatusNoContent)
	default:
		writer.Header().Set("X-Goog-Generation", strconv.Itoa(object.generation))
		writer.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(object.content)))
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(object.content))
	}
}

func (g *googleServer) writeCredentials(t *testing.T, path, kind string) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	content, err := json.Marshal(map[string]string{
		"type": kind, "token_uri": g.url + "/token", "client_email": "test@example.com", "client_id": "id", "refresh_token": "refresh",
		"private_key": string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})),
	})
	require.NoError(t, errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
}

// useKeyFile makes the bucket private, and gives the process the key of a service account.
func (g *googleServer) useKeyFile(t *testing.T) {
	g.change(func() { g.validToken = "unknown" })
	t.Setenv("GOOGLE_APPLICATION_CREDENTIALS", filepath.Join(t.TempDir(), "key.json"))
	g.writeCredentials(t, os.Getenv("GOOGLE_APPLICATION_CREDENTIALS"), "service_account")
}

func TestGoogleStoreFulfillsTheContract(t *testing.T) {
	g := startGoogleServer(t)
	g.useKeyFile(t)
	checkContract(t, g.open(t, ""))
}

func TestGoogleStoreFindsEachKindOfCredentials(t *testing.T) {
	for name, open := range map[string]func(*testing.T, *googleServer) Store{
		"none": func(t *testing.T, g *googleServer) Store { return g.open(t, "") },
		"login of gcloud": func(t *testing.T, g *googleServer) Store {
			g.change(func() { g.validToken = "unknown" })
			g.writeCredentials(t, filepath.Join(os.Getenv("HOME"), ".config/gcloud/application_default_credentials.json"), "authorized_user")
			return g.open(t, "")
		},
		"service account of the machine": func(t *testing.T, g *googleServer) Store {
			g.change(func() { g.validToken, g.hasServiceAccount = "unknown", true })
			return g.open(t, "")
		},
		"anonymous beside a damaged file": func(t *testing.T, g *googleServer) Store {
			t.Setenv("GOOGLE_APPLICATION_CREDENTIALS", os.DevNull)
			requireErrorText(t, g.open(t, ""), "key", "anonymous=true")
			return g.open(t, "&anonymous=true")
		},
		"emulator": func(t *testing.T, g *googleServer) Store {
			t.Setenv("GOOGLE_APPLICATION_CREDENTIALS", os.DevNull)
			t.Setenv("STORAGE_EMULATOR_HOST", strings.TrimPrefix(g.url, "http://"))
			return openStore(t, "gs://bucket/prefix")
		},
		"requester pays": func(t *testing.T, g *googleServer) Store {
			g.useKeyFile(t)
			g.change(func() { g.userProject = "payer-1" })
			requireErrorText(t, g.open(t, ""), "key", "user_project=ID")
			return g.open(t, "&user_project=payer-1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := open(t, startGoogleServer(t)).(*S3)
			require.NoError(t, WriteAll(t.Context(), store, "key", []byte("content")))
			require.NoError(t, sendRequest(t, store, "key"))
		})
	}
}

func TestGoogleStoreReplacesARevokedToken(t *testing.T) {
	g := startGoogleServer(t)
	g.useKeyFile(t)
	store := g.open(t, "")
	require.NoError(t, WriteAll(t.Context(), store, "key", nil))
	g.change(func() { g.validToken = "unknown" })
	time.Sleep(reloadInterval)
	require.NoError(t, sendRequest(t, store, "key"))
	requireErrorText(t, g.open(t, "&anonymous=true"), "key", "storage.objects.list")
}

func TestGoogleStoreDetectsAWriteAfterItsComparison(t *testing.T) {
	g := startGoogleServer(t)
	store, otherContent := g.open(t, "&anonymous=true"), []byte("other")
	g.change(func() { g.beforeConditionalWrite = func() { g.storeObject("prefix/key", otherContent, nil) } })
	for _, previous := range [][]byte{nil, otherContent} {
		if err := store.Replace(t.Context(), "key", previous, []byte("own")); !errors.Is(err, ErrConflict) {
			t.Errorf("previous content %q: expected a conflict, actual %v", previous, err)
		}
	}
}

func TestGoogleStoreKeepsMetadata(t *testing.T) {
	g := startGoogleServer(t)
	output, err := OpenOutput(g.open(t, "&anonymous=true"))
	require.NoError(t, err)
	require.NoError(t, output.WriteWithMetadata(t.Context(), "key", nil, map[string]string{"start-ledger": "2"}))
	g.change(func() {
		if actual := g.objects["prefix/key"].header.Get("X-Goog-Meta-Start-Ledger"); actual != "2" {
			t.Errorf("start-ledger: expected 2, actual %q", actual)
		}
	})
}

func TestInvalidGoogleURLIsRefused(t *testing.T) {
	for location, expected := range map[string]string{
		"gs://user:secret@bucket": "GOOGLE_APPLICATION_CREDENTIALS", "gs:/bucket": "gs://BUCKET/PREFIX", "gs://bucket?region=us": "user_project",
		"gs://bucket?user_project=a%0Ab": "project", "gs://bucket?user_project=a&anonymous=true": "needs credentials",
	} {
		if _, err := Open(location); !strings.Contains(fmt.Sprint(err), expected) || strings.Contains(fmt.Sprint(err), "secret") {
			t.Errorf("%s: expected an error with %q and without the password, actual %v", location, expected, err)
		}
	}
}

func TestRedirectCarriesNoCredentialToAnotherOrigin(t *testing.T) {
	g := startGoogleServer(t)
	g.hasServiceAccount = true
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_SESSION_TOKEN", "session")
	other := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if actual := request.Header.Get("Authorization") + request.Header.Get("X-Amz-Security-Token"); actual != "" {
			t.Errorf("%s %s: expected no credential, actual %q", request.Method, request.URL, actual)
		}
		fmt.Fprint(writer, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
	}))
	defer other.Close()
	redirector := httptest.NewServer(http.RedirectHandler(other.URL, http.StatusTemporaryRedirect))
	defer redirector.Close()
	for _, scheme := range []string{"gs", "s3"} {
		require.NoError(t, openStore(t, scheme+"://bucket?endpoint="+redirector.URL).List(t.Context(), "", func(string, int64) {}))
	}
}

func TestRefreshTokenIsNotRedirectedToAnotherOrigin(t *testing.T) {
	g := startGoogleServer(t)
	redirector := httptest.NewServer(http.RedirectHandler(g.url+"/token", http.StatusTemporaryRedirect))
	defer redirector.Close()
	path := filepath.Join(t.TempDir(), "credentials.json")
	const format = `{"type": "authorized_user", "client_id": "id", "client_secret": "hidden", "refresh_token": "hidden", "token_uri": %q}`
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, format, redirector.URL), 0o600))
	t.Setenv("GOOGLE_APPLICATION_CREDENTIALS", path)
	err := g.open(t, "").List(t.Context(), "", func(string, int64) {})
	if err == nil || !strings.Contains(err.Error(), "refused a redirect") || strings.Contains(err.Error(), "hidden") {
		t.Errorf("expected a refused redirect without the secret, actual %v", err)
	}
}
