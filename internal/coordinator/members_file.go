package coordinator

import (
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

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// membersFile is Options.MembersPath. Without Options.StoreNames, its names are all that distinguishes
// a new node from one with a lost catalog and absent members. It is safe for concurrent use.
type membersFile struct {
	path string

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
	if err := f.writeNames(names); err != nil && !slices.Equal(names, f.failedNames) {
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

func (f *membersFile) isAbsent() bool {
	_, err := os.Stat(f.path)
	return errors.Is(err, fs.ErrNotExist)
}

// applyMetadata saves the members of the catalog's entry metadataKey.
func (f *membersFile) applyMetadata(value []byte) {
	var stored storedMetadata
	if (transport.Codec{}).Unmarshal(value, &stored) == nil { // a leader reports an unreadable entry
		f.saveNames(stored.Record.Members)
	}
}
