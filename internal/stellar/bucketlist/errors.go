package bucketlist

import (
	"errors"
	"fmt"
	"runtime/debug"
)

// ErrDamaged is the cause of a DiskError for a file whose content changed.
var ErrDamaged = errors.New("bucket file is damaged")

// DiskError reports a fault of the local disk, as opposed to a mirror or replay.
// Nothing is lost: a list that is restored again fetches what was discarded.
type DiskError struct {
	Path string
	Err  error
}

func (e *DiskError) Error() string { return fmt.Sprintf("local disk: %s: %v", e.Path, e.Err) }

func (e *DiskError) Unwrap() error { return e.Err }

func newDiskError(path string, cause error) *DiskError {
	return &DiskError{Path: path, Err: cause}
}

// recoverFault is deferred, with the result of debug.SetPanicOnFault(true), by
// functions that read mapped files. An unreadable page causes a memory fault and
// a damaged record a panic; both become an error if verify confirms the damage.
func recoverFault(previousSetting bool, err *error, verify func() error) {
	debug.SetPanicOnFault(previousSetting)
	cause := recover()
	if cause == nil {
		return
	}
	if *err = verify(); *err != nil {
		return
	}
	if _, isMemoryFault := cause.(interface{ Addr() uintptr }); !isMemoryFault {
		panic(cause)
	}
	*err = &DiskError{Path: "mapped bucket file", Err: fmt.Errorf("read failed: %v", cause)}
}

// ignoreFault is recoverFault for a read whose result is only a hint.
func ignoreFault(previousSetting bool) {
	debug.SetPanicOnFault(previousSetting)
	_ = recover()
}

func verifyBuckets(buckets []*bucket) error {
	var failures []error
	for _, current := range buckets {
		if current != nil && current.file != nil {
			failures = append(failures, current.file.verify())
		}
	}
	return errors.Join(failures...)
}
