package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"ledgersync/internal/nodestate"
	"ledgersync/internal/storage/vfs"
)

// Layout is what a data directory records of the cluster that last ran in it.
type Layout struct {
	FormatVersion int `json:"format_version"`
	// NodeID is empty in the layout of an earlier release.
	NodeID       string `json:"node_id"`
	Coordinators int    `json:"coordinators"`
	Stores       int    `json:"stores"`
	Replicas     int    `json:"replicas"`
	// StoreIndexes selects the names of the stores. It is empty if they are 0 to Stores-1.
	StoreIndexes []int `json:"store_indexes,omitempty"`
	// Checksum is the CRC-32C of the JSON form of the other fields. Earlier releases wrote none.
	Checksum string `json:"checksum,omitempty"`
}

func (l Layout) computeChecksum() string {
	l.Checksum = ""
	content, _ := json.Marshal(l) // Every field is encodable.
	return fmt.Sprintf("%08x", crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)))
}

// readLayout sets d.Layout. If the file is absent or damaged, it takes the counts from the directories of the processes.
func (d *Directory) readLayout() error {
	entries, err := os.ReadDir(d.Path)
	if err != nil {
		return err
	}
	d.entries = entries
	content, err := os.ReadFile(d.getPath(layoutFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	isPresent := err == nil
	var layout Layout
	err = json.Unmarshal(content, &layout)
	isEarlier := layout.Checksum == "" && layout.NodeID == "" && layout.FormatVersion < nodestate.MinFormatVersion
	switch {
	case layout.FormatVersion > nodestate.FormatVersion && !layout.hasDamagedVersion():
		return fmt.Errorf("format version is %d, but this binary reads versions 1 to %d", layout.FormatVersion, nodestate.FormatVersion)
	case err == nil && (isEarlier || layout.Checksum == layout.computeChecksum()):
		d.Layout = layout
	default:
		if isPresent {
			slog.Warn("the layout file is damaged; it is restored from the directories of the processes", "path", d.getPath(layoutFileName))
		}
		d.Layout.StoreIndexes = d.listIndexes(RoleStore)
		d.Layout.Stores = len(d.Layout.StoreIndexes)
	}
	if d.Layout.Coordinators == 0 && len(d.listIndexes(RoleCoordinator)) > 1 {
		d.Layout.Coordinators = maxCoordinators
	}
	return nil
}

// hasDamagedVersion reports whether l is intact apart from its version.
func (l Layout) hasDamagedVersion() bool {
	for l.FormatVersion = nodestate.MinFormatVersion; l.FormatVersion <= nodestate.FormatVersion; l.FormatVersion++ {
		if l.Checksum == l.computeChecksum() {
			return true
		}
	}
	return false
}

// writeLayout durably replaces the layout file, unless it has that content.
func (d *Directory) writeLayout(layout Layout) error {
	layout.FormatVersion = nodestate.FormatVersion
	layout.Checksum = layout.computeChecksum()
	if reflect.DeepEqual(layout, d.Layout) {
		return nil
	}
	content, err := json.Marshal(layout)
	if err != nil {
		return err
	}
	d.Layout = layout
	return vfs.WriteFile(vfs.OS{}, d.getPath(layoutFileName), append(content, '\n'))
}

// listIndexes returns, in ascending order, the index of each process of role that has a directory.
func (d *Directory) listIndexes(role string) (indexes []int) {
	for _, entry := range d.entries {
		if index, isProcess := parseProcessName(role, entry.Name()); isProcess {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return indexes
}

func getProcessName(role string, index int) string { return role + "-" + strconv.Itoa(index) }

// parseProcessName is the inverse of getProcessName.
func parseProcessName(role, name string) (index int, isProcess bool) {
	index, err := strconv.Atoi(strings.TrimPrefix(name, role+"-"))
	return index, err == nil && index >= 0 && name == getProcessName(role, index)
}
