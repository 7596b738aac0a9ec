package mirror

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// rootReadInterval limits how often 404s make the pool read a mirror's root state file.
const rootReadInterval = stallTimeout / 2

// publication tracks how far a mirror has published, to tell a missing file
// from lag. It affects only statistics, never which mirrors are asked.
type publication struct {
	checkpoint    chain.Sequence // every file up to it should exist
	lastRootRead  time.Time
	isReadingRoot bool
	undecided     []missingFile // until the root state file arrives
}

type missingFile struct {
	checkpoint chain.Sequence
	file       protocol.RejectedFile
}

// recordServed notes a verified file. The other files of its checkpoint may still be on their way.
func (p *publication) recordServed(checkpoint chain.Sequence) {
	if checkpoint > chain.CheckpointLedgers {
		p.checkpoint = max(p.checkpoint, checkpoint-chain.CheckpointLedgers)
	}
}

// recordMissingFile holds a 404 against m if m has published past the file. It requires Pool.mutex.
func (p *Pool) recordMissingFile(ctx context.Context, m *mirror, file archive.File, reason string) {
	missing := missingFile{file.Checkpoint, protocol.RejectedFile{Path: file.Path(), Reason: reason}}
	if file.Category == archive.CategoryBucket { // It belongs to a verified state file.
		missing.checkpoint = p.highestVerified
	}
	state := &m.publication
	switch {
	case missing.checkpoint == 0:
	case missing.checkpoint <= state.checkpoint:
		m.recordRejection(missing.file)
	case state.isReadingRoot:
		state.undecided = append(state.undecided, missing)
	case time.Since(state.lastRootRead) >= rootReadInterval:
		state.isReadingRoot, state.undecided = true, []missingFile{missing}
		go p.decideMissingFiles(ctx, m)
	}
}

// decideMissingFiles takes the values of ctx, and runs until the pool closes.
func (p *Pool) decideMissingFiles(ctx context.Context, m *mirror) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(p.lifetime, cancel)()
	_, err := p.readRootState(ctx, m, true)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := &m.publication
	// Without a root state file, lag cannot be told from loss, so only that file is held against m.
	if failure, ok := errors.AsType[*NoGoodCopyError](err); ok {
		for _, answer := range failure.Failure.Answers {
			if answer.Kind != protocol.AnswerTransient {
				m.recordRejection(protocol.RejectedFile{Path: archive.RootStatePath, Reason: answer.Reason})
			}
		}
	}
	for _, missing := range state.undecided {
		if missing.checkpoint < state.checkpoint { // The newest checkpoint may have appeared after the 404.
			m.recordRejection(missing.file)
		}
	}
	state.isReadingRoot, state.undecided, state.lastRootRead = false, nil, time.Now()
}

// RootState is one mirror's claim about its newest checkpoint. It proves nothing.
type RootState struct {
	URL   string         // without credentials
	State *archive.State // nil if Err is set
	Err   error          // a *NoGoodCopyError with one answer, or the cause of the context
}

// GetRootStates reads the root state file of every mirror, in configuration
// order. Unless shouldRetry is set, it asks each mirror once.
func (p *Pool) GetRootStates(ctx context.Context, shouldRetry bool) []RootState {
	p.mutex.Lock()
	mirrors := p.mirrors
	p.mutex.Unlock()
	states := make([]RootState, len(mirrors))
	var group sync.WaitGroup
	for index, m := range mirrors {
		group.Go(func() {
			state, err := p.readRootState(ctx, m, !shouldRetry)
			states[index] = RootState{URL: m.name, State: state, Err: err}
		})
	}
	group.Wait()
	return states
}

func (p *Pool) readRootState(ctx context.Context, m *mirror, isOptional bool) (state *archive.State, err error) {
	f := &fetch{
		Request: Request{File: archive.File{Category: archive.CategoryHistory}, IsOptional: isOptional},
		pool:    p, path: archive.RootStatePath, only: m,
		verify: func(content io.Reader) error {
			data, err := archive.ReadStateFile(content)
			if err == nil {
				state, err = archive.ParseState(data)
			}
			return err
		},
	}
	if _, err := f.run(ctx); err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	m.publication.checkpoint = max(m.publication.checkpoint, state.CurrentLedger)
	return state, nil
}
