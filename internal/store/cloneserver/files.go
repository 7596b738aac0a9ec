package cloneserver

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/store/storehttp"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// parseRange returns the ledgers of a request, which are stitched.
func (s *Server) parseRange(request *http.Request) (chain.Range, error) {
	query := request.URL.Query()
	first, firstError := storehttp.ParseSequence(query.Get("from"))
	last, lastError := storehttp.ParseSequence(query.Get("to"))
	isValid := first > 0 && first <= last && last-first < clonesource.MaxDigestLedgers
	if cmp.Or(firstError, lastError) != nil || !isValid {
		return chain.Range{}, newArgumentError("from is %.20q and to is %.20q, expected a range of 1 to %d ledgers",
			query.Get("from"), query.Get("to"), clonesource.MaxDigestLedgers)
	}
	return chain.Range{First: first, Last: last}, s.options.Reader.CheckSynced(request.Context(), last)
}

func isLocalOnly(request *http.Request) bool {
	return request.URL.Query().Has(clonesource.LocalParameter)
}

func (s *Server) serveManifest(writer http.ResponseWriter, request *http.Request, segments *segmentstore.Store) error {
	reply, err := s.options.Reader.GetWatermark(request.Context())
	if err != nil {
		return err
	}
	members := s.options.Reader.ListMembers()
	manifest := clonesource.Manifest{
		Identity: segments.GetIdentity(), NodeID: fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, members))),
		Stores: make([]string, len(members)), StoreName: s.options.Name,
		End: clonesource.Point{
			Ledger: reply.Watermark.Ledger, HeaderHash: reply.Watermark.Boundary.HeaderHash, ContentDigest: reply.Watermark.ContentDigest,
		},
	}
	ctx, cancel := context.WithTimeout(request.Context(), peerStallTimeout/8)
	defer cancel()
	var group sync.WaitGroup
	for index, member := range members {
		group.Go(func() {
			if response, err := s.callPeer(ctx, http.MethodGet, member, queryAddressPath); err == nil {
				defer response.Body.Close()
				_ = json.NewDecoder(response.Body).Decode(&manifest.Stores[index]) // a store that does not answer is left out
			}
		})
	}
	group.Wait()
	manifest.Stores = slices.DeleteFunc(manifest.Stores, func(address string) bool { return address == "" })
	return writeReply(writer, &manifest)
}

func (s *Server) serveDigests(writer http.ResponseWriter, request *http.Request, segments *segmentstore.Store) error {
	ctx, size := request.Context(), segments.GetIdentity().SegmentSize
	ledgers, err := s.parseRange(request)
	if err != nil {
		return err
	}
	// The leader has the digests of the complete aligned ranges, also of those that are unavailable.
	callContext, cancel := context.WithTimeout(ctx, peerStallTimeout)
	defer cancel()
	page, err := transport.CallLeader[chain.Range, protocol.Page[protocol.SegmentBoundaries]](
		callContext, s.options.Leader, protocol.ListBoundariesProcedure, &ledgers)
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
		ledger, err := s.options.Reader.ReadLedger(ctx, sequence)
		if err != nil {
			return err
		}
		reply.RunningDigests = append(reply.RunningDigests, ledger.RunningDigest)
	}
	return writeReply(writer, &reply)
}

func (s *Server) serveSegment(writer http.ResponseWriter, request *http.Request, segments *segmentstore.Store) error {
	ledgers, err := s.parseRange(request)
	if err != nil {
		return err
	}
	held, isHeld := segments.FindLongest(ledgers)
	if !isHeld {
		return s.relaySegmentRequest(writer, request, segments, ledgers)
	}
	if err := s.options.Reader.CheckSynced(request.Context(), held.Last); err != nil {
		return fmt.Errorf("segment %s is not reported yet: %s", held, err.Error()) // not wrapped, since ledgers is synced
	}
	return s.sendFile(writer, func(output io.Writer, start func(int64)) error { return segments.WriteSegment(held, output, start) })
}
func (s *Server) serveObject(writer http.ResponseWriter, request *http.Request, segments *segmentstore.Store) error {
	query := request.URL.Query()
	id, idError := segment.ParseObjectID(query.Get("id"))
	offset, err := strconv.ParseUint(query.Get("offset"), 10, 62)
	if idError != nil || err != nil {
		return newArgumentError("id is %.100q and offset is %.20q, expected CHECKPOINT-HASH and a number of bytes",
			query.Get("id"), query.Get("offset"))
	}
	if segments.Objects.GetObjectSize(id) > 0 {
		err := s.sendFile(writer, func(output io.Writer, start func(int64)) error {
			return segments.WriteObject(id, int64(offset), output, func(sizeBytes int64) { start(sizeBytes - int64(offset)) })
		})
		if !errors.Is(err, segmentstore.ErrNotHeld) { // An object outlasts its segment, without which it is not served.
			return err
		}
	}
	return s.relayRequest(writer, request, segments, id.Checkpoint)
}
