package store

import (
	"io"
	"sync/atomic"
	"time"

	"ledgersync/internal/wire/protocol"
)

// waitMeter divides the time of incoming segments between the network and the disk. It is safe for concurrent use.
type waitMeter struct{ networkNanoseconds, diskNanoseconds atomic.Int64 }

type timedReader struct {
	io.Reader
	nanoseconds atomic.Int64
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	start := time.Now()
	byteCount, err := r.Reader.Read(buffer)
	r.nanoseconds.Add(int64(time.Since(start)))
	return byteCount, err
}

// measure calls put. The time that it does not spend reading content counts for the disk.
func (m *waitMeter) measure(content io.Reader, put func(io.Reader) error) error {
	start, timed := time.Now(), &timedReader{Reader: content}
	err := put(timed)
	networkNanoseconds := timed.nanoseconds.Load()
	m.networkNanoseconds.Add(networkNanoseconds)
	m.diskNanoseconds.Add(int64(time.Since(start)) - networkNanoseconds)
	return err
}

func (m *waitMeter) getWaits() protocol.StoreWaits {
	return protocol.StoreWaits{Network: time.Duration(m.networkNanoseconds.Load()), Disk: time.Duration(m.diskNanoseconds.Load())}
}
