// Package reload keeps a value up to date with the files that it is parsed from.
package reload

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
)

// MaxFileBytes limits each file.
const MaxFileBytes = 4 << 20

// ParseFunc returns the value of the files' contents. previous is nil in the first call.
type ParseFunc[Value any] func(contents [][]byte, previous *Value) (*Value, error)

// Files is the last valid value of some files. Get is safe for concurrent use; the other methods are for one goroutine.
type Files[Value any] struct {
	paths []string
	parse ParseFunc[Value]
	value atomic.Pointer[Value]
	// parsed is what the last attempt has read, and polled what the last Poll has read.
	parsed, polled snapshot
}

// snapshot is the contents of all files, or the error of reading one.
type snapshot struct {
	contents [][]byte
	err      error
}

func (s snapshot) equals(other snapshot) bool {
	return fmt.Sprint(s.err) == fmt.Sprint(other.err) && slices.EqualFunc(s.contents, other.contents, bytes.Equal)
}

// Open reads and parses the files at paths.
func Open[Value any](parse ParseFunc[Value], paths ...string) (*Files[Value], error) {
	f := &Files[Value]{paths: paths, parse: parse}
	if err := f.Reload(); err != nil {
		return nil, err
	}
	return f, nil
}

// Get returns the last valid value.
func (f *Files[Value]) Get() *Value { return f.value.Load() }

// Reload reads and parses the files. After an error the previous value stays.
func (f *Files[Value]) Reload() error { return f.apply(f.readFiles()) }

// Poll is Reload if the contents have changed and equal those of the previous Poll, so that a file that is being
// written is not parsed. It compares contents, because a copy may keep the modification time and a link may be replaced.
func (f *Files[Value]) Poll() (hasChanged bool, err error) {
	current := f.readFiles()
	isStable := current.equals(f.polled)
	if f.polled = current; !isStable {
		return false, nil
	}
	if current.equals(f.parsed) {
		return false, nil
	}
	return true, f.apply(current)
}

func (f *Files[Value]) apply(current snapshot) error {
	if f.parsed = current; current.err != nil {
		return current.err
	}
	value, err := f.parse(current.contents, f.Get())
	if err == nil {
		f.value.Store(value)
	}
	return err
}

func (f *Files[Value]) readFiles() (result snapshot) {
	for index, path := range f.paths {
		if f.parsed.contents != nil && isPipe(path) { // A second read would block, or find it empty.
			result.contents = append(result.contents, f.parsed.contents[index])
			continue
		}
		content, err := ReadFile(path)
		if err != nil {
			return snapshot{contents: f.parsed.contents, err: err}
		}
		result.contents = append(result.contents, content)
	}
	return result
}

func isPipe(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.Mode().IsRegular() && !info.IsDir()
}

// ReadFile is os.ReadFile for at most MaxFileBytes.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
	if len(content) > MaxFileBytes {
		return nil, fmt.Errorf("the size of %s exceeds the limit of %d bytes", path, MaxFileBytes)
	}
	return content, err
}
