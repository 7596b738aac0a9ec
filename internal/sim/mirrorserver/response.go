package mirrorserver

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
)

const (
	// A trickling response sends 1,000 bytes per second.
	trickleBytes    = 100
	trickleInterval = 100 * time.Millisecond
	// largeBucketBytes is the least size that reset_large_bucket affects.
	largeBucketBytes = 64 << 10
)

var errInterrupted = errors.New("response interrupted by a fault")

// newBandwidthLimiter returns a token bucket that holds 20 ms of bytes, or nil for no cap.
func newBandwidthLimiter(megabitsPerSecond float64) *rate.Limiter {
	if megabitsPerSecond == 0 {
		return nil
	}
	bytesPerSecond := megabitsPerSecond * 1e6 / 8
	return rate.NewLimiter(rate.Limit(bytesPerSecond), max(1, int(bytesPerSecond/50)))
}

// response is the state of one archive request. As an http.ResponseWriter it
// counts body bytes and applies the bandwidth cap and bodyFault.
type response struct {
	http.ResponseWriter
	server       *Server
	request      *http.Request
	ctx          context.Context // also ends when the server is closed
	path         string
	file         archive.File // zero for the root state
	isRedirected bool
	bodyFault    scenario.FaultKind // drawn for this request; it fires only in a file's body
}

// recordFault counts a fault, unless the request is a HEAD, which may not reveal it.
func (r *response) recordFault(kind scenario.FaultKind) {
	if r.request.Method == http.MethodGet {
		r.server.counters.addFault(kind, r.path)
	}
}

func (r *response) flush() error { return http.NewResponseController(r.ResponseWriter).Flush() }

// resetConnection closes the connection with a TCP reset.
func (r *response) resetConnection() {
	connection, _, err := http.NewResponseController(r.ResponseWriter).Hijack()
	if err != nil {
		panic(http.ErrAbortHandler) // net/http's way to abort a stream that cannot be hijacked
	}
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
		_ = tcpConnection.SetLinger(0) // on failure the connection is still closed
	}
	connection.Close()
}

// Write sends a body that is not a file, such as an error page.
func (r *response) Write(data []byte) (int, error) {
	if r.request.Method == http.MethodHead {
		return len(data), nil
	}
	sentBytes, err := r.sendBytes(newMemoryContent(data).reader, int64(len(data)), math.MaxInt64, 0)
	return int(sentBytes), err
}

// ReadFrom sends the body of a file. http.ServeContent calls it with a limited reader.
func (r *response) ReadFrom(source io.Reader) (int64, error) {
	limited, isLimited := source.(*io.LimitedReader)
	if !isLimited {
		return io.Copy(struct{ io.Writer }{r}, source)
	}
	source, sizeBytes := limited.R, limited.N
	switch r.bodyFault {
	case scenario.FaultTrickle:
		r.recordFault(r.bodyFault)
		return r.sendBytes(source, sizeBytes, trickleBytes, trickleInterval)
	case scenario.FaultOneBytePerSecond:
		r.recordFault(r.bodyFault)
		return r.sendBytes(source, sizeBytes, 1, time.Second)
	case scenario.FaultStall, scenario.FaultReset:
		return r.sendAndInterrupt(source, sizeBytes/2)
	case scenario.FaultResetLargeBucket:
		// A request that resumes the download succeeds.
		isResumed := r.request.Header.Get("Range") != "" && !strings.HasPrefix(r.request.Header.Get("Range"), "bytes=0-")
		if r.file.Category == archive.CategoryBucket && sizeBytes >= largeBucketBytes && !isResumed {
			return r.sendAndInterrupt(source, sizeBytes*9/10)
		}
	}
	return r.sendBytes(source, sizeBytes, math.MaxInt64, 0)
}

func (r *response) sendAndInterrupt(source io.Reader, sizeBytes int64) (int64, error) {
	r.recordFault(r.bodyFault)
	sentBytes, err := r.sendBytes(source, sizeBytes, math.MaxInt64, 0)
	if err = errors.Join(err, r.flush()); err != nil {
		return sentBytes, err
	}
	switch r.bodyFault {
	case scenario.FaultStall:
		<-r.ctx.Done()
	case scenario.FaultResetLargeBucket:
		// A reset would discard the bytes still in the socket buffer, so close in order.
		panic(http.ErrAbortHandler)
	}
	r.resetConnection()
	return sentBytes, errInterrupted
}

// sendBytes sends sizeBytes from source in chunks of at most chunkBytes, with
// interval between them, within the bandwidth cap.
func (r *response) sendBytes(source io.Reader, sizeBytes, chunkBytes int64, interval time.Duration) (sentBytes int64, err error) {
	limiter := r.server.limiter
	if limiter != nil {
		chunkBytes = min(chunkBytes, max(1, int64(limiter.Burst())/2), 256<<10)
	}
	for sentBytes < sizeBytes {
		if sentBytes > 0 {
			if err := r.flush(); err != nil {
				return sentBytes, err
			}
			wait.Sleep(r.ctx, interval)
		}
		byteCount := min(chunkBytes, sizeBytes-sentBytes)
		if limiter != nil {
			if err := limiter.WaitN(r.ctx, int(byteCount)); err != nil {
				return sentBytes, err
			}
		} else if err := r.ctx.Err(); err != nil {
			return sentBytes, err
		}
		// Bytes are counted first, so that a client that has them sees them in the counters.
		r.server.counters.addBodyBytes(r.path, byteCount)
		copiedBytes, err := io.CopyN(r.ResponseWriter, source, byteCount)
		sentBytes += copiedBytes
		if err != nil {
			r.server.counters.addBodyBytes(r.path, copiedBytes-byteCount)
			return sentBytes, err
		}
	}
	return sentBytes, nil
}
