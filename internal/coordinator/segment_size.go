package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// A clone inherits its segment size, so the configuration lacks it. The leader of a new node then assumes a size,
// and neither saves nor distributes its identity until a store has confirmed that size, or no store has one.

// segmentSizeError ends a leadership that has assumed another segment size than a store has.
type segmentSizeError struct{ stored chain.SegmentSize }

func (e *segmentSizeError) Error() string {
	return fmt.Sprintf("the stores or backups have segments of %d ledgers, which the next leadership adopts", e.stored)
}

func (e *segmentSizeError) Unwrap() error { return errRestart }

// assumeSegmentSize gives identity a segment size, and reports whether it lacked one.
func (s *server) assumeSegmentSize(identity *protocol.Identity) bool {
	isAssumed := identity.SegmentSize == 0
	identity.SegmentSize = cmp.Or(identity.SegmentSize, s.restart.storedSegmentSize, s.options.SourceSegmentSize, chain.DefaultSegmentSize)
	return isAssumed
}

// confirmSegmentSize compares an assumed size with that of a store's identity.
func (h *hub) confirmSegmentSize(stored chain.SegmentSize) error {
	if h.isSegmentSizeAssumed && stored != h.identity.SegmentSize {
		err := &segmentSizeError{stored}
		h.end(err)
		return err
	}
	h.acceptSegmentSize()
	return nil
}

// acceptSegmentSize ends the assumption, unless the leadership has ended: steps and sessions can still run after a segmentSizeError.
func (h *hub) acceptSegmentSize() {
	if h.isSegmentSizeAssumed && h.ctx.Err() == nil {
		h.isSegmentSizeAssumed = false
	}
}

// backupSizeSearch is the wait of a new node for the segment size of its backups.
type backupSizeSearch struct {
	result chan chain.SegmentSize
	// startTime is zero until the search starts.
	startTime time.Time

	mutex sync.Mutex
	// answers has the latest failure of each source.
	answers   []protocol.MirrorAnswer
	hasFailed bool
}

// getFailure returns why no source has stated its size. It has a block once every answer is definite, or after transientTimeout.
func (s *backupSizeSearch) getFailure(transientTimeout time.Duration) identityFailure {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.answers) == 0 || !s.hasFailed && time.Since(s.startTime) < reportableWait {
		return identityFailure{}
	}
	file := protocol.FileFailure{Path: clonesource.ManifestKey, Answers: slices.Clone(s.answers)}
	failure := identityFailure{
		err: fmt.Errorf("the segment size is not known: %w", &mirror.NoGoodCopyError{Failure: file}), party: protocol.PartyMirror, since: s.startTime,
	}
	if !file.HasAnswer(protocol.AnswerTransient) || time.Since(s.startTime) >= transientTimeout {
		failure.setRootFileBlock(file.Path, file.Answers)
	}
	return failure
}

// addSource returns the index of a new answer for the source with url.
func (s *backupSizeSearch) addSource(url string) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.answers = append(s.answers, protocol.MirrorAnswer{URL: url, Kind: protocol.AnswerTransient, Reason: "no reply"})
	return len(s.answers) - 1
}

// recordFailure makes err the answer at index.
func (s *backupSizeSearch) recordFailure(index int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.answers[index].Kind, s.answers[index].Reason, s.hasFailed = classifyManifestError(err), err.Error(), true
}

func classifyManifestError(err error) protocol.AnswerKind {
	switch {
	case errors.Is(err, clonesource.ErrWrongData):
		return protocol.AnswerInvalid
	case errors.Is(err, fs.ErrNotExist):
		return protocol.AnswerMissing
	}
	return protocol.AnswerTransient
}

// updateSegmentSize ends the assumption once no store has a size. A node that restores without a mirror also waits
// for that of a clone source, since it can clone no segments of another size, nor replay a backup's without meta.
func (l *leader) updateSegmentSize(now time.Time) {
	if !l.isSegmentSizeAssumed {
		return
	}
	isSizeGiven := cmp.Or(l.restart.storedSegmentSize, l.options.SourceSegmentSize) != 0
	if isSizeGiven || !isRestoreWithoutMirror(l.nodeSettings.Mirrors) || len(l.options.CloneSources) == 0 {
		l.acceptSegmentSize()
		return
	}
	search := &l.backupSizeSearch
	if search.result == nil {
		search.result, search.startTime = make(chan chain.SegmentSize, 1), now
		l.background.Go(func() {
			if size := search.fetchSegmentSize(l.ctx, l.options.CloneSources); l.ctx.Err() == nil {
				search.result <- size
				l.wakeStep.Notify()
			}
		})
	}
	select {
	case size := <-search.result:
		_ = l.confirmSegmentSize(cmp.Or(size, l.identity.SegmentSize)) // A mismatch has ended the leadership.
	default:
	}
}

// isRestoreWithoutMirror reports whether every one of mirrors is a clone source, and one is a backup.
func isRestoreWithoutMirror(mirrors []protocol.MirrorConfig) bool {
	others := slices.DeleteFunc(slices.Clone(mirrors), func(config protocol.MirrorConfig) bool {
		return config.IsCloneSource && clonesource.IsNodeURL(config.URL)
	})
	return len(others) > 0 && clonesource.AreAllBackups(others)
}

// fetchSegmentSize returns the segment size of the first of urls that gives a manifest, or 0 once ctx has ended. A damaged manifest may be repaired.
func (s *backupSizeSearch) fetchSegmentSize(ctx context.Context, urls []string) chain.SegmentSize {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sizes := make([]chain.SegmentSize, len(urls))
	var group sync.WaitGroup
	for index, url := range urls {
		source, err := clonesource.Open(url)
		if err != nil { // The clone monitor reports an invalid URL.
			continue
		}
		answerIndex := s.addSource(source.String())
		group.Go(func() {
			for failureCount := 1; ; failureCount++ {
				manifest, err := source.GetManifest(ctx)
				if err == nil {
					sizes[index] = manifest.Identity.SegmentSize
					cancel()
				}
				if ctx.Err() != nil {
					return
				}
				s.recordFailure(answerIndex, err)
				if failureCount == 1 {
					slog.Warn("waiting for the segment size of a clone source", "source", source.String(), "error", err)
				}
				wait.Sleep(ctx, wait.ComputeBackoff(tickInterval, time.Second, failureCount))
			}
		})
	}
	group.Wait()
	return cmp.Or(sizes...)
}
