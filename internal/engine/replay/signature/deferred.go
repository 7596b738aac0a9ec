package signature

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// Bounds of a batch. Larger batches cost less for each signature (journal/signatures.md).
const (
	minBatchSignatures = 256
	maxBatchSignatures = 8192
)

// maxSharingThreads is the concurrency of a process that has one core, or shares its cores. With more
// threads a batch has half the size, so that more signatures are verified while the ledgers execute.
const maxSharingThreads = 2

// threadsPerBatch is the concurrency that justifies one more, smaller batch.
// A process with few threads shares its cores with other workers, and there
// parallel batches only add CPU time.
const threadsPerBatch = 4

// check is a signature that awaits verification.
type check struct {
	// input is R, the public key and the message, as Ed25519 hashes them.
	input        [32 + 32 + 64]byte
	s            [32]byte
	messageBytes uint8
}

func (c *check) getR() *[32]byte   { return (*[32]byte)(c.input[:]) }
func (c *check) getKey() *[32]byte { return (*[32]byte)(c.input[32:]) }

// Pool holds what concurrent batch verifications share. It is safe for concurrent use.
type Pool struct {
	concurrency int
	slots       *semaphore.Weighted // one for each running goroutine
	keys        *keyCache
	buffers     sync.Pool // of *[maxBatchSignatures]check
	equations   sync.Pool // of *equation
}

// NewPool returns a pool that runs at most concurrency goroutines, and keeps
// at most keyCacheBytes of decompressed public keys.
func NewPool(concurrency int, keyCacheBytes int64) *Pool {
	return &Pool{
		concurrency: concurrency,
		slots:       semaphore.NewWeighted(int64(concurrency)),
		keys:        newKeyCache(keyCacheBytes),
		buffers:     sync.Pool{New: func() any { return new([maxBatchSignatures]check) }},
		equations:   sync.Pool{New: func() any { return newEquation() }},
	}
}

// Deferred is a Verifier that accepts every signature at once and verifies it
// later, in a batch. The caller ends it with Wait or Discard. It is not safe for concurrent use.
type Deferred struct {
	pool      *Pool
	buffer    *[maxBatchSignatures]check
	count     int // of checks in buffer
	batchSize int
	running   sync.WaitGroup
	hasFailed atomic.Bool
}

// NewDeferred returns a Deferred for about expectedCount signatures.
func (p *Pool) NewDeferred(expectedCount int) *Deferred {
	d := &Deferred{pool: p, batchSize: maxBatchSignatures}
	if p.concurrency > maxSharingThreads {
		d.batchSize /= 2
	}
	if batchCount := p.concurrency / threadsPerBatch; batchCount > 1 {
		d.batchSize = min(max(expectedCount/batchCount, minBatchSignatures), d.batchSize)
	}
	return d
}

// Verify implements Verifier. It blocks while a full batch waits for a goroutine.
func (d *Deferred) Verify(key *[32]byte, message []byte, signature *[64]byte) bool {
	if d.buffer == nil {
		d.buffer = d.pool.buffers.Get().(*[maxBatchSignatures]check)
	}
	c := &d.buffer[d.count]
	*c.getR(), *c.getKey(), c.s = [32]byte(signature[:]), *key, [32]byte(signature[32:])
	c.messageBytes = uint8(copy(c.input[64:], message))
	if d.count++; d.count == d.batchSize {
		full := d.buffer
		d.buffer, d.count = nil, 0
		_ = d.pool.slots.Acquire(context.Background(), 1) // It fails only if its context ends.
		d.running.Go(func() {
			d.verifyBatch(full, d.batchSize)
			d.pool.slots.Release(1)
		})
	}
	return true
}

// verifyBatch verifies the first count checks and releases buffer.
func (d *Deferred) verifyBatch(buffer *[maxBatchSignatures]check, count int) {
	defer d.pool.buffers.Put(buffer)
	if d.hasFailed.Load() {
		return
	}
	e := d.pool.equations.Get().(*equation)
	defer d.pool.equations.Put(e)
	if !e.verify(buffer[:count], d.pool.keys) {
		d.hasFailed.Store(true)
	}
}

// Wait reports whether all signatures passed. It is true if Exact accepts them
// all. Otherwise it is false, except with probability 2^-128, or where each
// signature that Exact rejects is wrong only by a point of small order.
func (d *Deferred) Wait() bool {
	if d.buffer != nil {
		d.verifyBatch(d.buffer, d.count)
	}
	d.running.Wait()
	return !d.hasFailed.Load()
}

// Discard abandons the signatures that are not verified yet, and waits for running goroutines.
func (d *Deferred) Discard() {
	d.hasFailed.Store(true)
	d.Wait()
}
