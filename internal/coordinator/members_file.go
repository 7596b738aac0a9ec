package coordinator

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// membersFileInterval separates two reads of the members file, which an operator may delete.
const membersFileInterval = 500 * time.Millisecond

// membersFile is Options.MembersPath. Without Options.StoreNames, its names are all that distinguishes
// a new node from one with a lost catalog and absent members. It is safe for concurrent use.
type membersFile struct {
	path string
	// names is the content at the last read or write.
	names atomic.Pointer[[]string]

	mutex sync.Mutex
	// failedNames is the last content that could not be written.
	failedNames []string
}

func (f *membersFile) decodeNames() (names []string, err error) {
	content, err := os.ReadFile(f.path)
	if err == nil {
		err = json.Unmarshal(content, &names)
	}
	return names, err
}

// readNames returns nil if the file is absent or unreadable.
func (f *membersFile) readNames() []string {
	names, err := f.decodeNames()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the members file is unreadable; set store_names", "path", f.path, "error", err)
	}
	return names
}

// saveNames writes the names of members if they have changed. The directory may be
// read-only, so a failure is only logged, and the next call tries again.
func (f *membersFile) saveNames(members []protocol.Member) {
	var names []string
	for _, member := range members {
		names = append(names, member.Name)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.path == "" || len(names) == 0 {
		return
	}
	if saved, _ := f.decodeNames(); slices.Equal(names, saved) {
		return
	}
	if err := f.writeNames(names); err == nil {
		f.names.Store(&names)
	} else if !slices.Equal(names, f.failedNames) {
		f.failedNames = names
		slog.Warn("the members file cannot be written; set store_names, or a new store can count as a member after the loss of the catalog", "path", f.path, "error", err)
	}
}

// writeNames uses a temporary name of its own, since coordinators on one machine may share the file.
func (f *membersFile) writeNames(names []string) error {
	temporaryPath := f.path + "." + rand.Text()
	if err := vfs.Publish(vfs.OS{}, temporaryPath, func(output io.Writer) error { return json.NewEncoder(output).Encode(names) }); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, f.path); err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return vfs.OS{}.SyncDirectory(filepath.Dir(f.path))
}

// getNames returns the content at the last read, without I/O.
func (f *membersFile) getNames() []string { return *f.names.Load() }

// pollNames rereads the file until ctx ends. A failed read keeps the names.
func (f *membersFile) pollNames(ctx context.Context) {
	for f.path != "" && wait.Sleep(ctx, membersFileInterval) {
		f.mutex.Lock()
		if names, err := f.decodeNames(); err == nil || errors.Is(err, fs.ErrNotExist) {
			f.names.Store(&names)
		}
		f.mutex.Unlock()
	}
}

// applyMetadata saves the members of the catalog's entry metadataKey.
func (f *membersFile) applyMetadata(value []byte) {
	var stored storedMetadata
	if (transport.Codec{}).Unmarshal(value, &stored) == nil { // a leader reports an unreadable entry
		f.saveNames(stored.Record.Members)
	}
}
