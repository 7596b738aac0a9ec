package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

// A bucket is fetched in pieces, each from whichever mirror suits it then, so
// that a large one neither waits for a slow mirror nor leaves the others idle.
// Only mirrors whose file has the same size take part. If the pieces do not
// verify, the file is fetched whole from one mirror. See journal/mirror-bound.md.
const (
	pieceBytes = prefixBytes
	// A file has one piece in flight, and another for each that it consumed in the
	// last readAheadHorizon. A slow piece then delays nothing, if Config.ReadAheadBytes allows as many.
	readAheadHorizon   = stallTimeout / 10
	minReadAheadPieces = 16
	// The urgent files of a pool share urgentPieceCount pieces, which are in flight however slowly they arrive. A
	// full mirror divides its bandwidth by connection, and every worker has several; see journal/first-loads.md.
	urgentPieceCount = 32
)

var (
	// errOtherCopy reports a reply that is not the requested piece of a file of the expected size.
	errOtherCopy = errors.New("the mirror has another copy of the file, or serves no ranges")
	// errRestartWhole ends an attempt whose failure is no single mirror's fault.
	errRestartWhole = errors.New("the pieces do not form a good copy")
)

// piece is a byte range of a file.
type piece struct {
	stripe *stripe
	first  int64

	// Set when done is closed.
	done    chan struct{}
	content []byte
	source  *mirror
	err     error

	// isAwaited is set once the consumer has read all earlier pieces.
	isAwaited   atomic.Bool
	isReadAhead bool // it holds an element of Pool.readAheadSlots
}

// pieceSource records where a consumed piece came from.
type pieceSource struct {
	mirror   *mirror
	checksum uint32
}

// stripe reads the pieces of a file that follow the first. Read belongs to one goroutine.
type stripe struct {
	parent    *fetch
	head      *transfer // of the first piece
	fileBytes int64
	ctx       context.Context
	cancel    context.CancelFunc
	fetches   sync.WaitGroup

	nextOffset   int64
	pending      []*piece
	current      bytes.Reader
	consumeTimes []time.Time // within readAheadHorizon
	sources      []pieceSource
	isUrgent     bool
	err          error

	// Guarded by Pool.mutex.
	excluded    map[*mirror]protocol.AnswerKind
	hasSupplied map[*mirror]bool
}

// canStripe reports whether a request of f to m should ask for the first piece only. It requires Pool.mutex.
func (f *fetch) canStripe(m *mirror) bool {
	return f.File.Category == archive.CategoryBucket && !f.needsWholeFile && m.servesPieces() &&
		slices.ContainsFunc(f.pool.mirrors, func(other *mirror) bool { return other != m && other.servesPieces() })
}

func (m *mirror) servesPieces() bool { return m.location.base != nil && !m.servedWrongPiece }

// verifyStripe verifies the file of which head holds the first piece.
func (f *fetch) verifyStripe(head *transfer) error {
	if f.needsWholeFile {
		return errRestartWhole
	}
	s := &stripe{
		parent: f, fileBytes: head.progress.response.fileBytes, nextOffset: pieceBytes, head: head,
		sources: []pieceSource{{head.mirror, crc32.ChecksumIEEE(head.prefix)}}, excluded: map[*mirror]protocol.AnswerKind{},
		hasSupplied: map[*mirror]bool{head.mirror: true},
	}
	s.ctx, s.cancel = context.WithCancel(head.ctx)
	f.pool.mutex.Lock()
	head.recordTiming()
	head.stripe = s
	f.pool.mutex.Unlock()
	s.fillWindow()
	err := f.readContent(io.MultiReader(bytes.NewReader(head.prefix), s), head)
	s.close()
	if errors.Is(context.Cause(head.ctx), errRaceLost) { // The pieces were not refuted.
		return err
	}
	if _, isConsumerError := errors.AsType[consumerError](err); err == nil || isConsumerError || errors.Is(err, errSizeProven) {
		return err
	}
	if s.err == nil && !s.hasSeveralSources() {
		return err
	}
	if s.err == nil {
		f.failedStripe = s
	}
	return errRestartWhole
}

// hasSeveralSources reports whether the consumed pieces came from more than one mirror. A nil s has none.
func (s *stripe) hasSeveralSources() bool {
	return s != nil && slices.ContainsFunc(s.sources, func(source pieceSource) bool { return source.mirror != s.head.mirror })
}

// checkUrgency reports whether s is urgent, and from then on counts it in Pool.urgentStripeCount.
func (s *stripe) checkUrgency() bool {
	if !s.isUrgent && s.parent.IsUrgent != nil && s.parent.IsUrgent() {
		s.isUrgent = true
		s.parent.pool.urgentStripeCount.Add(1)
	}
	return s.isUrgent
}

func (s *stripe) fillWindow() {
	pieceCount := len(s.consumeTimes) + 1
	if s.checkUrgency() {
		pieceCount = max(pieceCount, urgentPieceCount/int(s.parent.pool.urgentStripeCount.Load()))
	}
	for s.nextOffset < s.fileBytes && len(s.pending) < pieceCount {
		next := &piece{stripe: s, first: s.nextOffset, done: make(chan struct{}), isReadAhead: len(s.pending) > 0}
		if next.isReadAhead && !s.parent.pool.readAheadSlots.TryAcquire(1) {
			return
		}
		s.nextOffset, s.pending = s.nextOffset+pieceBytes, append(s.pending, next)
		s.fetches.Go(func() {
			defer close(next.done)
			parent := s.parent
			_, next.err = (&fetch{Request: parent.Request, pool: parent.pool, path: parent.path, piece: next}).run(s.ctx)
		})
	}
}

func (s *stripe) Read(buffer []byte) (int, error) {
	if s.current.Len() == 0 && s.err == nil && len(s.pending) > 0 {
		s.takePiece()
	}
	if s.err != nil {
		return 0, s.err
	}
	return s.current.Read(buffer)
}

func (s *stripe) takePiece() {
	next := s.pending[0]
	next.isAwaited.Store(true)
	s.head.beginWait()
	<-next.done
	s.head.endWait(0, nil)
	s.pending[0], s.pending = nil, s.pending[1:]
	s.releasePiece(next)
	if s.err = next.err; s.err != nil {
		return
	}
	s.current.Reset(next.content)
	s.sources = append(s.sources, pieceSource{next.source, crc32.ChecksumIEEE(next.content)})
	now := time.Now()
	s.consumeTimes = slices.DeleteFunc(s.consumeTimes, func(consumed time.Time) bool { return now.Sub(consumed) > readAheadHorizon })
	s.fillWindow()
	s.consumeTimes = append(s.consumeTimes, now)
}

func (s *stripe) releasePiece(p *piece) {
	if p.isReadAhead {
		s.parent.pool.readAheadSlots.Release(1)
	}
}

func (s *stripe) close() {
	s.cancel()
	s.fetches.Wait()
	if s.isUrgent {
		s.parent.pool.urgentStripeCount.Add(-1)
	}
	for _, abandoned := range s.pending {
		s.releasePiece(abandoned)
	}
	s.pending = nil
	s.current.Reset(nil)
}

// pieceChecksums computes the checksum of each piece of a file that is written to it.
type pieceChecksums struct {
	checksums []uint32
	sizeBytes int64
}

func (c *pieceChecksums) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if c.sizeBytes%pieceBytes == 0 {
			c.checksums = append(c.checksums, 0)
		}
		count, last := min(len(rest), int(pieceBytes-c.sizeBytes%pieceBytes)), len(c.checksums)-1
		c.checksums[last] = crc32.Update(c.checksums[last], crc32.IEEETable, rest[:count])
		rest, c.sizeBytes = rest[count:], c.sizeBytes+int64(count)
	}
	return len(data), nil
}

// blameWrongPiece compares the pieces of s, which failed verification, with a
// verified file. It blames the last that differs, because the first holds the
// gzip header, which may differ harmlessly.
func (s *stripe) blameWrongPiece(verified *pieceChecksums) {
	if verified.sizeBytes != s.fileBytes {
		return
	}
	s.parent.pool.mutex.Lock()
	defer s.parent.pool.mutex.Unlock()
	for index, source := range slices.Backward(s.sources) {
		if source.checksum != verified.checksums[index] {
			source.mirror.servedWrongPiece = true
			source.mirror.recordRejection(protocol.RejectedFile{
				Path: s.parent.path, Reason: fmt.Sprintf("the range from byte %d differs from a verified copy of the same size", index*pieceBytes),
			})
			return
		}
	}
}
