// Package cloneserver serves the stitched files of a node to clones and backups, from any one of its stores.
package cloneserver

import (
	"context"
	"io/fs"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/source/backup"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

const (
	// queryAddressPath, on the internal port only, answers with the store's element of clonesource.Manifest.Stores.
	queryAddressPath = "/store/query-address"
	// peerStallTimeout fails a relayed request early enough to try another replica before the client times out.
	peerStallTimeout = 16 * protocol.HeartbeatInterval
	// maxBackupUploads bounds the memory and the disk reads of uploads to a backup.
	maxBackupUploads = 8
)

// Options configures a Server.
type Options struct {
	Name        string // of the store
	Address     string // of its internal endpoint
	Directory   string
	Credentials *transport.Credentials
	// BackupLocations holds the directories and S3 prefixes that a client may have this store upload a backup to.
	BackupLocations []string

	Segments *segmentstore.Future
	Reader   *reader.Reader
	Leader   *transport.LeaderClient
}

// Server serves clonesource.PathPrefix: on the query port, and on the internal port for the requests that other stores relay.
// It leaves authentication to its caller, and is safe for concurrent use.
type Server struct {
	http.Handler

	options     Options
	peers       *http.Client
	uploadSlots *semaphore.Weighted
	// sendSlots limits the writes of files to clones and backups to half of the cores, so that queries find an idle one.
	sendSlots       *semaphore.Weighted
	backupLocations backup.Locations
	queryPort       atomic.Int32
}

// New returns a server whose idle connections close when ctx ends.
func New(ctx context.Context, options Options) *Server {
	mux := http.NewServeMux()
	s := &Server{
		Handler: mux, options: options, peers: transport.NewBulkClient(options.Credentials),
		uploadSlots:     semaphore.NewWeighted(maxBackupUploads),
		sendSlots:       semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2))),
		backupLocations: backup.OpenLocations(options.BackupLocations),
	}
	context.AfterFunc(ctx, s.peers.CloseIdleConnections)
	for pattern, serve := range map[string]func(http.ResponseWriter, *http.Request, *segmentstore.Store) error{
		"GET " + clonesource.ManifestPath: s.serveManifest,
		"GET " + clonesource.DigestsPath:  s.serveDigests,
		"GET " + clonesource.SegmentsPath: s.serveSegment,
		"GET " + clonesource.ObjectsPath:  s.serveObject,
		"POST " + clonesource.BackupPath:  s.serveBackup,
		"/":                               func(http.ResponseWriter, *http.Request, *segmentstore.Store) error { return fs.ErrNotExist },
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			segments, err := options.Segments.WaitForStore(request.Context())
			if err == nil {
				err = serve(writer, request, segments)
			}
			if err != nil {
				writeError(writer, err)
			}
		})
	}
	return s
}

// RegisterHandlers adds the routes that other stores call to the mux of the internal port.
func (s *Server) RegisterHandlers(mux *http.ServeMux) {
	mux.Handle(clonesource.PathPrefix, s)
	mux.HandleFunc("GET "+queryAddressPath, func(writer http.ResponseWriter, _ *http.Request) {
		_ = writeReply(writer, getQueryAddress(s.options.Address, int(s.queryPort.Load())))
	})
}

// SetQueryPort supplies the port at which other machines reach the store's queries. It is 0 until then, and if none does.
func (s *Server) SetQueryPort(port int) { s.queryPort.Store(int32(port)) }

// getQueryAddress returns where other machines reach the query port of a store, or "". At a
// loopback address, a clone would send the token to some service of its own machine.
func getQueryAddress(internalAddress string, queryPort int) string {
	if queryPort == 0 {
		return ""
	}
	host, _, err := net.SplitHostPort(internalAddress)
	if err != nil || endpoint.IsLoopback(host) {
		return ""
	}
	return net.JoinHostPort(host, strconv.Itoa(queryPort))
}
