package clonesource

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// segmentError is the failure to read the segment file of a backup with the given key.
type segmentError struct {
	key string
	err error
}

func (e *segmentError) Error() string { return e.key + ": " + e.err.Error() }
func (e *segmentError) Unwrap() error { return e.err }

// NameSegment returns err, the result of a read of ledger from files. If that has failed in a segment of a backup, it adds the key.
func NameSegment(files Files, ledger chain.Sequence, err error) error {
	backup, isBackup := files.(*Backup)
	if err == nil || !isBackup {
		return err
	}
	manifest := backup.manifest.Load()
	if manifest == nil || ledger > manifest.End.Ledger {
		return err
	}
	return &segmentError{GetSegmentKey(manifest.findSegment(ledger)), err}
}

// ClassifyAnswer returns the kind of answer that err, an error of a source, is.
func ClassifyAnswer(err error) protocol.AnswerKind {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return protocol.AnswerMissing
	case errors.Is(err, ErrWrongData):
		return protocol.AnswerInvalid
	}
	return protocol.AnswerTransient
}

// AddAnswer adds to failure that the source with the given name has failed with err. A backup keeps its ledgers in segments, so the
// absence of an archive file says nothing beside a bad segment. That segment becomes the failed file unless another source was asked.
func AddAnswer(failure *protocol.FileFailure, name string, err error) {
	answer := protocol.MirrorAnswer{URL: name, Kind: ClassifyAnswer(err), Reason: fmt.Sprintf("%.300s", err)}
	failure.Answers = slices.Clone(failure.Answers)
	if cause, isSegment := errors.AsType[*segmentError](err); isSegment && answer.Kind != protocol.AnswerTransient {
		failure.Answers = slices.DeleteFunc(failure.Answers, func(other protocol.MirrorAnswer) bool {
			return other.URL == name && other.Kind == protocol.AnswerMissing
		})
		if len(failure.Answers) == 0 {
			failure.Path = cause.key
		}
	}
	failure.Answers = append(failure.Answers, answer)
}
