// Package objectstore reads and writes named objects in a directory or under a
// prefix of a bucket in S3 or Google Cloud Storage. No name or error of a store contains credentials.
package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
)

// Store is a set of objects with slash-separated keys. It is safe for concurrent use.
//
// Callers replace what is absent or invalid, so a failure never resembles either: an error matches fs.ErrNotExist only if the
// store answered so, and io.EOF or io.ErrUnexpectedEOF only at the object's end. A listing is complete, or returns an error.
type Store interface {
	// String returns the store's absolute URL, which Open accepts.
	String() string
	// Get returns the content of an object from offset, and its whole size.
	Get(ctx context.Context, key string, offset int64) (content io.ReadCloser, sizeBytes int64, err error)
	// Put durably replaces an object with what write produces. A reader sees the
	// previous or the new content, never a part. An error of write is returned wrapped.
	Put(ctx context.Context, key string, write func(io.Writer) error) error
	// Replace writes a small object if it has the content previous, or is absent and previous is nil. Otherwise
	// the error matches ErrConflict, unless it has content already. In a directory the caller must hold the lock.
	Replace(ctx context.Context, key string, previous, content []byte) error
	// List calls visit for each object below directory, which is "" or a key prefix without the trailing slash.
	List(ctx context.Context, directory string, visit func(key string, sizeBytes int64)) error
	// Delete removes an object. An absent one is no error.
	Delete(ctx context.Context, key string) error
}

// ErrConflict reports that another writer has changed an object.
var ErrConflict = errors.New("another process has changed the object")

// compareContent reads the current content of an object for Replace. body is nil if the object is absent.
func compareContent(body io.ReadCloser, previous, content []byte) (isWritten bool, err error) {
	var current []byte
	if body != nil {
		defer body.Close()
		if current, err = io.ReadAll(io.LimitReader(body, int64(max(len(previous), len(content))+1))); err != nil {
			return false, err
		}
	}
	if body != nil && bytes.Equal(current, content) {
		return true, nil
	}
	if (body == nil) != (previous == nil) || !bytes.Equal(current, previous) {
		return false, ErrConflict
	}
	return false, nil
}

// urlScheme also matches a URL whose slashes were merged as in a path.
var urlScheme = regexp.MustCompile(`^([A-Za-z][A-Za-z0-9+.-]+):/`)

// GetScheme returns the URL scheme of location in lower case, or "" for a path.
func GetScheme(location string) string {
	if match := urlScheme.FindStringSubmatch(strings.TrimSpace(location)); match != nil {
		return strings.ToLower(match[1])
	}
	return ""
}

// Open returns the store at a path, a file URL or an s3 or gs URL (see OpenS3). It does no I/O.
func Open(location string) (Store, error) {
	switch scheme := GetScheme(location); scheme {
	case "s3", googleScheme:
		store, err := OpenS3(location)
		if err != nil {
			return nil, err
		}
		return store, nil
	case "file":
		parsed, err := url.Parse(strings.TrimSpace(location))
		if err != nil || parsed.Host != "" && parsed.Host != "localhost" {
			return nil, errors.New("a file URL needs an absolute path, as in file:///srv/data")
		}
		return &Directory{Path: filepath.Clean(parsed.Path)}, nil
	case "":
		path, err := filepath.Abs(location)
		if err != nil || location == "" {
			return nil, fmt.Errorf("the path %q is invalid", location)
		}
		return &Directory{Path: path}, nil
	default:
		return nil, fmt.Errorf("the URL scheme %s is not supported; give a directory, s3://BUCKET/PREFIX or gs://BUCKET/PREFIX", scheme)
	}
}

// ReadAll returns the content of an object of at most maxBytes.
func ReadAll(ctx context.Context, store Store, key string, maxBytes int64) ([]byte, error) {
	body, sizeBytes, err := store.Get(ctx, key, 0)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if sizeBytes > maxBytes {
		return nil, fmt.Errorf("%s in %s has %d bytes, expected at most %d", key, store, sizeBytes, maxBytes)
	}
	return io.ReadAll(io.LimitReader(body, maxBytes))
}

// ReadIfPresent is ReadAll, except that it returns nil for an absent object.
func ReadIfPresent(ctx context.Context, store Store, key string, maxBytes int64) ([]byte, error) {
	content, err := ReadAll(ctx, store, key, maxBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

// GetNonzeroSize returns the size of an object. The error matches fs.ErrNotExist if it is absent or empty.
func GetNonzeroSize(ctx context.Context, store Store, key string) (int64, error) {
	body, sizeBytes, err := store.Get(ctx, key, 0)
	if err != nil {
		return 0, err
	}
	if sizeBytes == 0 {
		return 0, errors.Join(fs.ErrNotExist, body.Close())
	}
	return sizeBytes, body.Close()
}

// OpenReaderAt returns an object for a few reads within sizeBytes, each of which is one Get.
// A read fails with ErrConflict if the object's size has changed.
func OpenReaderAt(ctx context.Context, store Store, key string) (_ io.ReaderAt, sizeBytes int64, _ error) {
	body, sizeBytes, err := store.Get(ctx, key, 0)
	if err != nil {
		return nil, 0, err
	}
	return readerAtFunc(func(buffer []byte, offset int64) (int, error) {
		body, currentBytes, err := store.Get(ctx, key, offset)
		if err != nil {
			return 0, err
		}
		defer body.Close()
		if currentBytes != sizeBytes {
			return 0, fmt.Errorf("read %s in %s: %w", key, store, ErrConflict)
		}
		return io.ReadFull(body, buffer)
	}), sizeBytes, body.Close()
}

type readerAtFunc func(buffer []byte, offset int64) (int, error)

func (read readerAtFunc) ReadAt(buffer []byte, offset int64) (int, error) {
	return read(buffer, offset)
}

// WriteAll is Put for content in memory.
func WriteAll(ctx context.Context, store Store, key string, content []byte) error {
	return store.Put(ctx, key, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}
