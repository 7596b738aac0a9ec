package scheduler

import (
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// Backlog is the work that has not been replayed, in the unit of an Estimate.
type Backlog struct {
	Work   float64 // in all, with that of Chunks
	Chunks []ChunkBacklog
	// IdleSlotCount is the number of further chunks that the workers could start.
	IdleSlotCount int
}

// ChunkBacklog is the part of a running chunk that has not been replayed.
type ChunkBacklog struct {
	First chain.Sequence // of the whole chunk
	Work  float64
	// SegmentWork is the part of Work in the last segment, which no split can divide.
	SegmentWork float64
	IsLoading   bool
}

// MeasureBacklog returns what remains of the ledgers up to target.
func (s *Scheduler) MeasureBacklog(now time.Time, estimate Estimate, target chain.Sequence) Backlog {
	_, fraction := s.MeasureCommittedBy(estimate, target)
	backlog := Backlog{Work: (1 - fraction) * estimate.GetWorkThrough(target), IdleSlotCount: len(s.listIdleWorkers(now))}
	for l := range s.iterateLeases(protocol.LeaseReplay) {
		if !l.worker.connected {
			continue
		}
		// Uploaded waits for the slowest upload, while later segments are committed.
		for index := s.size.Index(l.Uploaded + 1); l.Replayed > l.Uploaded && index <= s.size.Index(l.Replayed); index++ {
			uploading := chain.Range{First: max(s.size.Range(index).First, l.Uploaded+1), Last: min(s.size.Range(index).Last, l.Replayed)}
			if index < len(s.segments) {
				uploading.First = max(uploading.First, s.segments[index].covered+1)
			}
			backlog.Work -= estimate.GetWork(uploading)
		}
		remaining := l.getRemaining()
		lastSegment := chain.Range{First: max(remaining.First, s.size.Range(s.size.Index(remaining.Last)).First), Last: remaining.Last}
		backlog.Chunks = append(backlog.Chunks, ChunkBacklog{l.Range.First, estimate.GetWork(remaining), estimate.GetWork(lastSegment), l.Loading})
	}
	backlog.Work = max(0, backlog.Work)
	return backlog
}
