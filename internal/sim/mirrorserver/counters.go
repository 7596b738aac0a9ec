package mirrorserver

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
)

// ControlPrefix starts the paths of the control endpoints: GET counters, POST
// repair and POST outage?duration_ms=N. No fault or counter applies to them.
const ControlPrefix = "/_mirror/"

// Keys of Counters.Faults other than the scenario's fault kinds. Each is the
// scenario key that causes it.
const (
	CounterNoGoodCopy       scenario.FaultKind = "no_good_copy"
	CounterMissingShard     scenario.FaultKind = "missing_shard"
	CounterLag              scenario.FaultKind = "lag_checkpoints"
	CounterCached404        scenario.FaultKind = "cached_404_ms"
	CounterStaleRootState   scenario.FaultKind = "root_state"
	CounterConcurrencyLimit scenario.FaultKind = "max_concurrent_requests"
	CounterOutage           scenario.FaultKind = "outages"
)

// Counters is what a server has done since it started.
type Counters struct {
	Requests int64 `json:"requests"`
	// GzipRequests is the part of Requests for gzip files, which state files and lake objects are not.
	GzipRequests int64 `json:"gzip_requests"`
	// BodyBytes counts the body bytes handed to the socket, of error pages too.
	BodyBytes int64 `json:"body_bytes"`
	// LakeBytes is the part of BodyBytes for the paths below LakePrefix.
	LakeBytes int64 `json:"lake_bytes"`
	// BucketBytes is the part of BodyBytes for buckets.
	BucketBytes int64 `json:"bucket_bytes"`
	// Faults counts the GET requests that each kind of fault affected.
	Faults map[scenario.FaultKind]int64 `json:"faults"`
	// FaultedFiles lists the archive paths of those requests in ascending order.
	FaultedFiles map[scenario.FaultKind][]string `json:"faulted_files"`
}

// maxFaultedFileCount bounds each list of Counters.FaultedFiles.
const maxFaultedFileCount = 1 << 18

type faultRecord struct {
	count int64
	paths map[string]struct{}
}

type counters struct {
	requests, gzipRequests, bodyBytes, lakeBytes, bucketBytes atomic.Int64

	mutex  sync.Mutex
	faults map[scenario.FaultKind]*faultRecord
}

func (c *counters) addRequest(path string) {
	c.requests.Add(1)
	if strings.HasSuffix(path, ".gz") {
		c.gzipRequests.Add(1)
	}
}

func (c *counters) addBodyBytes(path string, byteCount int64) {
	c.bodyBytes.Add(byteCount)
	if strings.HasPrefix(path, LakePrefix) {
		c.lakeBytes.Add(byteCount)
	} else if strings.HasPrefix(path, string(archive.CategoryBucket)+"/") {
		c.bucketBytes.Add(byteCount)
	}
}

func (c *counters) addFault(kind scenario.FaultKind, path string) {
	_, isFile := archive.ParsePath(path)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.faults == nil {
		c.faults = map[scenario.FaultKind]*faultRecord{}
	}
	record := c.faults[kind]
	if record == nil {
		record = &faultRecord{paths: map[string]struct{}{}}
		c.faults[kind] = record
	}
	record.count++
	if (isFile || path == archive.RootStatePath || strings.HasPrefix(path, LakePrefix)) && len(record.paths) < maxFaultedFileCount {
		record.paths[path] = struct{}{}
	}
}

// GetCounters returns a copy of the counters.
func (s *Server) GetCounters() Counters {
	result := Counters{
		Requests:     s.counters.requests.Load(),
		GzipRequests: s.counters.gzipRequests.Load(),
		BodyBytes:    s.counters.bodyBytes.Load(),
		LakeBytes:    s.counters.lakeBytes.Load(),
		BucketBytes:  s.counters.bucketBytes.Load(),
		Faults:       map[scenario.FaultKind]int64{},
		FaultedFiles: map[scenario.FaultKind][]string{},
	}
	s.counters.mutex.Lock()
	defer s.counters.mutex.Unlock()
	for kind, record := range s.counters.faults {
		result.Faults[kind] = record.count
		result.FaultedFiles[kind] = slices.Sorted(maps.Keys(record.paths))
	}
	return result
}

func (s *Server) newControlHandler() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+ControlPrefix+"counters", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = jsonreply.Write(writer, s.GetCounters()) // fails only if the client is gone
	})
	mux.HandleFunc("POST "+ControlPrefix+"repair", func(writer http.ResponseWriter, _ *http.Request) {
		s.Repair()
		writer.WriteHeader(http.StatusNoContent)
	})
	mux.HandleFunc("POST "+ControlPrefix+"outage", func(writer http.ResponseWriter, request *http.Request) {
		text := request.URL.Query().Get("duration_ms")
		milliseconds, err := strconv.Atoi(text)
		if err != nil || milliseconds < 0 || milliseconds > scenario.MaxMilliseconds {
			http.Error(writer, fmt.Sprintf("duration_ms=%.40q is invalid, expected 0 to %d", text, scenario.MaxMilliseconds), http.StatusBadRequest)
			return
		}
		s.StartOutage(time.Duration(milliseconds) * time.Millisecond)
		writer.WriteHeader(http.StatusNoContent)
	})
	return mux
}
