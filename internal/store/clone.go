package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

const (
	originClone = "clone"
	// failedSourceDelay is how long a source that did not answer is asked last.
	failedSourceDelay  = 30 * time.Second
	maxObjectTransfers = 8 // of one segment
)

// cloneQueue holds the clone requests that wait or run, and the results that are not reported yet.
type cloneQueue struct {
	slots   *semaphore.Weighted
	shadows segment.ShadowCache

	mutex      sync.Mutex
	ranges     map[chain.Range]bool
	results    []protocol.CloneResult
	sources    map[string]clonesource.Source // by URL
	failedTime map[string]time.Time          // by URL
}

func newCloneQueue() *cloneQueue {
	return &cloneQueue{
		// Checking a segment takes a core, and downloading or syncing one takes none.
		slots:  semaphore.NewWeighted(int64(min(max(2*runtime.GOMAXPROCS(0), 8), 48))),
		ranges: map[chain.Range]bool{}, sources: map[string]clonesource.Source{}, failedTime: map[string]time.Time{},
	}
}

func (q *cloneQueue) takeResults() (results []protocol.CloneResult) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	results, q.results = q.results, nil
	return results
}

// startClone runs request in the background.
func (s *server) startClone(segments *segmentstore.Store, request protocol.CloneRequest) {
	q := s.clones
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.ranges[request.Range] {
		return
	}
	q.ranges[request.Range] = true
	s.background.Go(func() {
		if q.slots.Acquire(s.ctx, 1) != nil {
			return
		}
		result := s.cloneRange(segments, &request)
		q.slots.Release(1)
		q.mutex.Lock()
		delete(q.ranges, request.Range)
		q.results = append(q.results, result)
		q.mutex.Unlock()
		s.requestReport()
	})
}

// cloneCandidate is one way to get the files of a request.
type cloneCandidate struct {
	protocol.CloneSource
	files       clonesource.Origin
	isLocalOnly bool
}

// listCandidates orders the sources of request, differently for each range. Of several endpoints, each is
// first asked only for what its own store holds, so that the data crosses the source's network once.
func (s *server) listCandidates(request *protocol.CloneRequest, index int) (candidates []cloneCandidate, err error) {
	q := s.clones
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var relayed []cloneCandidate
	for offset := range request.Sources {
		config := request.Sources[(index+offset)%len(request.Sources)]
		if config.URL == "" {
			return []cloneCandidate{{CloneSource: config, files: s.found.Load()}}, nil
		}
		source := q.sources[config.URL]
		if source == nil {
			if source, err = clonesource.Open(config.URL); err != nil {
				return nil, err
			}
			q.sources[config.URL] = source
		}
		if node, isNode := source.(*clonesource.Node); isNode && len(request.Sources) > 1 {
			local := *node
			local.IsLocalOnly = true
			candidates, relayed = append(candidates, cloneCandidate{config, &local, true}), append(relayed, cloneCandidate{config, node, false})
		} else {
			candidates = append(candidates, cloneCandidate{config, source, false})
		}
	}
	var failed []cloneCandidate
	candidates = slices.DeleteFunc(append(candidates, relayed...), func(candidate cloneCandidate) bool {
		hasFailed := time.Since(q.failedTime[candidate.URL]) < failedSourceDelay
		if hasFailed {
			failed = append(failed, candidate)
		}
		return hasFailed
	})
	return append(candidates, failed...), nil
}

func (s *server) cloneRange(segments *segmentstore.Store, request *protocol.CloneRequest) protocol.CloneResult {
	result := protocol.CloneResult{Range: request.Range}
	candidates, err := s.listCandidates(request, segments.GetIdentity().SegmentSize.Index(request.Range.First))
	if err != nil {
		result.Failures = []string{err.Error()}
	}
	readers := []clonesource.FileReader{s.readOwnFile}
	if pool := s.mirrors.pool.Load(); pool != nil {
		readers = append(readers, clonesource.NewMirrorReader(pool))
	}
	for _, candidate := range slices.Backward(candidates) {
		readers = slices.Insert(readers, 0, candidate.files.ReadFile)
	}
	history := clonesource.History{Readers: slices.Values(readers), Shadows: &s.clones.shadows, ReadOwnFile: s.readOwnFile}
	var otherFailures []string
	hasFailed := map[string]bool{} // by URL
	for _, candidate := range candidates {
		if hasFailed[candidate.URL] || s.ctx.Err() != nil {
			continue
		}
		err := s.installClone(segments, request, candidate, history, &result)
		if err == nil {
			return result
		}
		message := fmt.Sprintf("clone of ledgers %s from %s: %v", request.Range, candidate.Name, err)
		switch _, isConflict := errors.AsType[*segmentstore.ConflictError](err); {
		case errors.Is(err, fs.ErrNotExist) && candidate.isLocalOnly:
			continue
		case errors.Is(err, clonesource.ErrWrongData), errors.Is(err, segment.ErrCorrupt), errors.Is(err, storeclient.ErrInvalidSegment), errors.Is(err, storeclient.ErrOtherIdentity), isConflict:
			result.Failures = append(result.Failures, message)
		case errors.Is(err, fs.ErrNotExist):
			otherFailures = append(otherFailures, message)
		default:
			otherFailures = append(otherFailures, fmt.Sprintf("clone from %s: %v", candidate.Name, err))
			result.IsTransient = true
			s.clones.mutex.Lock()
			s.clones.failedTime[candidate.URL] = time.Now()
			s.clones.mutex.Unlock()
		}
		hasFailed[candidate.URL] = true
	}
	result.Failures = append(result.Failures, otherFailures...)
	return result
}

// installClone stores the ledgers of request from one candidate, and then sets them in result. Nothing is stored before it is proven.
func (s *server) installClone(segments *segmentstore.Store, request *protocol.CloneRequest, candidate cloneCandidate, history clonesource.History, result *protocol.CloneResult) error {
	proven, err := clonesource.FetchProven(s.ctx, candidate.files, segments.GetIdentity(), request, history, s.options.Directory)
	defer proven.Close()
	if result.NeedsAnchors = errors.Is(err, clonesource.ErrUnanchored); result.NeedsAnchors {
		result.Anchors, err = proven.ListAnchors(request.Range)
	}
	if err != nil || result.NeedsAnchors {
		return err
	}
	var stored []chain.Range
	for _, held := range proven {
		ledgers := held.GetRange()
		if ledgers.Last = min(ledgers.Last, request.Range.Last); ledgers.Count() == 0 {
			break
		}
		if err := installObjects(s.ctx, segments, candidate.files, held, ledgers); err != nil {
			return err
		}
		if err := clonesource.PipeContent(
			func(output io.Writer) error {
				return held.CopyWithProvenance(output, segments.GetIdentity().Engine, held.GetProvenance(request, candidate.Name))
			},
			func(content io.Reader) error {
				return s.putSegment(segments, originClone, io.MultiReader(bytes.NewReader(held.UploadPrefix), content), held.File.Size())
			},
		); err != nil {
			return err
		}
		stored = append(stored, ledgers)
	}
	if result.Anchors, err = proven.ListAnchors(request.Range); err == nil {
		result.Segments, result.IsTransient = stored, false
	}
	return err
}

// installObjects stores the objects that held has for ledgers, all at once, since each hash takes one core.
func installObjects(ctx context.Context, segments *segmentstore.Store, files clonesource.Files, held *clonesource.Segment, ledgers chain.Range) error {
	objects, err := held.ListObjects()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxObjectTransfers)
	for _, id := range objects {
		if ledgers.Contains(id.Checkpoint) && !segments.HoldsObject(id) {
			group.Go(func() error { return installObject(ctx, segments, files, id) })
		}
	}
	return group.Wait()
}

// installObject continues an interrupted transfer of the same object.
func installObject(ctx context.Context, segments *segmentstore.Store, files clonesource.Files, id segment.ObjectID) error {
	body, sizeBytes, err := files.OpenObject(ctx, id, 0)
	if err != nil {
		return err
	}
	offset := segments.GetObjectOffset(id, sizeBytes)
	if offset > 0 {
		body.Close()
		if body, _, err = files.OpenObject(ctx, id, offset); err != nil {
			return err
		}
	}
	defer body.Close()
	return segments.PutObject(id, offset, sizeBytes, body)
}
