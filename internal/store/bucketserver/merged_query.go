package bucketserver

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/storehttp"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

const (
	// mergedReplyCount is the number of replies to merged queries that a store keeps. One has a state's offers and pools, compressed.
	mergedReplyCount = 4
	// maxMergedPartCount exceeds the buckets of a state whose snaps of levels 8 and 9 are all replaced by their inputs.
	maxMergedPartCount = 256
	// maxMergedQueryBytes is the size of a query of whole entry types.
	maxMergedQueryBytes = 8
)

// handleMergedQuery answers storeclient.Client.QueryMerged. Neighboring chunks share their older
// buckets, so each of those sends its offers once for all of them. See journal/first-loads.md.
func (s *Server) handleMergedQuery(response http.ResponseWriter, request *http.Request) error {
	hashes, addresses := request.URL.Query()[storeclient.PartParameter], request.URL.Query()[storeclient.PeerParameter]
	parts, err := parseParts(hashes, addresses)
	if err != nil {
		return fmt.Errorf("%w: %w", storeclient.ErrNotFound, err)
	}
	query, err := io.ReadAll(http.MaxBytesReader(response, request.Body, maxMergedQueryBytes))
	if err != nil {
		return err
	}
	key := strings.Join(hashes, "") + " " + string(query)
	return s.sendSharedReply(response, request, key, func() (reply []byte, err error) {
		reply, isCached := s.mergedReplies.Get(key)
		if isCached {
			return reply, nil
		}
		if reply, err = s.mergeAnswers(parts, query); err == nil {
			s.mergedReplies.Add(key, reply)
		}
		return reply, err
	})
}

func parseParts(hashes, addresses []string) (parts []storeclient.LoadedBucket, _ error) {
	isCountValid := len(hashes) > 0 && len(hashes) <= maxMergedPartCount
	if !isCountValid || len(hashes) != len(addresses) {
		return nil, fmt.Errorf("the request has %d parts and %d peers, expected 1 to %d of both", len(hashes), len(addresses), maxMergedPartCount)
	}
	for index, text := range hashes {
		hash, err := chain.ParseHash(text)
		if err != nil {
			return nil, err
		}
		parts = append(parts, storeclient.LoadedBucket{Hash: hash, Address: addresses[index]})
	}
	return parts, nil
}

// mergeAnswers returns the compressed reply with the merge of the answers of parts, which are newest first.
func (s *Server) mergeAnswers(parts []storeclient.LoadedBucket, query []byte) ([]byte, error) {
	answers := make([]io.Reader, len(parts))
	requests, ctx := errgroup.WithContext(s.options.Context)
	for index, part := range parts {
		requests.Go(func() (err error) {
			answers[len(parts)-1-index], err = s.options.Client.OpenAnswer(ctx, part, query)
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return nil, err
	}
	var encoded bytes.Buffer
	err := segment.EncodeWrites(&encoded, func(reply io.Writer) error {
		if _, err := reply.Write(storeclient.AppendAnswerHeader(nil, parts[0].Hash, 0)); err != nil {
			return err
		}
		return s.runScheduled(priorityTransfer, reply, func(output io.Writer) error { return bucketlist.MergeLastLevelStreams(output, answers) })
	})
	return encoded.Bytes(), err
}

// sendSharedReply sends the result of encode, which concurrent requests with the same key share.
func (s *Server) sendSharedReply(response http.ResponseWriter, request *http.Request, key string, encode func() ([]byte, error)) error {
	keepAlive := storehttp.StartKeepAlive(response) // A busy store may exceed the client's stall timeout.
	reply, _, err := s.answers.Do(context.Background(), key, func(context.Context) ([]byte, error) { return encode() })
	keepAlive.Stop()
	if err != nil {
		return err
	}
	response.Header().Set("Content-Length", fmt.Sprint(len(reply)))
	output := storehttp.NewBody(response, request, nil)
	_, err = transport.CopyBulk(output, struct{ io.Reader }{bytes.NewReader(reply)}) // in pieces, each of which extends the deadline
	return output.Finish(err)
}
