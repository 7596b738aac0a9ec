package discovery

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

// silenceDelay is how long the sources may be silent before that is a failure.
const silenceDelay = 6 * protocol.HeartbeatInterval

// backupSizeSearch is the wait of a new node for the segment size of its backups.
type backupSizeSearch struct {
	// startTime is zero until the search starts.
	startTime time.Time

	mutex sync.Mutex
	// answers has the latest failure of each source.
	answers   []protocol.MirrorAnswer
	hasFailed bool
	// size is 0 until a source has stated it.
	size chain.SegmentSize
}

// getFailure returns why no source has stated its size. It has a block once every answer is definite, or after transientTimeout.
func (s *backupSizeSearch) getFailure(transientTimeout time.Duration) Failure {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.answers) == 0 || !s.hasFailed && time.Since(s.startTime) < silenceDelay {
		return Failure{}
	}
	file := protocol.FileFailure{Path: clonesource.ManifestKey, Answers: slices.Clone(s.answers)}
	failure := Failure{
		Err:   fmt.Errorf("the segment size is not known: %w", &mirror.NoGoodCopyError{Failure: file}),
		Party: protocol.PartyMirror, Since: s.startTime,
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

// findSegmentSize returns 0 while a node that restores without a mirror waits for the size of a clone
// source, since it can clone no segments of another size, nor replay a backup's without meta.
func (s *Search) findSegmentSize(mirrors []protocol.MirrorConfig) chain.SegmentSize {
	if s.options.SegmentSize != 0 {
		return s.options.SegmentSize
	}
	search := &s.sizeSearch
	search.mutex.Lock()
	defer search.mutex.Unlock()
	if search.size != 0 || len(s.options.CloneSources) == 0 || !isRestoreWithoutMirror(mirrors) {
		return cmp.Or(search.size, chain.DefaultSegmentSize)
	}
	if search.startTime.IsZero() {
		search.startTime = time.Now()
		s.background.Go(s.runSizeSearch)
	}
	return 0
}

func (s *Search) runSizeSearch() {
	size := s.sizeSearch.fetchSegmentSize(s.ctx, s.options.CloneSources)
	if s.ctx.Err() != nil {
		return
	}
	s.sizeSearch.mutex.Lock()
	defer s.sizeSearch.mutex.Unlock()
	s.sizeSearch.size = cmp.Or(size, chain.DefaultSegmentSize) // Every URL may be invalid.
	s.options.Changed.Notify()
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
			hasWarned := false
			wait.Retry(ctx, wait.Exponential(minRetryDelay, silenceDelay), func() bool {
				manifest, err := source.GetManifest(ctx)
				if err == nil {
					sizes[index] = manifest.Identity.SegmentSize
					cancel()
				}
				if ctx.Err() != nil {
					return true
				}
				s.recordFailure(answerIndex, err)
				if !hasWarned {
					hasWarned = true
					slog.Warn("waiting for the segment size of a clone source", "source", source.String(), "error", err)
				}
				return false
			})
		})
	}
	group.Wait()
	return cmp.Or(sizes...)
}
