package statefile

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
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

func TestDirectoryOfAnEarlierNodeAtTheSamePathIsNotAdmitted(t *testing.T) {
	fileSystem := memfs.New()
	openFile := func() *AdmissionFile { return OpenAdmissionFile(fileSystem, "/a", nil, nil) }
	requireNoError(t, errors.Join(fileSystem.MkdirAll("/a"), openFile().RecordAdmission("earlier")))
	earlier := openFile()
	requireNoError(t, errors.Join(openFile().RecordAdmission("later"), vfs.WriteFile(fileSystem, earlier.path, earlier.content)))
	if openFile().IsAdmitted("earlier") {
		t.Fatal("the restored directory is admitted without a leader")
	}
	if requireNoError(t, openFile().RecordAdmission("earlier")); !openFile().IsAdmitted("earlier") {
		t.Fatal("the restored directory is not admitted after RecordAdmission")
	}
}

func TestAdmissionNeedsNoWritableParentDirectory(t *testing.T) {
	fileSystem := memfs.New()
	requireNoError(t, fileSystem.MkdirAll("/a"))
	fileSystem.SetFault(func(_, path string) error {
		if !strings.HasPrefix(path, "/a") {
			return fs.ErrPermission
		}
		return nil
	})
	requireNoError(t, OpenAdmissionFile(fileSystem, "/a", nil, nil).RecordAdmission("node"))
	if !OpenAdmissionFile(fileSystem, "/a", nil, nil).IsAdmitted("node") {
		t.Fatal("the directory is not admitted")
	}
}

func TestCopyDirectoryOverridesAnEarlierNodeUnderAReadOnlyParent(t *testing.T) {
	fileSystem, readOnlyPrefixes := memfs.New(), []string{"/x/.a", "/y/.a"}
	requireNoError(t, errors.Join(fileSystem.MkdirAll("/x/a"), fileSystem.MkdirAll("/y/a"), fileSystem.MkdirAll("/copies")))
	fileSystem.SetFault(func(_, path string) error {
		if slices.ContainsFunc(readOnlyPrefixes, func(prefix string) bool { return strings.HasPrefix(path, prefix) }) {
			return fs.ErrPermission
		}
		return nil
	})
	openFile := func(directory string) *AdmissionFile {
		file := OpenAdmissionFile(fileSystem, directory, nil, nil)
		file.AddCopyDirectory(fileSystem, "/copies")
		return file
	}
	requireNoError(t, OpenAdmissionFile(fileSystem, "/x/a", nil, nil).RecordAdmission("earlier"))
	earlier := openFile("/x/a")
	if !earlier.IsAdmitted("earlier") {
		t.Fatal("an empty copy directory revokes the admission")
	}
	requireNoError(t, errors.Join(openFile("/x/a").RecordAdmission("later"), openFile("/y/a").RecordAdmission("other")))
	if requireNoError(t, vfs.WriteFile(fileSystem, earlier.path, earlier.content)); openFile("/x/a").IsAdmitted("earlier") {
		t.Fatal("the restored directory is admitted without a leader")
	}
	readOnlyPrefixes = append(readOnlyPrefixes, "/copies")
	if err := openFile("/y/a").RecordAdmission("later"); !errors.Is(err, fs.ErrPermission) {
		t.Fatalf("RecordAdmission with a read-only copy directory: expected %v, actual %v", fs.ErrPermission, err)
	}
}

func TestDeletedCopyOfAnEarlierNodeIsNoLongerReported(t *testing.T) {
	fileSystem := memfs.New()
	requireNoError(t, fileSystem.MkdirAll("/x/a"))
	requireNoError(t, OpenAdmissionFile(fileSystem, "/x/a", nil, nil).RecordAdmission("earlier"))
	fileSystem.SetFault(func(_, path string) error {
		if path == "/x/.a.admission"+vfs.TemporarySuffix {
			return fs.ErrPermission
		}
		return nil
	})
	file := OpenAdmissionFile(fileSystem, "/x/a", nil, nil)
	if err := file.RecordAdmission("later"); !errors.Is(err, fs.ErrPermission) {
		t.Fatalf("RecordAdmission beside the earlier copy: expected %v, actual %v", fs.ErrPermission, err)
	}
	requireNoError(t, fileSystem.Remove("/x/.a.admission"))
	if requireNoError(t, file.RecordAdmission("later")); !file.IsAdmitted("later") {
		t.Fatal("IsAdmitted after the deletion of the copy: expected true, actual false")
	}
}
