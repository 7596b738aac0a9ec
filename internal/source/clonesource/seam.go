package clonesource

import (
	"errors"
	"io"

	"ledgersync/internal/stellar/chain"
)

// This file stands in for the parts of format 2 that package segment lacks so far.

var errNoObjects = errors.New("this format has no bucket objects")

// ObjectID names a bucket object.
type ObjectID struct{ Checkpoint chain.Sequence }

func (ObjectID) String() string { return "" }

// ParseObjectID always fails.
func ParseObjectID(string) (ObjectID, error) { return ObjectID{}, errNoObjects }

// CheckObject always fails.
func CheckObject(ObjectID, io.Reader) error { return errNoObjects }

// ListObjects returns none.
func (s *Segment) ListObjects() ([]ObjectID, error) { return nil, nil }

// CopyWithProvenance copies the file, which has no provenance.
func (s *Segment) CopyWithProvenance(output io.Writer, _ []chain.Provenance) error {
	_, err := io.Copy(output, io.NewSectionReader(s.File, 0, s.File.Size()))
	return err
}
