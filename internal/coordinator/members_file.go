package coordinator

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

// readMembersFile returns the names in Options.MembersPath. Without Options.StoreNames they
// are all that distinguishes a new node from one with a lost catalog and absent members.
func readMembersFile(path string) (names []string) {
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &names)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the members file is unreadable; set store_names", "path", path, "error", err)
	}
	return names
}

// membersFile writes Options.MembersPath. Only saveCatalog uses it.
type membersFile struct {
	path  string
	names []string
}

// saveNames writes the names of members if they have changed. The directory may be read-only, so a failure is only logged.
func (f *membersFile) saveNames(members []protocol.Member) {
	var names []string
	for _, member := range members {
		names = append(names, member.Name)
	}
	if f.path == "" || slices.Equal(names, f.names) {
		return
	}
	f.names = names
	if err := vfs.Publish(vfs.OS{}, f.path, func(output io.Writer) error { return json.NewEncoder(output).Encode(names) }); err != nil {
		slog.Warn("the members file cannot be written; set store_names, or a new store can count as a member after the loss of the catalog", "path", f.path, "error", err)
	}
}
