package statefile

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"ledgersync/internal/storage/vfs"
)

const admissionFileName = "admission"

// AdmissionFile persists that a leader of the configured cluster has admitted a directory. All
// other files move with the directory and agree with each other on any node. A copy beside the directory, if that
// can be written, overrides the file of an earlier node with the same configuration. It is not safe for concurrent use.
type AdmissionFile struct {
	fileSystem               vfs.FS
	path                     string
	absolutePath             string
	clusterKey               []byte
	coordinatorHosts         []string
	content, externalContent []byte
}

// OpenAdmissionFile reads the file of directory. clusterKey derives from the cluster secret. It modifies nothing.
func OpenAdmissionFile(fileSystem vfs.FS, directory string, clusterKey []byte, coordinatorAddresses []string) *AdmissionFile {
	var hosts []string
	for _, address := range coordinatorAddresses {
		if host, _, _ := net.SplitHostPort(address); net.ParseIP(host).IsLoopback() {
			address = host // A local cluster has other ports in each run. Its path distinguishes it.
		}
		hosts = append(hosts, address)
	}
	slices.Sort(hosts)
	f := &AdmissionFile{fileSystem: fileSystem, path: filepath.Join(directory, admissionFileName), clusterKey: clusterKey, coordinatorHosts: slices.Compact(hosts)}
	f.absolutePath, _ = filepath.Abs(f.path)                             // It fails only if the path cannot be opened.
	f.content, _ = vfs.ReadFile(fileSystem, f.path)                      // An unreadable file admits nothing.
	f.externalContent, _ = vfs.ReadFile(fileSystem, f.getExternalPath()) // An unreadable copy overrides nothing.
	return f
}

func (f *AdmissionFile) getExternalPath() string {
	parent, name := filepath.Split(filepath.Dir(f.absolutePath))
	return filepath.Join(parent, "."+name+"."+admissionFileName)
}

func (f *AdmissionFile) computeContent(nodeID string) []byte {
	code := hmac.New(sha256.New, f.clusterKey)
	_, _ = fmt.Fprintf(code, "%q %q %q", nodeID, f.coordinatorHosts, f.absolutePath) // never fails
	return fmt.Appendf(nil, "%s %x\n", nodeID, code.Sum(nil))
}

// GetNodeID returns the node to which the cluster has admitted the directory, or "".
func (f *AdmissionFile) GetNodeID() string {
	if nodeID, _, _ := strings.Cut(string(f.content), " "); f.IsAdmitted(nodeID) {
		return nodeID
	}
	return ""
}

// IsAdmitted reports whether the cluster has admitted the directory to the node nodeID, and none at its path to another node since.
func (f *AdmissionFile) IsAdmitted(nodeID string) bool {
	return f.hasContentOf(nodeID) && !f.isOverridden(nodeID)
}

func (f *AdmissionFile) hasContentOf(nodeID string) bool {
	return bytes.Equal(f.content, f.computeContent(nodeID))
}

func (f *AdmissionFile) isOverridden(nodeID string) bool {
	latestID, _, _ := strings.Cut(string(f.externalContent), " ")
	return latestID != nodeID && bytes.Equal(f.externalContent, f.computeContent(latestID))
}

// RecordAdmission durably makes IsAdmitted true for nodeID.
func (f *AdmissionFile) RecordAdmission(nodeID string) error {
	return errors.Join(f.writeExternalCopy(nodeID), f.writeContent(nodeID))
}

// writeExternalCopy ignores an unwritable parent directory, unless that keeps the copy of another node.
func (f *AdmissionFile) writeExternalCopy(nodeID string) error {
	content := f.computeContent(nodeID)
	if bytes.Equal(f.externalContent, content) {
		return nil
	}
	if err := vfs.WriteFile(f.fileSystem, f.getExternalPath(), content); err == nil {
		f.externalContent = content
	} else if f.isOverridden(nodeID) {
		return fmt.Errorf("delete %s, or each start of the store needs a leader: %w", f.getExternalPath(), err)
	}
	return nil
}

func (f *AdmissionFile) writeContent(nodeID string) error {
	if f.hasContentOf(nodeID) {
		return nil
	}
	if err := vfs.WriteFile(f.fileSystem, f.path, f.computeContent(nodeID)); err != nil {
		return fmt.Errorf("record the admission of the directory: %w", err)
	}
	f.content = f.computeContent(nodeID)
	return nil
}

// RevokeAdmission durably makes IsAdmitted false for nodeID. It keeps the admission of another cluster.
func (f *AdmissionFile) RevokeAdmission(nodeID string) error {
	if !f.hasContentOf(nodeID) {
		return nil
	}
	if err := f.fileSystem.Remove(f.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("revoke the admission of the directory: %w", err)
	}
	f.content = nil
	return f.fileSystem.SyncDirectory(filepath.Dir(f.path))
}
