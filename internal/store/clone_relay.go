package store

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

func (c *cloneServer) callPeer(ctx context.Context, method string, peer protocol.Member, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+peer.Address+path, nil)
	if err != nil {
		return nil, err
	}
	return c.peers.Do(request)
}

// relayRequest passes a request for a file of ledger's aligned range to the other stores, the likely holders first.
func (c *cloneServer) relayRequest(writer http.ResponseWriter, request *http.Request, segments *segmentstore.Store, ledger chain.Sequence) error {
	err := fmt.Errorf("no store has the file: %w", fs.ErrNotExist)
	if isLocalOnly(request) {
		return err
	}
	for _, peer := range c.reader.ListLikelyHolders(segments.GetIdentity().SegmentSize.Index(ledger)) {
		if peer.Name == c.options.Name {
			continue
		}
		switch isAnswered, peerError := c.relayToPeer(writer, request, peer); {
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
func (c *cloneServer) relaySegmentRequest(writer http.ResponseWriter, request *http.Request, segments *segmentstore.Store, ledgers chain.Range) error {
	err := c.relayRequest(writer, request, segments, ledgers.First)
	if !errors.Is(err, fs.ErrNotExist) || isLocalOnly(request) {
		return err
	}
	for _, readError := range c.reader.ReadAllLedgers(request.Context(), chain.Range{First: ledgers.First, Last: ledgers.First}) {
		if readError != nil {
			return errors.New(readError.Error())
		}
	}
	return err
}

func (c *cloneServer) relayToPeer(writer http.ResponseWriter, request *http.Request, peer protocol.Member) (isAnswered bool, err error) {
	ctx, stall := httpclient.StartStallTimer(request.Context(), peerStallTimeout)
	defer stall.Stop()
	response, err := c.callPeer(ctx, request.Method, peer, request.URL.Path+"?"+request.URL.Query().Encode()+"&"+clonesource.LocalParameter+"=true")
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
	writer.Header()["Content-Type"], writer.Header()["Content-Length"] = response.Header["Content-Type"], response.Header["Content-Length"]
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
