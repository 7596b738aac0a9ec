package simulator

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// runHash covers the time and content of every write to the network, which includes the clients' history, and of
// every log record above the debug level. A process has one run.
var runHash = &eventHash{digest: xxhash.New()}

// tracesTraffic logs each write with the hash so far, so that diff finds the point at which two runs part.
var tracesTraffic = os.Getenv("LEDGERSYNC_TRACE_TRAFFIC") != ""

type eventHash struct {
	mutex  sync.Mutex
	digest *xxhash.Digest
}

// GetRunHash returns the hash of the run so far.
func GetRunHash() string {
	runHash.mutex.Lock()
	defer runHash.mutex.Unlock()
	return fmt.Sprintf("%016x", runHash.digest.Sum64())
}

// Write adds an event at the current time.
func (h *eventHash) Write(data []byte) (int, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var instant [8]byte
	binary.BigEndian.PutUint64(instant[:], uint64(time.Now().UnixNano()))
	_, _ = h.digest.Write(instant[:]) // never fails
	return h.digest.Write(data)
}

func (h *eventHash) addWrite(from, to string, data []byte) {
	_, _ = h.Write(data) // never fails
	if tracesTraffic {
		slog.Debug("write", "from", from, "to", to, "bytes", len(data), "hash", GetRunHash(), "start", data[:min(len(data), 400)])
	}
}
