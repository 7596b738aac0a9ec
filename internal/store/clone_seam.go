package store

import (
	"io"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/store/segmentstore"
)

// objectSeam stands in for the bucket objects of format 2.
type objectSeam struct{ *segmentstore.Store }

func (objectSeam) HoldsObject(clonesource.ObjectID) bool { return false }

func (objectSeam) GetObjectOffset(clonesource.ObjectID, int64) int64 { return 0 }

func (objectSeam) PutObject(clonesource.ObjectID, int64, int64, io.Reader) error {
	return segmentstore.ErrNotHeld
}

func (objectSeam) WriteObject(clonesource.ObjectID, int64, io.Writer, func(int64)) error {
	return segmentstore.ErrNotHeld
}
