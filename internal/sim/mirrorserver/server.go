// Package mirrorserver serves a history archive over HTTP/1.1 with the speed
// limits and faults of one mirror of a scenario, and counts what it sent.
package mirrorserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"resenje.org/singleflight"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// redirectPrefix is where the redirect fault sends a client, below the archive root.
const redirectPrefix = "_moved/"

// Options configures a Server.
type Options struct {
	// Directories are archive roots. The first that has a file supplies it, so
	// a fork or live overlay precedes the generated archive. The last must exist.
	Directories []string
	// UpstreamURL, if set, is the archive that supplies the root state and
	// every file that Directories lack.
	UpstreamURL string
	// FindPeer, if set, returns the URL of the machine of this mirror that holds a file, or "" for this one.
	FindPeer func(path string) string
	// LakeDirectory, if set, is a SEP-54 data lake to serve below LakePrefix.
	LakeDirectory string
	// LakeLatencyMilliseconds, unless it is 0, replaces the mirror's latency below LakePrefix.
	LakeLatencyMilliseconds float64
	// Seed and Index select the files that have permanent faults.
	Seed  int64
	Index int
	// Mirror is a validated description. ForkFrom has no effect here: the
	// caller supplies the fork in Directories.
	Mirror scenario.Mirror
	// NoGoodCopy lists paths that are always bad.
	NoGoodCopy []string
	// NoGoodCopyCurrs lists further such files: the curr of a level in the state file of a checkpoint.
	// The state file before it claims that the merge has shadows, so that no store replaces the file by merging its inputs.
	NoGoodCopyCurrs []bucketlist.Position
}

// NewOptions returns the options of mirror index of a scenario.
func NewOptions(description *scenario.Scenario, index int, directories ...string) Options {
	options := Options{Directories: directories, Seed: description.GetRunSeed(), Index: index, Mirror: description.Mirrors[index]}
	if description.Lake != nil {
		options.LakeLatencyMilliseconds = description.Lake.LatencyMilliseconds
	}
	for _, file := range description.NoGoodCopy {
		switch checkpoint := description.GetNoGoodCopyCheckpoint(file); file.Category {
		case scenario.CategoryDeepBucket:
			options.NoGoodCopyCurrs = append(options.NoGoodCopyCurrs, bucketlist.Position{Checkpoint: checkpoint, BucketID: bucketlist.BucketID{Level: description.Cluster.RemoteLevel, IsCurr: true}})
		case scenario.CategoryDeepState:
			options.NoGoodCopy = append(options.NoGoodCopy, archive.GetCheckpointPath(archive.CategoryHistory, checkpoint))
		default:
			options.NoGoodCopy = append(options.NoGoodCopy, archive.GetCheckpointPath(archive.Category(file.Category), checkpoint))
		}
	}
	return options
}

// Server is an http.Handler. It is safe for concurrent use.
type Server struct {
	options   Options
	files     *fileSource
	lake      *lake // nil if there is none
	mutated   mutationCache
	mutations singleflight.Group[string, []byte] // by path
	limiter   *rate.Limiter                      // nil without a bandwidth cap
	counters  counters
	control   *http.ServeMux
	lifetime  context.Context
	cancel    context.CancelFunc

	// initialCheckpoint is the newest published checkpoint at start-up.
	initialCheckpoint chain.Sequence
	activeRequests    atomic.Int64
	rootRequestCount  atomic.Int64
	isRepaired        atomic.Bool

	mutex        sync.Mutex
	random       *rand.Rand
	firstRequest time.Time
	outageEnd    time.Time
	cached404s   map[string]time.Time // path to expiry
}

// New returns a server. The caller closes it.
func New(options Options) (*Server, error) {
	files, err := newFileSource(options.Directories, options.UpstreamURL)
	if err != nil {
		return nil, err
	}
	for _, position := range options.NoGoodCopyCurrs {
		path, err := files.findCurrPath(position)
		if err != nil {
			return nil, err
		}
		options.NoGoodCopy = append(slices.Clip(options.NoGoodCopy), path)
	}
	lake, err := openLake(options.LakeDirectory, files)
	if err != nil {
		return nil, err
	}
	server := &Server{
		lake:       lake,
		options:    options,
		files:      files,
		limiter:    newBandwidthLimiter(options.Mirror.MegabitsPerSecond),
		random:     rand.New(rand.NewPCG(uint64(options.Seed), uint64(options.Index))),
		cached404s: map[string]time.Time{},
	}
	// Otherwise the first requests get silence while these are compressed.
	if options.Mirror.Faults[scenario.FaultGzipBomb] > 0 {
		getBombMember()
	}
	if options.Mirror.Faults[scenario.FaultHugeRecord] > 0 {
		getHugeRecordFile()
	}
	server.control = server.newControlHandler()
	server.lifetime, server.cancel = context.WithCancel(context.Background())
	server.initialCheckpoint = server.getPublishedCheckpoint(server.lifetime)
	return server, nil
}

// Close ends stalled and slow responses, so that the HTTP server can shut down.
func (s *Server) Close() {
	s.cancel()
	s.files.client.CloseIdleConnections()
}

// Repair makes every file present and correct from now on. It leaves a fork,
// the lag and the faults of requests in effect.
func (s *Server) Repair() { s.isRepaired.Store(true) }

// StartOutage resets every archive request that arrives during duration.
func (s *Server) StartOutage(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outageEnd = time.Now().Add(duration)
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if strings.HasPrefix(request.URL.Path, ControlPrefix) {
		s.control.ServeHTTP(writer, request)
		return
	}
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		writer.Header().Set("Allow", "GET, HEAD")
		http.Error(writer, "the archive is read-only", http.StatusMethodNotAllowed)
		return
	}
	if s.options.FindPeer != nil {
		// The peer applies the faults and the latency, and counts the request.
		if peerURL := s.options.FindPeer(strings.TrimPrefix(strings.TrimPrefix(request.URL.Path, "/"), redirectPrefix)); peerURL != "" {
			writer.Header().Set("Location", strings.TrimSuffix(peerURL, "/")+request.URL.RequestURI())
			writer.WriteHeader(http.StatusTemporaryRedirect)
			return
		}
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	s.counters.addRequest(request.URL.Path)
	reply := &response{ResponseWriter: writer, server: s, request: request, ctx: ctx}
	reply.path, reply.isRedirected = strings.CutPrefix(strings.TrimPrefix(request.URL.Path, "/"), redirectPrefix)

	isDown, fault := s.admitRequest()
	if isDown {
		reply.recordFault(CounterOutage)
		reply.resetConnection()
		return
	}
	activeCount := s.activeRequests.Add(1)
	defer s.activeRequests.Add(-1)
	wait.Sleep(reply.ctx, s.getLatency(reply.path))
	if limit := s.options.Mirror.MaxConcurrentRequests; limit > 0 && activeCount > int64(limit) {
		reply.recordFault(CounterConcurrencyLimit)
		s.sendRefusal(reply, http.StatusTooManyRequests)
		return
	}
	switch fault {
	case scenario.FaultHTTP429:
		reply.recordFault(fault)
		s.sendRefusal(reply, http.StatusTooManyRequests)
	case scenario.FaultHTTP503:
		reply.recordFault(fault)
		s.sendRefusal(reply, http.StatusServiceUnavailable)
	case scenario.FaultSilence:
		reply.recordFault(fault)
		<-ctx.Done()
		reply.resetConnection()
	default:
		reply.bodyFault = fault
		s.serveArchive(reply)
	}
}

func (s *Server) getLatency(path string) time.Duration {
	milliseconds := s.options.Mirror.LatencyMilliseconds
	if strings.HasPrefix(path, LakePrefix) {
		milliseconds = cmp.Or(s.options.LakeLatencyMilliseconds, milliseconds)
	}
	return time.Duration(milliseconds * float64(time.Millisecond))
}

// admitRequest reports whether an outage is in effect, and draws the request's fault.
func (s *Server) admitRequest() (isDown bool, fault scenario.FaultKind) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if s.firstRequest.IsZero() {
		s.firstRequest = now
		s.cacheInitial404s(now)
	}
	isDown = now.Before(s.outageEnd)
	elapsed := int(now.Sub(s.firstRequest).Milliseconds())
	for _, outage := range s.options.Mirror.Outages {
		isDown = isDown || (elapsed >= outage.StartMilliseconds && elapsed < outage.StartMilliseconds+outage.DurationMilliseconds)
	}
	return isDown, selectFault(s.options.Mirror.Faults, scenario.RequestFaults, s.random.Float64())
}

func (s *Server) sendRefusal(reply *response, status int) {
	if !s.options.Mirror.OmitRetryAfter {
		reply.Header().Set("Retry-After", "1")
	}
	http.Error(reply, http.StatusText(status), status)
}

func (s *Server) serveArchive(reply *response) {
	file, err := s.openPublishedFile(reply)
	if err == nil {
		defer file.close()
		err = s.serveFile(reply, file)
	}
	if errors.Is(err, fs.ErrNotExist) {
		http.NotFound(reply, reply.request)
	} else if err != nil {
		http.Error(reply, fmt.Sprintf("read %s: %v", reply.path, err), http.StatusBadGateway)
	}
}
