package mirror

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/stellar/archive"
)

const (
	// largeRecordBytes is the size of a transactions or results record above which it needs Pool.largeRecords.
	largeRecordBytes = 2 << 20
	// largeRecordTimeout is how long a transfer waits for Pool.largeRecords before another mirror is asked.
	largeRecordTimeout = stallTimeout / 10
)

// errPostponed ends a transfer whose size is suspect, without blame. The other mirrors are asked first.
var errPostponed = errors.New("the transfer is postponed")

// recordGuard passes a record stream through. It reserves the declared size of a large record
// from its mark until the next one, by when the consumer has verified it. Errors are sticky.
type recordGuard struct {
	ctx     context.Context
	content io.Reader
	budget  *semaphore.Weighted

	mark           [archive.RecordMarkBytes]byte
	markBytes      int   // received so far
	remainingBytes int64 // of the current record
	reservedBytes  int64
	isPostponed    bool
}

func (g *recordGuard) Read(buffer []byte) (int, error) {
	if g.isPostponed {
		return 0, errPostponed
	}
	if g.remainingBytes > 0 {
		count, err := g.content.Read(buffer[:min(int64(len(buffer)), g.remainingBytes)])
		g.remainingBytes -= int64(count)
		return count, err
	}
	g.releaseBytes()
	count, err := g.content.Read(buffer[:min(len(buffer), len(g.mark)-g.markBytes)])
	if g.markBytes += copy(g.mark[g.markBytes:], buffer[:count]); g.markBytes < len(g.mark) {
		return count, err
	}
	g.markBytes, g.remainingBytes = 0, int64(binary.BigEndian.Uint32(g.mark[:])&math.MaxInt32)
	if g.remainingBytes > largeRecordBytes && g.remainingBytes <= archive.MaxLedgerBytes { // The consumer rejects a larger one.
		ctx, cancel := context.WithTimeout(g.ctx, largeRecordTimeout)
		defer cancel()
		sizeBytes := min(g.remainingBytes, archive.LargeLedgerBytes) // A larger record is read alone.
		if g.isPostponed = g.budget.Acquire(ctx, sizeBytes) != nil; g.isPostponed {
			return 0, errPostponed
		}
		g.reservedBytes = sizeBytes
	}
	return count, err
}

func (g *recordGuard) releaseBytes() {
	if g.reservedBytes > 0 {
		g.budget.Release(g.reservedBytes)
		g.reservedBytes = 0
	}
}

// verifyRecords calls f.verify with a transactions or results file, within Pool.largeRecords.
func (f *fetch) verifyRecords(content io.Reader) error {
	guard := &recordGuard{ctx: f.pool.lifetime, content: content, budget: f.pool.largeRecords}
	defer guard.releaseBytes()
	if err := f.verify(guard); !guard.isPostponed {
		return err
	}
	return errPostponed
}

// postponeTransfer discards t, and ranks its mirror after those that were not postponed in this round.
func (f *fetch) postponeTransfer(t *transfer) {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	f.AvoidMirrors = append(slices.Clone(f.AvoidMirrors), t.mirror.name)
	if !slices.ContainsFunc(f.pool.mirrors, func(m *mirror) bool { return f.answers[m].kind == "" && !slices.Contains(f.AvoidMirrors, m.name) }) {
		f.AvoidMirrors = []string{t.mirror.name}
	}
	f.removeTransfer(t)
}
