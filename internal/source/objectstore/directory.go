package objectstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"syscall"

	"ledgersync/internal/storage/vfs"
)

// The content is public history, so only the umask restricts access.
const (
	directoryMode = 0o777
	fileMode      = 0o666
)

// Directory is a Store of files. Processes on several machines may share it.
// A killed Put leaves a file whose name ends with vfs.TemporarySuffix.
type Directory struct {
	Path string // absolute
	// isExclusive is set by Output, which holds the lock and syncs the whole file system.
	isExclusive bool
}

func (d *Directory) String() string {
	return (&url.URL{Scheme: "file", Path: filepath.ToSlash(d.Path)}).String()
}

func (d *Directory) getPath(key string) (string, error) {
	if !filepath.IsLocal(key) {
		return "", fmt.Errorf("key %.200q is not within %s", key, d)
	}
	return filepath.Join(d.Path, filepath.FromSlash(key)), nil
}

// Get implements Store. The content is an *os.File.
func (d *Directory) Get(_ context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	path, err := d.getPath(key)
	if err != nil {
		return nil, 0, err
	}
	// O_NONBLOCK keeps a named pipe from blocking the call.
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is not a regular file: %w", path, fs.ErrNotExist)
	}
	if err == nil {
		_, err = file.Seek(offset, io.SeekStart)
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// Put implements Store.
func (d *Directory) Put(_ context.Context, key string, write func(io.Writer) error) error {
	path, err := d.getPath(key)
	if err != nil {
		return err
	}
	// With the fixed name, the next run reuses a file that a killed run left behind.
	temporaryPath := path + vfs.TemporarySuffix
	if !d.isExclusive {
		temporaryPath = path + "." + rand.Text()[:8] + vfs.TemporarySuffix
	}
	const flags = os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	file, err := os.OpenFile(temporaryPath, flags, fileMode)
	if errors.Is(err, fs.ErrNotExist) {
		if err = d.createDirectory(filepath.Dir(path)); err == nil {
			file, err = os.OpenFile(temporaryPath, flags, fileMode)
		}
	}
	if err != nil {
		return err
	}
	if err = write(file); err == nil && !d.isExclusive {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = os.Remove(temporaryPath)
		return err
	}
	return d.syncDirectory(filepath.Dir(path))
}

// Replace implements Store.
func (d *Directory) Replace(ctx context.Context, key string, previous, content []byte) error {
	body, _, err := d.Get(ctx, key, 0)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	switch isWritten, err := compareContent(body, previous, content); {
	case err != nil:
		return fmt.Errorf("replace %s in %s: %w", key, d, err)
	case isWritten:
		return nil
	}
	return WriteAll(ctx, d, key, content)
}

func (d *Directory) createDirectory(path string) error {
	err := os.MkdirAll(path, directoryMode)
	for ; err == nil && len(path) >= len(d.Path) && path != filepath.Dir(path); path = filepath.Dir(path) {
		err = d.syncDirectory(filepath.Dir(path))
	}
	return err
}

func (d *Directory) syncDirectory(path string) error {
	if d.isExclusive {
		return nil
	}
	return vfs.OS{}.SyncDirectory(path)
}

// List implements Store. It reports an unreadable directory, such as lost+found, after it has visited the others.
func (d *Directory) List(ctx context.Context, directory string, visit func(string, int64)) error {
	var permissionError error
	err := fs.WalkDir(os.DirFS(d.Path), filepath.ToSlash(filepath.Clean(directory)), func(key string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrPermission) {
			permissionError = fmt.Errorf("list %s: %w", d, err)
			return ctx.Err()
		}
		var info fs.FileInfo
		if err == nil && !entry.IsDir() {
			if info, err = entry.Info(); err == nil {
				visit(key, info.Size())
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("list %s: %w", d, err)
		}
		return ctx.Err()
	})
	return cmp.Or(err, permissionError)
}

// Delete implements Store.
func (d *Directory) Delete(_ context.Context, key string) error {
	path, err := d.getPath(key)
	if err == nil {
		err = os.Remove(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Lock creates the directory and locks it until Close. The error matches vfs.ErrLocked if it is locked already.
func (d *Directory) Lock() (io.Closer, error) {
	if err := d.createDirectory(d.Path); err != nil {
		return nil, err
	}
	return vfs.OS{}.Lock(d.Path)
}

var temporaryName = regexp.MustCompile(`\.[A-Z2-7]{8}` + regexp.QuoteMeta(vfs.TemporarySuffix) + `$`)

// DeleteTemporaryFiles removes what killed calls of Put have left, apart from unreadable directories. A Put that is running fails.
func (d *Directory) DeleteTemporaryFiles(ctx context.Context) error {
	err := d.List(ctx, "", func(key string, _ int64) {
		if temporaryName.MatchString(key) {
			_ = d.Delete(ctx, key) // it only takes space
		}
	})
	if errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}
