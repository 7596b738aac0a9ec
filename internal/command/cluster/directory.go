package cluster

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"ledgersync/internal/command/config"
	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/transport"
)

// Entries of a data directory, beside the directory of each process.
const (
	layoutFileName        = "layout.json"
	endpointsFileName     = "endpoints.json"
	trustedHashesFileName = "coordinator-anchors.json" // overwritten by each run, so not a name that a user would choose
	// secretFileName is overwritten too. A copy of the directory has the addresses of the original's members
	// in its record, so only a secret that no two runs share keeps it from joining them.
	secretFileName      = "run-secret"
	LogDirectoryName    = "logs"
	BucketDirectoryName = "buckets"
)

// Directory is the locked data directory of a local cluster.
type Directory struct {
	Path   string // absolute
	Layout Layout // zero in a new directory

	// entries is what the directory held when it was opened.
	entries   []os.DirEntry
	lock      io.Closer
	isCreated bool // by OpenDirectory
	// ReadRecord sets these. nodeID is that of the layout, or else of the members' directories.
	nodeID              string
	retiredCoordinators []string
	settingsRevision    uint64
}

// OpenDirectory locks path, and creates it if it is absent. It does not modify
// an existing directory. The error matches vfs.ErrLocked if it is in use.
func OpenDirectory(path string) (*Directory, error) {
	absolute, err := filepath.Abs(path)
	_, statError := os.Stat(path)
	if err == nil {
		err = vfs.OS{}.MkdirAll(absolute)
	}
	if err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", path, err)
	}
	directory := &Directory{Path: absolute, isCreated: statError != nil}
	if directory.lock, err = (vfs.OS{}).Lock(absolute); err != nil {
		return nil, err
	}
	if err := directory.readLayout(); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", path, err), directory.Close())
	}
	return directory, nil
}

// Close releases the lock. It removes a directory that OpenDirectory created and that is still empty.
func (d *Directory) Close() error {
	if d.isCreated {
		_ = os.Remove(d.Path) // fails unless it is empty
	}
	return d.lock.Close()
}

// GetLogDirectory returns the directory that holds one log for each process.
func (d *Directory) GetLogDirectory() string { return d.getPath(LogDirectoryName) }

func (d *Directory) getPath(name string) string { return filepath.Join(d.Path, name) }

// prepare writes the files that the children read, and the layout. A new node, or one of an earlier release, gets its ID here.
func (d *Directory) prepare(spec *Spec) error {
	if err := os.MkdirAll(d.GetLogDirectory(), 0o755); err != nil {
		return err
	}
	// Each run rewrites the next two files, so they need not be durable.
	if err := os.WriteFile(d.getPath(secretFileName), transport.GenerateSecret(), 0o600); err != nil {
		return err
	}
	// The copy serves restarted coordinators if the original was a pipe or has changed.
	var anchors bytes.Buffer
	if err := archive.WriteTrustedHashes(&anchors, spec.Anchors); err != nil {
		return err
	}
	if err := os.WriteFile(d.getPath(trustedHashesFileName), anchors.Bytes(), 0o644); err != nil {
		return err
	}
	return d.writeLayout(Layout{
		NodeID:       cmp.Or(d.Layout.NodeID, d.nodeID, config.GenerateNodeID()),
		Coordinators: spec.Coordinators, Stores: spec.Node.Stores, StoreIndexes: spec.storeIndexes, Replicas: spec.Node.Replicas,
	})
}

// Endpoints lists the addresses of the cluster that last ran in a data directory.
type Endpoints struct {
	Directory    string            `json:"directory"` // absolute
	Coordinators []string          `json:"coordinators"`
	Admin        map[string]string `json:"admin"` // by process name
}

func (d *Directory) writeEndpoints(processes []*Process, coordinators []string) error {
	endpoints := Endpoints{Directory: d.Path, Coordinators: coordinators, Admin: map[string]string{}}
	for _, process := range processes {
		endpoints.Admin[process.Name] = process.AdminAddress
	}
	content, err := jsonreply.MarshalIndented(endpoints)
	if err != nil {
		return err
	}
	return os.WriteFile(d.getPath(endpointsFileName), append(content, '\n'), 0o644)
}

func readEndpoints(path string) (endpoints Endpoints, err error) {
	content, err := os.ReadFile(filepath.Join(path, endpointsFileName))
	if err == nil {
		err = json.Unmarshal(content, &endpoints)
	}
	return endpoints, err
}

// ReadMembership returns how to reach the coordinators of the cluster that runs in the data directory at path.
func ReadMembership(path string) (config.Membership, error) {
	endpoints, err := readEndpoints(path)
	if err != nil {
		return config.Membership{}, fmt.Errorf("%s is not the data directory of a sync command: %w", path, err)
	}
	// Until a copy has run, it has the addresses and the secret of the original, which a command must not change.
	if isOtherDirectory(path, endpoints.Directory) {
		return config.Membership{}, fmt.Errorf("%s is a copy of %s, and no sync command has run in it", path, endpoints.Directory)
	}
	return config.Membership{CoordinatorAddresses: endpoints.Coordinators, SecretFile: filepath.Join(path, secretFileName)}, nil
}

// isOtherDirectory reports whether both paths exist, and name different directories.
func isOtherDirectory(path, otherPath string) bool {
	info, err := os.Stat(path)
	otherInfo, otherError := os.Stat(otherPath)
	return errors.Join(err, otherError) == nil && !os.SameFile(info, otherInfo)
}

// RunsStore reports whether the cluster in the data directory at path has a store process with the given name.
func RunsStore(path, name string) bool {
	endpoints, _ := readEndpoints(path)
	_, isStore := parseProcessName(RoleStore, name)
	return isStore && endpoints.Admin[name] != ""
}
