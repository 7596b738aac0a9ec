package objectstore

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil/s3test"
)

func openStore(t *testing.T, location string) Store {
	t.Helper()
	store, err := Open(location)
	require.NoError(t, err)
	return store
}

func checkContract(t *testing.T, store Store) {
	ctx, large := t.Context(), make([]byte, 2*partBytes+5)
	_, _ = rand.Read(large)
	require.NoError(
		t,
		errors.Join(
			WriteAll(ctx, store, "a/b c/large", large),
			WriteAll(ctx, store, "a/small", []byte("small")),
			WriteAll(ctx, store, "ab", nil),
		),
	)
	for _, sizeBytes := range []int{3, partBytes + 3} {
		err := store.Put(ctx, "a/small", func(output io.Writer) error {
			_, _ = output.Write(large[:sizeBytes])
			return io.ErrUnexpectedEOF
		})
		if content, _ := ReadAll(ctx, store, "a/small", 5); !errors.Is(err, io.ErrUnexpectedEOF) || string(content) != "small" {
			t.Fatalf("failure after %d bytes: expected the error and the previous content, actual %v and %q", sizeBytes, err, content)
		}
	}
	body, sizeBytes, err := store.Get(ctx, "a/b c/large", 7)
	require.NoError(t, err)
	defer body.Close()
	if content, err := io.ReadAll(body); err != nil || sizeBytes != int64(len(large)) || !bytes.Equal(content, large[7:]) {
		t.Fatalf("read from offset 7: %d bytes of %d, error %v", len(content), sizeBytes, err)
	}
	listed := map[string]int64{}
	require.NoError(t, store.List(ctx, "a", func(key string, sizeBytes int64) { listed[key] = sizeBytes }))
	require.NoError(t, store.List(ctx, "absent", func(key string, sizeBytes int64) { listed[key] = sizeBytes }))
	if expected := map[string]int64{"a/b c/large": int64(len(large)), "a/small": 5}; !maps.Equal(listed, expected) {
		t.Fatalf("expected %v, actual %v", expected, listed)
	}
	first, second := []byte("first"), []byte("second")
	require.NoError(
		t,
		errors.Join(
			store.Replace(ctx, "manifest", nil, first),
			store.Replace(ctx, "manifest", first, second),
			store.Replace(ctx, "manifest", first, second),
		),
	)
	for key, previous := range map[string][]byte{"manifest": first, "a/small": nil, "absent": first} {
		if err := store.Replace(ctx, key, previous, []byte("third")); !errors.Is(err, ErrConflict) {
			t.Fatalf("replace %s: expected ErrConflict, actual %v", key, err)
		}
	}
	require.NoError(t, errors.Join(store.Delete(ctx, "a/small"), store.Delete(ctx, "a/small")))
	if _, err := ReadAll(ctx, openStore(t, store.String()), "a/small", 5); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("expected ErrNotExist, actual %v", err)
	}
}

func TestDirectory(t *testing.T) {
	checkContract(t, openStore(t, filepath.Join(t.TempDir(), "new directory")))
}

func (f s3Fixture) testContract(t *testing.T) {
	server := f.server
	private, public := server.GetURL(s3test.PrivateBucket, "x/y"), "s3://"+s3test.PublicBucket
	checkContract(t, openStore(t, private))
	require.NoError(t, WriteAll(t.Context(), openStore(t, public), "key", []byte("content")))
	requireAccess := func(location, key string, isAllowed bool) {
		t.Helper()
		store := openStore(t, location).(*S3)
		_, err := ReadAll(t.Context(), store, key, 100)
		if (err == nil) != isAllowed || errors.Is(err, fs.ErrNotExist) || strings.Contains(fmt.Sprint(err), s3test.AccessKey) {
			t.Fatalf("%s: isAllowed=%v, actual error %v", location, isAllowed, err)
		}
		err = sendRequest(t, store, key)
		if (err == nil) != isAllowed {
			t.Fatalf("%s: isAllowed=%v, actual error %v", location, isAllowed, err)
		}
	}
	requireAccess(private, "ab", true)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	requireAccess(private, "ab", false)
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	requireAccess(private, "ab", false)
	requireAccess(public, "key", true)
	path := filepath.Join(t.TempDir(), "credentials")
	require.NoError(
		t,
		os.WriteFile(path, []byte("[backup]\naws_access_key_id="+s3test.AccessKey+"\naws_secret_access_key="+s3test.SecretKey), 0o600),
	)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	requireAccess(private+"&profile=backup", "ab", true)
}

func TestOpenRefusesALocation(t *testing.T) {
	for location, expected := range map[string]string{
		"az://b/x": "scheme az", "s3:/b/x": "invalid", "s3://": "invalid",
		"s3://u:hidden@b/x": "no credentials", "s3://u:hidden/x@b": "no credentials",
		"s3://b?token=hidden": `"token"`, "s3://b?endpoint=http://u:hidden@h": "endpoint", "file://host/x": "absolute path", "": "invalid",
		"s3://b?anonymous=yes": "true or false", "s3://b?anonymous=true&requester_pays=true": "needs credentials",
	} {
		if _, err := Open(location); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "hidden") {
			t.Errorf("%q: expected an error with %q, actual %v", location, expected, err)
		}
	}
}
