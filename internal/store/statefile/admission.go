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
	"syscall"

	"ledgersync/internal/storage/vfs"
)

const admissionFileName = "admission"

// AdmissionFile persists that a leader of the configured cluster has admitted a directory. All
// other files move with the directory and agree with each other on any node. A copy outside the directory
// overrides the file of an earlier node with the same configuration. It is not safe for concurrent use.
type AdmissionFile struct {
	fileSystem       vfs.FS
	path             string
	absolutePath     string
	clusterKey       []byte
	coordinatorHosts []string
	content          []byte
	externalCopies   []*externalCopy
}

// externalCopy is a copy of the admission file that does not move with the directory.
type externalCopy struct {
	fileSystem vfs.FS
	path       string
	content    []byte
	isRequired bool // if false, its directory may be read-only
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
	f.absolutePath, _ = filepath.Abs(f.path)        // It fails only if the path cannot be opened.
	f.content, _ = vfs.ReadFile(fileSystem, f.path) // An unreadable file admits nothing.
	parent, name := filepath.Split(filepath.Dir(f.absolutePath))
	f.readExternalCopy(fileSystem, filepath.Join(parent, "."+name+"."+admissionFileName), false)
	return f
}

// AddCopyDirectory keeps a copy in copyDirectory of fileSystem too, which several stores may share. It modifies nothing.
func (f *AdmissionFile) AddCopyDirectory(fileSystem vfs.FS, copyDirectory string) {
	pathHash := sha256.Sum256([]byte(f.absolutePath))
	f.readExternalCopy(fileSystem, filepath.Join(copyDirectory, fmt.Sprintf("%x.%s", pathHash[:8], admissionFileName)), true)
}

func (f *AdmissionFile) readExternalCopy(fileSystem vfs.FS, path string, isRequired bool) {
	content, _ := vfs.ReadFile(fileSystem, path) // An unreadable copy overrides nothing.
	f.externalCopies = append(f.externalCopies, &externalCopy{fileSystem: fileSystem, path: path, content: content, isRequired: isRequired})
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
	return f.hasContentOf(nodeID) && !slices.ContainsFunc(f.externalCopies, func(external *externalCopy) bool { return f.isOverridden(external, nodeID) })
}

func (f *AdmissionFile) hasContentOf(nodeID string) bool {
	return bytes.Equal(f.content, f.computeContent(nodeID))
}

func (f *AdmissionFile) isOverridden(external *externalCopy, nodeID string) bool {
	latestID, _, _ := strings.Cut(string(external.content), " ")
	return latestID != nodeID && bytes.Equal(external.content, f.computeContent(latestID))
}

// RecordAdmission durably makes IsAdmitted true for nodeID.
func (f *AdmissionFile) RecordAdmission(nodeID string) error {
	var err error
	for _, external := range f.externalCopies {
		err = errors.Join(err, f.writeExternalCopy(external, nodeID))
	}
	return errors.Join(err, f.writeContent(nodeID))
}

// writeExternalCopy ignores a failed write, unless the copy is required or is that of another node.
func (f *AdmissionFile) writeExternalCopy(external *externalCopy, nodeID string) error {
	content := f.computeContent(nodeID)
	if bytes.Equal(external.content, content) {
		return nil
	}
	if external.isRequired {
		_ = external.fileSystem.MkdirAll(filepath.Dir(external.path)) // After a failure, the write fails too.
	}
	err := vfs.WriteFile(external.fileSystem, external.path, content)
	if errors.Is(err, vfs.ErrBlocked) && external.isRequired {
		err = errors.New(err.Error()) // Callers take ErrBlocked for a blocked data disk, which is reported otherwise.
	} else if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		if _, readErr := vfs.ReadFile(external.fileSystem, external.path); errors.Is(readErr, fs.ErrNotExist) {
			external.content = nil // The operator has deleted it.
		}
	}
	switch {
	case err == nil:
		external.content = content
	case f.isOverridden(external, nodeID):
		return fmt.Errorf("delete %s, or each start of the store needs a leader: %w", external.path, err)
	case external.isRequired:
		return fmt.Errorf("record the admission in %s: %w", external.path, err)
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
