package statefile

import (
	"errors"
	"testing"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
)

func TestAdmissionIsBoundToThePathAndTheCoordinators(t *testing.T) {
	for name, test := range map[string]struct {
		admittingAddress, address, directory string
		expected                             bool
	}{
		"unchanged":           {"host:1", "host:1", "/a/", true},
		"other loopback port": {"127.0.0.1:1", "127.0.0.1:2", "/a", true},
		"other port":          {"host:1", "host:2", "/a", false},
		"other path":          {"127.0.0.1:1", "127.0.0.1:1", "/b", false},
	} {
		fileSystem := memfs.New()
		original := OpenAdmissionFile(fileSystem, "/a", nil, []string{test.admittingAddress})
		requireNoError(t, errors.Join(fileSystem.MkdirAll("/a"), fileSystem.MkdirAll("/b"), original.RecordAdmission("node")))
		requireNoError(t, vfs.WriteFile(fileSystem, "/b/"+admissionFileName, original.content))
		if actual := OpenAdmissionFile(fileSystem, test.directory, nil, []string{test.address}).IsAdmitted("node"); actual != test.expected {
			t.Errorf("%s: IsAdmitted: expected %t, actual %t", name, test.expected, actual)
		}
	}
}
