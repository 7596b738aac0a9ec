package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"

	"ledgersync/internal/command/config"
	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// Entries of a data directory, beside the directory of each process.
const (
	layoutFileName        = "layout.json"
	endpointsFileName     = "endpoints.json"
	trustedHashesFileName = "coordinator-anchors.json" // overwritten by each run, so not a name that a user would choose
	LogDirectoryName      = "logs"
	BucketDirectoryName   = "buckets"
)

// Layout is what a data directory records of the cluster that last ran in it.
type Layout struct {
	FormatVersion int `json:"format_version"`
	Stores        int `json:"stores"`
	Replicas      int `json:"replicas"`
	// StoreIndexes is empty if they are 0 to Stores-1.
	StoreIndexes []int `json:"store_indexes,omitempty"`
	// PeerPorts has the etcd port of each coordinator. The catalog must re-form when one changes.
	PeerPorts []uint16 `json:"peer_ports"`
}

// Directory is the locked data directory of a local cluster.
type Directory struct {
	Path   string // absolute
	Layout Layout // zero in a new directory

	lock      io.Closer
	isCreated bool // by OpenDirectory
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

// ListStoreDirectories returns the directories of the stores that have run here.
func (d *Directory) ListStoreDirectories() []string {
	var paths []string
	for _, index := range listStoreIndexes(d.Layout.StoreIndexes, max(d.Layout.Stores, 1)) {
		paths = append(paths, d.getPath(getProcessName(RoleStore, index)))
	}
	return paths
}

func (d *Directory) getPath(name string) string { return filepath.Join(d.Path, name) }

func (d *Directory) readLayout() error {
	content, err := os.ReadFile(d.getPath(layoutFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, &d.Layout); err != nil {
		return fmt.Errorf("parse %s: %w", layoutFileName, err)
	}
	if d.Layout.FormatVersion < 1 || d.Layout.FormatVersion > protocol.FormatVersion {
		return fmt.Errorf("format version is %d, but this binary reads versions 1 to %d", d.Layout.FormatVersion, protocol.FormatVersion)
	}
	return nil
}

// prepare writes the files that the children read, and returns the listen address of each coordinator's etcd peer port.
func (d *Directory) prepare(spec *Spec, ports *portReservations) ([]string, error) {
	if err := os.MkdirAll(d.GetLogDirectory(), 0o755); err != nil {
		return nil, err
	}
	if err := transport.CreateSecretFile(d.getPath(config.SecretFileName)); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	// The copy serves restarted coordinators if the original was a pipe or has
	// changed. Each run rewrites it, so it need not be durable.
	var anchors bytes.Buffer
	if err := archive.WriteTrustedHashes(&anchors, spec.Anchors); err != nil {
		return nil, err
	}
	if err := os.WriteFile(d.getPath(trustedHashesFileName), anchors.Bytes(), 0o644); err != nil {
		return nil, err
	}

	layout := Layout{FormatVersion: protocol.FormatVersion, Stores: spec.Node.Stores, StoreIndexes: spec.storeIndexes, Replicas: spec.Node.Replicas, PeerPorts: make([]uint16, spec.Coordinators)}
	copy(layout.PeerPorts, d.Layout.PeerPorts)
	addresses := make([]string, spec.Coordinators)
	for index, port := range layout.PeerPorts {
		address, err := ports.reserve(port)
		if err != nil {
			address, err = ports.reserve(0)
		}
		if err != nil {
			return nil, err
		}
		layout.PeerPorts[index], addresses[index] = address.Port(), address.String()
	}
	if reflect.DeepEqual(layout, d.Layout) {
		return addresses, nil
	}
	d.Layout = layout
	content, err := json.Marshal(layout)
	if err != nil {
		return nil, err
	}
	return addresses, vfs.WriteFile(vfs.OS{}, d.getPath(layoutFileName), append(content, '\n'))
}

// Endpoints lists the addresses of the cluster that last ran in a data directory.
type Endpoints struct {
	Coordinators []string          `json:"coordinators"`
	Admin        map[string]string `json:"admin"` // by process name
}

func (d *Directory) writeEndpoints(processes []*Process, coordinators []string) error {
	endpoints := Endpoints{Coordinators: coordinators, Admin: map[string]string{}}
	for _, process := range processes {
		endpoints.Admin[process.Name] = process.AdminAddress
	}
	content, err := jsonreply.MarshalIndented(endpoints)
	if err != nil {
		return err
	}
	return os.WriteFile(d.getPath(endpointsFileName), append(content, '\n'), 0o644)
}

// ReadMembership returns how to reach the coordinators of the cluster that runs in the data directory at path.
func ReadMembership(path string) (config.Membership, error) {
	content, err := os.ReadFile(filepath.Join(path, endpointsFileName))
	var endpoints Endpoints
	if err == nil {
		err = json.Unmarshal(content, &endpoints)
	}
	if err != nil {
		return config.Membership{}, fmt.Errorf("%s is not the data directory of a sync command: %w", path, err)
	}
	return config.Membership{CoordinatorAddresses: endpoints.Coordinators, SecretFile: filepath.Join(path, config.SecretFileName)}, nil
}
