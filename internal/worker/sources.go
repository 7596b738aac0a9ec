package worker

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

const (
	// A source that has failed is asked again, with a backoff up to maxSourceBackoff, for as long as another is awaited.
	maxSourceBackoff = 2 * hedgeInterval
	// hedgeInterval is how long a lease may make no progress before the next source is asked too.
	hedgeInterval = protocol.LeaseStallTimeout / maxSilentIntervals
	// maxSilentIntervals is the number of those after which a probe no longer awaits an optional source.
	maxSilentIntervals = 3
	// outrunDuration is how long a source is asked beside the mirrors at once, after it has answered while an earlier one was silent.
	outrunDuration = 10 * hedgeInterval
)

// errSourceNotNeeded ends the reads of the other sources once one has succeeded.
var errSourceNotNeeded = errors.New("another source has answered")

// sourceRole is what the failure of a source means.
type sourceRole int

const (
	// roleMirrors retries by itself. An error other than a *mirror.NoGoodCopyError is not the sources' fault. Each read has one such source.
	roleMirrors sourceRole = iota
	// roleRequired should have the part. Its answer is reported, and a transient one is retried until the transient timeout.
	roleRequired
	// roleOptional may have the part. Its first answer is awaited until the transient timeout, and a failure is not reported.
	roleOptional
)

// partSource is one way to read a part of type T: the mirrors, a clone source, the stores and the network, or a meta source.
type partSource[T any] struct {
	name string // empty for roleMirrors
	role sourceRole
	// isExclusive keeps the next source from being asked before this one has failed, since their copies may differ.
	isExclusive bool
	// read returns a verified copy. It runs beside the reads of other sources. Only that of roleMirrors has ended when
	// readSources returns, since a hung disk or the setup of an S3 client ignores ctx, so the others must share no mutable data.
	read func(ctx context.Context) (T, error)
}

type sourceAnswer[T any] struct {
	index int
	value T
	err   error
}

// hasOutrun reports whether a is a good copy from a source after the mirrors, while they or a source in between have not answered.
func (a *sourceAnswer[T]) hasOutrun(mirrorIndex int, failures []error) bool {
	return a.err == nil && a.index > mirrorIndex && slices.Contains(failures[mirrorIndex:a.index], nil)
}

// fastestSource is the source that has last outrun another.
type fastestSource struct {
	name       string
	expiryTime time.Time
}

// promoteFastest returns sources with fastest, which may be nil, directly after the mirrors, and whether it is there.
// Each silent source before it would otherwise delay every read by hedgeInterval.
func promoteFastest[T any](sources []partSource[T], fastest *fastestSource) (_ []partSource[T], isPromoted bool) {
	if fastest == nil || !time.Now().Before(fastest.expiryTime) {
		return sources, false
	}
	next := findMirrors(sources) + 1
	index := slices.IndexFunc(sources, func(source partSource[T]) bool { return source.name == fastest.name })
	if index < next {
		return sources, false
	}
	return slices.Concat(sources[:next], sources[index:index+1], sources[next:index], sources[index+1:]), true
}

// isFinal reports whether a is a good copy, or an error of the mirrors' read that no other source can avoid.
func (a *sourceAnswer[T]) isFinal(mirrorIndex int) bool {
	return a.err == nil || a.index == mirrorIndex && getFileFailure(a.err) == nil && !errors.Is(a.err, archive.ErrLedgerTooLarge)
}

// readSources returns the first good copy. It asks the sources in order, the next one when the last has failed or the lease
// of ctx makes no progress. The error is a *mirror.NoGoodCopyError if no source has a good copy.
func readSources[T any](ctx context.Context, sources ...partSource[T]) (value T, _ error) {
	if len(sources) == 1 {
		return sources[0].read(ctx)
	}
	l := getLease(ctx)
	deadline, mirrorIndex := getTransientDeadline(ctx), findMirrors(sources)
	sources, skipsDelay := promoteFastest(sources, l.node.fastestSource.Load())
	var mirrorRead sync.WaitGroup
	defer mirrorRead.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(errSourceNotNeeded)
	ticker := time.NewTicker(hedgeInterval)
	defer ticker.Stop()

	answers := make(chan sourceAnswer[T])
	var failures []error // of the sources that have been asked; nil before the first answer
	activity, silentCount := l.activity.Load(), 0
	for needsNext := true; ; {
		for index := len(failures); needsNext && index < len(sources); index++ {
			failures = append(failures, nil)
			if index == mirrorIndex {
				mirrorRead.Go(func() { repeatRead(ctx, index, sources[index], answers) })
			} else {
				go repeatRead(ctx, index, sources[index], answers)
			}
			needsNext = index == mirrorIndex && skipsDelay
		}
		last := len(failures) - 1
		select {
		case answer := <-answers:
			if isPromoted := skipsDelay && answer.index == mirrorIndex+1; !isPromoted && answer.hasOutrun(mirrorIndex, failures) {
				l.node.fastestSource.Store(&fastestSource{sources[answer.index].name, time.Now().Add(outrunDuration)})
			}
			if answer.isFinal(mirrorIndex) {
				return answer.value, answer.err
			}
			failures[answer.index] = answer.err
			needsNext = answer.index == last
		case <-ticker.C:
			silentCount++
			if current := l.activity.Load(); current != activity {
				activity, silentCount = current, 0
			}
			needsNext = silentCount > 0 && !sources[last].isExclusive
		case <-ctx.Done():
			return value, context.Cause(ctx)
		}
		if needsNext && last+1 < len(sources) {
			silentCount = 0
		} else if err := combineFailures(sources, failures, time.Now().Before(deadline), silentCount < maxSilentIntervals); err != nil {
			return value, err
		}
	}
}

// getTransientDeadline returns until when a read that starts now repeats a transient failure.
func getTransientDeadline(ctx context.Context) time.Time {
	if mirror.IsProbe(ctx) {
		return time.Now()
	}
	return time.Now().Add(getLease(ctx).node.source.pool.GetTransientTimeout())
}

func findMirrors[T any](sources []partSource[T]) int {
	return slices.IndexFunc(sources, func(source partSource[T]) bool { return source.role == roleMirrors })
}

// repeatRead sends the answers of source until one is a good copy, or ctx ends.
func repeatRead[T any](ctx context.Context, index int, source partSource[T], answers chan<- sourceAnswer[T]) {
	wait.Retry(ctx, wait.Exponential(retryInterval, maxSourceBackoff), func() bool {
		value, err := source.read(ctx)
		select {
		case answers <- sourceAnswer[T]{index, value, err}:
		case <-ctx.Done():
		}
		return err == nil
	})
}

// combineFailures returns the error that has the answers of all sources, or nil while one is awaited.
func combineFailures[T any](sources []partSource[T], failures []error, awaitsTransient, awaitsOptional bool) error {
	if len(failures) < len(sources) {
		return nil
	}
	mirrorErr := failures[findMirrors(sources)]
	if mirrorErr == nil {
		return nil
	}
	var combined mirror.NoGoodCopyError
	if mirrorFailure, isFileFailure := errors.AsType[*mirror.NoGoodCopyError](mirrorErr); isFileFailure {
		combined = *mirrorFailure
	}
	for index, source := range sources {
		switch err := failures[index]; {
		case source.role == roleOptional && err == nil && (awaitsTransient || awaitsOptional):
			return nil
		case source.role != roleRequired, archive.FindUnreadableLedger(err) != nil:
		case err == nil, awaitsTransient && clonesource.ClassifyAnswer(err) == protocol.AnswerTransient:
			return nil
		default:
			clonesource.AddAnswer(&combined.Failure, source.name, err)
		}
	}
	if unreadable := archive.FindUnreadableLedger(errors.Join(failures...)); unreadable != nil {
		return unreadable
	}
	return &combined
}
