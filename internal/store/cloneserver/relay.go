package cloneserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

func (s *Server) callPeer(ctx context.Context, method string, peer protocol.Member, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+peer.Address+path, nil)
	if err != nil {
		return nil, err
	}
	return s.peers.Do(request)
}

// relayRequest passes a request for a file of ledger's aligned range to the other stores, the likely holders first.
func (s *Server) relayRequest(
	writer http.ResponseWriter, request *http.Request, segments *segmentstore.Store, ledger chain.Sequence,
) error {
	err := fmt.Errorf("no store has the file: %w", fs.ErrNotExist)
	if isLocalOnly(request) {
		return err
	}
	for _, peer := range s.options.Reader.ListLikelyHolders(segments.GetIdentity().SegmentSize.Index(ledger)) {
		if peer.Name == s.options.Name {
			continue
		}
		switch isAnswered, peerError := s.relayToPeer(writer, request, peer); {
		case isAnswered:
			return nil
		case peerError != nil:
			err = fmt.Errorf("store %s: %s", peer.Name, peerError.Error()) // it may have the file
		}
	}
	return err
}

// relaySegmentRequest is relayRequest for a segment of ledgers, which are stitched. The error
// matches fs.ErrNotExist only if they are in other segments, and not if the node lacks them.
func (s *Server) relaySegmentRequest(
	writer http.ResponseWriter, request *http.Request, segments *segmentstore.Store, ledgers chain.Range,
) error {
	err := s.relayRequest(writer, request, segments, ledgers.First)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if isLocalOnly(request) { // The store that relays the request decides.
		return err
	}
	for _, readError := range s.options.Reader.ReadAllLedgers(request.Context(), chain.Range{First: ledgers.First, Last: ledgers.First}) {
		if readError != nil {
			return errors.New(readError.Error())
		}
	}
	return err
}

func (s *Server) relayToPeer(writer http.ResponseWriter, request *http.Request, peer protocol.Member) (isAnswered bool, err error) {
	ctx, stall := httpclient.StartStallTimer(request.Context(), peerStallTimeout)
	defer stall.Stop()
	path := request.URL.Path + "?" + request.URL.Query().Encode() + "&" + clonesource.LocalParameter + "=true"
	response, err := s.callPeer(ctx, request.Method, peer, path)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusServiceUnavailable {
		_, _ = io.Copy(io.Discard, response.Body) // a failure costs only the connection
		if response.StatusCode == http.StatusServiceUnavailable {
			err = errors.New(response.Status)
		}
		return false, err
	}
	for _, name := range []string{"Content-Type", "Content-Length"} {
		writer.Header()[name] = response.Header[name]
	}
	writer.WriteHeader(response.StatusCode)
	if _, err := io.CopyBuffer(flushingWriter{writer}, stall.MonitorBody(response.Body), make([]byte, 256<<10)); err != nil {
		panic(http.ErrAbortHandler)
	}
	return true, nil
}

type flushingWriter struct{ writer http.ResponseWriter }

func (w flushingWriter) Write(data []byte) (int, error) {
	count, err := w.writer.Write(data)
	return count, errors.Join(err, http.NewResponseController(w.writer).Flush())
}
