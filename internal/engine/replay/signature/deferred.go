package signature

import (
	"sync"
	"sync/atomic"
)

const (
	// batchSignatures is the size at which a batch is verified without waiting for more.
	batchSignatures = 4096
	// minSplitSignatures is the smallest part into which the last batch is divided among goroutines.
	minSplitSignatures = 1024
)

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
	slots     chan struct{} // one element for each running goroutine
	keys      *keyCache
	buffers   sync.Pool // of *[batchSignatures]check
	equations sync.Pool // of *equation
}

// NewPool returns a pool that runs at most concurrency goroutines, and keeps
// at most keyCacheBytes of decompressed public keys.
func NewPool(concurrency int, keyCacheBytes int64) *Pool {
	return &Pool{
		slots:     make(chan struct{}, concurrency),
		keys:      newKeyCache(keyCacheBytes),
		buffers:   sync.Pool{New: func() any { return new([batchSignatures]check) }},
		equations: sync.Pool{New: func() any { return newEquation() }},
	}
}

// Deferred is a Verifier that accepts every signature at once and verifies it
// later, in a batch. The caller ends it with Wait or Discard. It is not safe for concurrent use.
type Deferred struct {
	pool      *Pool
	buffer    *[batchSignatures]check
	count     int // of checks in buffer
	running   sync.WaitGroup
	hasFailed atomic.Bool
}

// NewDeferred returns a Deferred without signatures.
func (p *Pool) NewDeferred() *Deferred { return &Deferred{pool: p} }

// Verify implements Verifier. It blocks while a full batch waits for a goroutine.
func (d *Deferred) Verify(key *[32]byte, message []byte, signature *[64]byte) bool {
	if d.buffer == nil {
		d.buffer = d.pool.buffers.Get().(*[batchSignatures]check)
	}
	c := &d.buffer[d.count]
	*c.getR(), *c.getKey(), c.s = [32]byte(signature[:]), *key, [32]byte(signature[32:])
	c.messageBytes = uint8(copy(c.input[64:], message))
	if d.count++; d.count == batchSignatures {
		full := d.buffer
		d.buffer, d.count = nil, 0
		d.startGoroutine(func() {
			d.verifyBatch(full[:])
			d.pool.buffers.Put(full)
		})
	}
	return true
}

func (d *Deferred) startGoroutine(run func()) {
	d.pool.slots <- struct{}{}
	d.running.Go(func() {
		run()
		<-d.pool.slots
	})
}

func (d *Deferred) verifyBatch(checks []check) {
	if d.hasFailed.Load() {
		return
	}
	e := d.pool.equations.Get().(*equation)
	defer d.pool.equations.Put(e)
	if !e.verify(checks, d.pool.keys) {
		d.hasFailed.Store(true)
	}
}

// Wait reports whether all signatures passed. It is true if Exact accepts them
// all. Otherwise it is false, except with probability 2^-128, or where each
// signature that Exact rejects is wrong only by a point of small order.
func (d *Deferred) Wait() bool {
	if d.buffer != nil {
		checks := d.buffer[:d.count]
		idleCount := cap(d.pool.slots) - len(d.pool.slots)
		for partCount := min(idleCount, len(checks)/minSplitSignatures); partCount > 1; partCount-- {
			part := checks[:len(checks)/partCount]
			checks = checks[len(part):]
			d.startGoroutine(func() { d.verifyBatch(part) })
		}
		d.verifyBatch(checks)
		defer d.pool.buffers.Put(d.buffer)
	}
	d.running.Wait()
	return !d.hasFailed.Load()
}

// Discard abandons the signatures that are not verified yet, and waits for running goroutines.
func (d *Deferred) Discard() {
	d.hasFailed.Store(true)
	d.Wait()
}
