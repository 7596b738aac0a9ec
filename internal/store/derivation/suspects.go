package derivation

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"ledgersync/internal/stellar/chain"
)

// recheckInterval separates the checks of one segment, each of which may read gigabytes on every replica.
const recheckInterval = time.Minute

// StartCheck has the segment of checkpoint checked in the background, unless that has happened within recheckInterval.
// Page checksums hold for content that was wrong before it was written, so only a read that hashes it can find that.
func (d *Deriver) StartCheck(checkpoint chain.Sequence) {
	if _, isRecent := d.recentChecks.LoadOrStore(checkpoint, nil); !isRecent {
		d.StartTask(func(ctx context.Context) {
			d.options.Source.CheckSegment(ctx, checkpoint)
			time.AfterFunc(recheckInterval, func() { d.recentChecks.Delete(checkpoint) })
		})
	}
}

// storedInputs records the stored buckets that a job has opened. It is safe for concurrent use.
type storedInputs struct {
	mutex       sync.Mutex
	checkpoints []chain.Sequence
	// hasReadError is true once a read has failed. The store that failed reports its own damage.
	hasReadError bool
}

// addInput returns stored, a file of the segment of checkpoint, as a reader that records its errors.
func (s *storedInputs) addInput(checkpoint chain.Sequence, stored io.Reader) io.Reader {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.checkpoints = append(s.checkpoints, checkpoint)
	return recordingReader{stored, s}
}

// listSuspects returns the checkpoints of the inputs, unless a failed read explains the failure of the job.
func (s *storedInputs) listSuspects() []chain.Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasReadError {
		return nil
	}
	return s.checkpoints
}

type recordingReader struct {
	stored io.Reader
	inputs *storedInputs
}

func (r recordingReader) Read(buffer []byte) (int, error) {
	count, err := r.stored.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.inputs.mutex.Lock()
		defer r.inputs.mutex.Unlock()
		r.inputs.hasReadError = true
	}
	return count, err
}
