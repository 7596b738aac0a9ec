package worker

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// maxFetchedBytes keeps a source from filling the disk with one reply. A segment of version 1 holds whole buckets.
const maxFetchedBytes = 256 << 30

const (
	// candidateTimeout is the time after which a job with a transient failure tries no further candidate. It allows for one stalled endpoint.
	candidateTimeout = httpclient.StallTimeout * 3 / 2
	// earlierFileTimeout bounds each read of a state file or a header file, which others can supply.
	earlierFileTimeout = 2 * hedgeInterval
)

// cloneJob is one clone lease: it fetches, proves and indexes the segments of a range, and uploads them as replay does.
type cloneJob struct {
	*lease
	cloner     *cloner
	request    *protocol.CloneRequest
	index      int // of the aligned range
	candidates []cloneCandidate
	result     protocol.CloneResult
}

func (j *cloneJob) run() protocol.CloneResult {
	j.index, j.result.Range = j.node.identity.SegmentSize.Index(j.request.Range.First), j.request.Range
	var err error
	if j.candidates, err = j.cloner.sources.listCandidates(j.request.Sources, j.index); err != nil {
		j.result.Failures = []string{err.Error()}
	}
	var otherFailures []string
	hasFailed := map[string]bool{} // by URL
	startTime := time.Now()
	for _, candidate := range j.candidates {
		if hasFailed[candidate.URL] || j.ctx.Err() != nil || j.result.IsTransient && time.Since(startTime) > candidateTimeout {
			continue
		}
		err := j.tryCandidate(&candidate)
		if j.noteActivity(); err == nil {
			j.result.IsTransient = false
			return j.result
		}
		message := fmt.Sprintf("clone of ledgers %s from %s: %v", j.request.Range, candidate.Name, err)
		switch {
		case errors.Is(err, fs.ErrNotExist) && candidate.isLocalOnly && !errors.Is(err, clonesource.ErrNoHistory):
			continue
		case errors.Is(err, clonesource.ErrWrongData), errors.Is(err, segment.ErrCorrupt), errors.Is(err, storeclient.ErrInvalidSegment), errors.Is(err, storeclient.ErrConflict):
			j.result.Failures = append(j.result.Failures, message)
		case errors.Is(err, fs.ErrNotExist):
			otherFailures = append(otherFailures, message)
		default:
			otherFailures, j.result.IsTransient = append(otherFailures, fmt.Sprintf("clone from %s: %v", candidate.Name, err)), true
			if candidate.state != nil {
				candidate.state.failureTime.Store(time.Now().UnixNano())
			}
		}
		hasFailed[candidate.URL] = true
	}
	j.result.Failures = append(j.result.Failures, otherFailures...)
	return j.result
}

// tryCandidate has a store read the source, if this worker has never been able to.
func (j *cloneJob) tryCandidate(candidate *cloneCandidate) error {
	state, store := candidate.state, ""
	if state == nil {
		store = candidate.Store
	} else if !state.isRelayed.Load() {
		files := &spooledFiles{Origin: candidate.getDirect(), job: j}
		err := j.cloneFrom(files, candidate.Name)
		if _, isAnswer := errors.AsType[*nodeclient.StatusError](err); isAnswer || errors.Is(err, httpclient.ErrRetryAfter) || files.hasAnswered {
			state.hasAnswered.Store(true)
		}
		if state.hasAnswered.Load() {
			return err
		}
		j.noteActivity()
	}
	relays := j.cloner.sources.listRelays(candidate.URL, store, j.index)
	if len(relays) == 0 {
		return errNoConnectedStore
	}
	files := &spooledFiles{Origin: relays[0], job: j}
	err := j.cloneFrom(files, candidate.Name)
	if state != nil {
		_, isBackup := state.Source.(*clonesource.Backup) // A node that was down may be reachable again.
		state.isRelayed.Store(isBackup && files.hasAnswered && !state.hasAnswered.Load())
	}
	return err
}

// cloneFrom stores the ledgers of the request, and then says so in the result. No store commits anything before it is proven.
func (j *cloneJob) cloneFrom(files *spooledFiles, sourceName string) error {
	j.setStage(stageInput)
	segments, err := clonesource.FetchSegments(j.ctx, files, clonesource.GetNeededLedgers(j.request), "")
	if err != nil {
		return err
	}
	defer segments.Close()
	var uploads []*cloneUpload
	history := j.newHistory(files.Origin, sourceName)
	j.setStage(stageEngine)
	err = j.useCore(j.ctx, func() (err error) {
		err = segments.Prove(j.ctx, j.node.identity, j.request, history)
		j.result.NeedsAnchors, j.result.NeedsReplay = errors.Is(err, clonesource.ErrUnanchored), errors.Is(err, clonesource.ErrUncommittedMerge)
		isProven := err == nil
		if !isProven && !j.result.NeedsAnchors && !j.result.NeedsReplay {
			return err
		}
		if j.result.Anchors, err = segments.ListAnchors(j.request.Range); !isProven {
			return err
		}
		for i := 0; i < len(segments) && err == nil && segments[i].GetRange().First <= j.request.Range.Last; i++ {
			uploads = append(uploads, &cloneUpload{content: getSpool(segments[i])})
			err = j.prepareUpload(uploads[i], segments[i], sourceName)
		}
		return err
	})
	for i := 0; i < len(uploads) && err == nil; i++ {
		err = j.uploadWithObjects(files.Origin, uploads[i])
	}
	j.result.IsStored = err == nil && len(uploads) > 0
	return err
}

func (j *cloneJob) useCore(ctx context.Context, work func() error) error {
	if err := j.cloner.cores.Acquire(ctx, 1); err != nil {
		return err
	}
	defer j.cloner.cores.Release(1)
	defer j.noteActivity()
	return work()
}

func (j *cloneJob) limitReadTime(ctx context.Context, read func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, earlierFileTimeout)
	defer cancel()
	defer j.noteActivity()
	return read(ctx)
}

// newHistory asks origin first, then one endpoint of each other source, the node's own segments and the mirrors.
// It reads the previous state file from origin at once, so that the check does not hold a core meanwhile.
func (j *cloneJob) newHistory(origin clonesource.Origin, sourceName string) clonesource.History {
	sources := &j.cloner.sources
	limitTime := func(read clonesource.FileReader) clonesource.FileReader {
		return func(ctx context.Context, file archive.File) (content []byte, err error) {
			err = j.limitReadTime(ctx, func(ctx context.Context) (err error) {
				content, err = read(ctx, file)
				return err
			})
			return content, err
		}
	}
	previous := archive.File{Category: archive.CategoryHistory, Checkpoint: j.request.Range.First - 1}
	var previousState []byte
	var previousError error
	if previous.Checkpoint > 0 {
		previousState, previousError = limitTime(origin.ReadFile)(j.ctx, previous)
	}
	readers := []clonesource.FileReader{func(ctx context.Context, file archive.File) ([]byte, error) {
		if file == previous {
			return previousState, previousError
		}
		return limitTime(origin.ReadFile)(ctx, file)
	}}
	isListed, origins := map[string]bool{sourceName: true}, []clonesource.Origin{origin}
	for _, candidate := range j.candidates {
		if candidate.state == nil { // Another store may have found the other segments.
			origins = append(origins, sources.listRelays(clonesource.FoundLocation, "", j.index)...)
		} else if !isListed[candidate.Name] {
			origins, isListed[candidate.Name] = append(origins, candidate.state.Source), true
		}
	}
	history := clonesource.History{Shadows: &j.cloner.shadows, Commits: &j.cloner.commits}
	for index, origin := range origins {
		if index > 0 {
			readers = append(readers, limitTime(origin.ReadFile))
		}
		history.MetaReaders = append(history.MetaReaders, func(ctx context.Context, ledgers chain.Range, visit func([]byte) error) error {
			return j.limitReadTime(ctx, func(ctx context.Context) error { return origin.ReadMeta(ctx, ledgers, visit) })
		})
	}
	if relays := sources.listRelays(clonesource.StoredLocation, "", j.index); len(relays) > 0 {
		history.ReadOwnFile = limitTime(relays[0].ReadFile)
		readers = append(readers, history.ReadOwnFile)
	}
	readers = append(readers, limitTime(clonesource.NewMirrorReader(j.node.source.pool)))
	history.Readers = readers
	return history
}

// cloneUpload is a proven segment with this node's provenance. Its objects are yet to be fetched.
type cloneUpload struct {
	ledgers chain.Range
	content *spool
	objects []segment.ObjectID
}

// prepareUpload puts the provenance into the spool of held, which cannot be read afterwards.
func (j *cloneJob) prepareUpload(upload *cloneUpload, held *clonesource.Segment, sourceName string) error {
	upload.ledgers = chain.Range{First: held.GetRange().First, Last: min(held.GetRange().Last, j.request.Range.Last)}
	upload.content.prefix = held.UploadPrefix
	objects, err := held.ListObjects()
	if err != nil {
		return err
	}
	for _, id := range objects {
		if upload.ledgers.Contains(id.Checkpoint) {
			upload.objects = append(upload.objects, id)
		}
	}
	end := j.cloner.spooler.newSpool(j.ctx)
	defer end.release()
	keptBytes, err := held.CopyEndWithProvenance(end, j.node.identity.Engine, held.GetProvenance(j.request, sourceName))
	if err != nil {
		return err
	}
	return upload.content.replaceEnd(keptBytes, end)
}

// uploadWithObjects uploads the objects of a segment while they arrive and are proven, and then the segment.
func (j *cloneJob) uploadWithObjects(origin clonesource.Files, upload *cloneUpload) error {
	releaseCore := func() {}
	if len(upload.objects) > 0 { // With a share of a core beside the checks of segments, the largest object would be the tail.
		if err := j.cloner.cores.Acquire(j.ctx, 1); err != nil {
			return err
		}
		releaseCore = sync.OnceFunc(func() { j.cloner.cores.Release(1) })
		defer releaseCore()
	}
	ctx, cancel := context.WithCancel(j.ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, id := range upload.objects {
		object, err := openClonedObject(ctx, origin, id, j.worker.spooler.newSpool(ctx)) // Objects would take all the memory of the segments.
		if err != nil {
			return err
		}
		defer object.close()
		upload.content.clonedObjects = append(upload.content.clonedObjects, object)
	}
	var proofs sync.WaitGroup
	for _, object := range upload.content.clonedObjects {
		proofs.Add(1)
		group.Go(func() error {
			defer proofs.Done()
			return object.prove(fetchCounter{j})
		})
	}
	group.Go(func() error { return j.uploadSegment(ctx, upload.ledgers, upload.content) })
	proofs.Wait()
	releaseCore()
	j.setStage(stageOutput)
	return group.Wait()
}
