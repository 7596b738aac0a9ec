package store

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/source/backup"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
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

// cloneServer serves the files of this node to clones and backups: on the
// query port, and on the internal port for the requests that other stores relay.
type cloneServer struct {
	*server
	leader      *transport.LeaderClient
	peers       *http.Client
	uploadSlots *semaphore.Weighted
	// sendSlots admits the writes of files to clones and backups on half of the cores, so that queries find an idle one.
	sendSlots       *semaphore.Weighted
	backupLocations backup.Locations
}

// cloneError is the body of an error reply.
type cloneError struct {
	statusCode int
	Code       string `json:"code"`
	Message    string `json:"message"`
}

func (e *cloneError) Error() string { return e.Message }

func (s *server) newCloneHandler(leader *transport.LeaderClient) http.Handler {
	c := &cloneServer{server: s, leader: leader, peers: transport.NewBulkClient(s.options.Credentials)}
	c.uploadSlots = semaphore.NewWeighted(maxBackupUploads)
	c.sendSlots = semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2)))
	c.backupLocations = backup.OpenLocations(s.options.BackupLocations)
	context.AfterFunc(s.ctx, c.peers.CloseIdleConnections)
	mux := http.NewServeMux()
	for pattern, serve := range map[string]func(http.ResponseWriter, *http.Request, *segmentstore.Store) error{
		"GET " + clonesource.ManifestPath: c.serveManifest,
		"GET " + clonesource.DigestsPath:  c.serveDigests,
		"GET " + clonesource.SegmentsPath: c.serveSegment,
		"GET " + clonesource.ObjectsPath:  c.serveObject,
		"POST " + clonesource.BackupPath:  c.serveBackup,
		"/":                               func(http.ResponseWriter, *http.Request, *segmentstore.Store) error { return fs.ErrNotExist },
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			segments, err := s.waitForSegments(request.Context())
			if err == nil {
				err = serve(writer, request, segments)
			}
			if err != nil {
				writeCloneError(writer, err)
			}
		})
	}
	return mux
}

// addCloneRoutes adds the routes that other stores call to the internal port.
func (s *server) addCloneRoutes(mux *http.ServeMux) {
	mux.Handle(clonesource.PathPrefix, s.cloneHandler)
	mux.HandleFunc("POST "+clonesource.RelayPath, s.serveCloneRelay)
	mux.HandleFunc("GET "+queryAddressPath, func(writer http.ResponseWriter, _ *http.Request) {
		_ = writeCloneReply(writer, getQueryAddress(s.options.Address, int(s.queryPort.Load())))
	})
}

// getQueryAddress returns where other machines reach the query port of a store, or "". At a
// loopback address, a clone would send the token to some service of its own machine.
func getQueryAddress(internalAddress string, queryPort int) string {
	host, _, err := net.SplitHostPort(internalAddress)
	if err != nil || queryPort == 0 || endpoint.IsLoopback(host) {
		return ""
	}
	return net.JoinHostPort(host, strconv.Itoa(queryPort))
}

func writeCloneError(writer http.ResponseWriter, err error) {
	failure, isClassified := errors.AsType[*cloneError](err)
	switch {
	case isClassified:
	case errors.Is(err, fs.ErrNotExist):
		failure = &cloneError{http.StatusNotFound, "not_found", err.Error()}
	case errors.Is(err, reader.ErrNotSynced):
		failure = &cloneError{http.StatusConflict, "not_synced", err.Error()}
	default:
		failure = &cloneError{http.StatusServiceUnavailable, "unavailable", err.Error()}
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(failure.statusCode)
	_ = jsonreply.Write(writer, failure) // fails only if the client is gone
}

func writeCloneReply(writer http.ResponseWriter, reply any) error {
	writer.Header().Set("Content-Type", "application/json")
	_ = jsonreply.Write(writer, reply) // fails only if the client is gone
	return nil
}

func newCloneArgumentError(format string, arguments ...any) error {
	return &cloneError{http.StatusBadRequest, "invalid_argument", fmt.Sprintf(format, arguments...)}
}

// parseRange returns the ledgers of a request, which are stitched.
func (c *cloneServer) parseRange(request *http.Request) (chain.Range, error) {
	query := request.URL.Query()
	first, firstError := parseSequence(query.Get("from"))
	last, lastError := parseSequence(query.Get("to"))
	if firstError != nil || lastError != nil || first == 0 || last < first || last-first >= clonesource.MaxDigestLedgers {
		return chain.Range{}, newCloneArgumentError("from is %.20q and to is %.20q, expected a range of 1 to %d ledgers", query.Get("from"), query.Get("to"), clonesource.MaxDigestLedgers)
	}
	return chain.Range{First: first, Last: last}, c.reader.CheckSynced(request.Context(), last)
}

func isLocalOnly(request *http.Request) bool {
	return request.URL.Query().Has(clonesource.LocalParameter)
}

func (c *cloneServer) serveManifest(writer http.ResponseWriter, request *http.Request, segments *segmentstore.Store) error {
	reply, err := c.reader.GetWatermark(request.Context())
	if err != nil {
		return err
	}
	members := c.reader.ListMembers()
	manifest := clonesource.Manifest{
		Identity: segments.GetIdentity(), NodeID: fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, members))), Stores: make([]string, len(members)), StoreName: c.options.Name,
		End: clonesource.Point{Ledger: reply.Watermark.Ledger, HeaderHash: reply.Watermark.Boundary.HeaderHash, ContentDigest: reply.Watermark.ContentDigest},
	}
	ctx, cancel := context.WithTimeout(request.Context(), peerStallTimeout/8)
	defer cancel()
	var group sync.WaitGroup
	for index, member := range members {
		group.Go(func() {
			if response, err := c.callPeer(ctx, http.MethodGet, member, queryAddressPath); err == nil {
				defer response.Body.Close()
				_ = json.NewDecoder(response.Body).Decode(&manifest.Stores[index]) // a store that does not answer is left out
			}
		})
	}
	group.Wait()
	manifest.Stores = slices.DeleteFunc(manifest.Stores, func(address string) bool { return address == "" })
	return writeCloneReply(writer, &manifest)
}

func (c *cloneServer) serveDigests(writer http.ResponseWriter, request *http.Request, segments *segmentstore.Store) error {
	ctx, size := request.Context(), segments.GetIdentity().SegmentSize
	ledgers, err := c.parseRange(request)
	if err != nil {
		return err
	}
	// The leader has the digests of the complete aligned ranges, also of those that are unavailable.
	callContext, cancel := context.WithTimeout(ctx, peerStallTimeout)
	defer cancel()
	page, err := transport.CallLeader[chain.Range, protocol.Page[protocol.SegmentBoundaries]](callContext, c.leader, protocol.ListBoundariesProcedure, &ledgers)
	if err != nil {
		return err
	}
	var reply clonesource.DigestsReply
	for _, sequence := range clonesource.ListDigestLedgers(ledgers) {
		if index := size.Index(sequence) - size.Index(ledgers.First); index < len(page.Items) {
			item := &page.Items[index]
			reply.RunningDigests = append(reply.RunningDigests, item.RunningDigests[sequence.CheckpointIndex()-item.Range.First.CheckpointIndex()])
			continue
		}
		ledger, err := c.reader.ReadLedger(ctx, sequence)
		if err != nil {
			return err
		}
		reply.RunningDigests = append(reply.RunningDigests, ledger.RunningDigest)
	}
	return writeCloneReply(writer, &reply)
}

// sendSlotTimeout ends the slot of a write that waits for its client, and so uses no core.
const sendSlotTimeout = time.Millisecond

// admittedWriter takes one of sendSlots for each write.
type admittedWriter struct {
	destination io.Writer
	sendSlots   *semaphore.Weighted
}

func (w admittedWriter) Write(data []byte) (int, error) {
	_ = w.sendSlots.Acquire(context.Background(), 1) // It fails only if its context ends.
	release := func() { w.sendSlots.Release(1) }
	timer := time.AfterFunc(sendSlotTimeout, release)
	defer func() {
		if timer.Stop() {
			release()
		}
	}()
	return w.destination.Write(data)
}

// sendFile answers with what write produces. It aborts the reply if that fails after it has called start.
func (c *cloneServer) sendFile(writer http.ResponseWriter, write func(output io.Writer, start func(sizeBytes int64)) error) error {
	var isStarted bool
	err := write(admittedWriter{writer, c.sendSlots}, func(sizeBytes int64) {
		isStarted = true
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header().Set("Content-Length", strconv.FormatInt(sizeBytes, 10))
	})
	if err != nil && isStarted {
		panic(http.ErrAbortHandler)
	}
	return err
}

func (c *cloneServer) serveSegment(writer http.ResponseWriter, request *http.Request, segments *segmentstore.Store) error {
	ledgers, err := c.parseRange(request)
	if err != nil {
		return err
	}
	held, isHeld := segments.FindLongest(ledgers)
	if !isHeld {
		return c.relaySegmentRequest(writer, request, segments, ledgers)
	}
	if err := c.reader.CheckSynced(request.Context(), held.Last); err != nil {
		return fmt.Errorf("segment %s is not reported yet: %s", held, err.Error()) // not wrapped, since ledgers is synced
	}
	return c.sendFile(writer, func(output io.Writer, start func(int64)) error { return segments.WriteSegment(held, output, start) })
}
