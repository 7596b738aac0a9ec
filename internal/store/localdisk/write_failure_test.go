package localdisk

import (
	"os"
	"syscall"
	"testing"

	"ledgersync/internal/storage/vfs"
)

func TestFailedRenamesOfSegmentsHaveOneMessage(t *testing.T) {
	const directory = "/store/segments"
	d := New(Options{ReportFailure: func(error) {}})
	expected := "write segment: rename " + directory + ": " + syscall.EIO.Error()
	for _, name := range []string{"1", "2"} {
		path := directory + "/" + name
		d.recordWriteFailure(&os.LinkError{Op: "rename", Old: path + vfs.TemporarySuffix, New: path, Err: syscall.EIO})
		if actual := (*d.writeFailure.Load()).Error(); actual != expected {
			t.Errorf("expected %q, actual %q", expected, actual)
		}
	}
}
