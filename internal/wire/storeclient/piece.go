package storeclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

const (
	// PiecesPath takes a GET of PiecesPath+"/HASH" with a Piece as its query, on a store and on a worker.
	PiecesPath = "/store/pieces"
	// PieceBytes is the unit in which workers pass a bucket to each other. A shorter piece is the last.
	PieceBytes = 8 << 20
	// CompleteOffset is the Piece.Offset by which a worker reports that it has the whole file. The reply is empty.
	CompleteOffset = math.MaxInt64
	// PeerRetention is how long after its last request a worker may be asked for a bucket.
	PeerRetention = time.Minute
)

// Piece is a request for the compressed file of a bucket, from Offset to the next multiple of PieceBytes.
type Piece struct {
	// PeerAddress is where the asking worker serves the bytes before Offset.
	PeerAddress string
	Offset      int64
	// Attempt counts the worker's copies that failed verification. Only equal attempts share pieces.
	Attempt int
	// HasFailed is true if the source of the worker's previous request failed.
	HasFailed bool
}

// GetEnd returns the offset after the piece, unless the file ends before it.
func (p Piece) GetEnd() int64 { return p.Offset - p.Offset%PieceBytes + PieceBytes }

func (p Piece) encodeQuery() string {
	return url.Values{
		"peer": {p.PeerAddress}, "offset": {strconv.FormatInt(p.Offset, 10)}, "attempt": {strconv.Itoa(p.Attempt)}, "failed": {strconv.FormatBool(p.HasFailed)},
	}.Encode()
}

// ParsePieceRequest reads a request for PiecesPath+"/{hash}".
func ParsePieceRequest(request *http.Request) (chain.Hash, Piece, error) {
	query := request.URL.Query()
	hash, hashErr := chain.ParseHash(request.PathValue("hash"))
	offset, offsetErr := strconv.ParseUint(query.Get("offset"), 10, 63)
	attempt, attemptErr := strconv.Atoi(query.Get("attempt"))
	piece := Piece{PeerAddress: query.Get("peer"), Offset: int64(offset), Attempt: attempt, HasFailed: query.Get("failed") == "true"}
	return hash, piece, errors.Join(hashErr, offsetErr, attemptErr)
}

// ServePiece responds with piece. open returns the file from piece.Offset on, and must not wait without end.
func ServePiece(response http.ResponseWriter, request *http.Request, piece Piece, open func() (io.ReadCloser, error)) error {
	keepAlive := transport.StartKeepAlive(response, func() bool { return true })
	content, err := open()
	if keepAlive.Stop(); err != nil {
		return err
	}
	defer content.Close()
	if _, err := transport.CopyBulk(transport.NewDownloadResponse(response, request), io.LimitReader(content, piece.GetEnd()-piece.Offset)); err != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

// FetchPieces writes a bucket for segment.DecodeFile to output, piece by piece from the sources that its store
// chooses. Each byte must be available at piece.PeerAddress once it is written. The caller verifies the hash.
func (c *Client) FetchPieces(ctx context.Context, stores []protocol.StoreInfo, hash chain.Hash, piece Piece, output io.Writer) error {
	ranked := rankReadableStores(stores, GetBucketKey(hash))
	if len(ranked) == 0 {
		return fmt.Errorf("fetch bucket %s: no store is connected: %w", hash, ErrNotFound)
	}
	for failureCount := 0; ; {
		end := piece.GetEnd()
		byteCount, isRedirected, err := c.fetchPiece(ctx, ranked[0].Address, hash, piece, output)
		piece.Offset, piece.HasFailed = piece.Offset+byteCount, err != nil
		switch {
		case err == nil && piece.Offset < end:
			piece.Offset = CompleteOffset
			_, _, _ = c.fetchPiece(ctx, ranked[0].Address, hash, piece, io.Discard) // others would only take it elsewhere
			return nil
		case err == nil:
			failureCount = 0
		case ctx.Err() != nil || !isRedirected && byteCount == 0 || failureCount == maxStoreAttempts:
			return fmt.Errorf("fetch bucket %s at offset %d through store %s: %w", hash, piece.Offset, ranked[0].Name, err)
		default:
			failureCount++
		}
	}
}

func (c *Client) fetchPiece(ctx context.Context, address string, hash chain.Hash, piece Piece, output io.Writer) (byteCount int64, isRedirected bool, _ error) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: func(source string) { isRedirected = source != address }})
	transfer := &download{ctx: ctx, client: c, url: fmt.Sprintf("https://%s%s/%s?%s", address, PiecesPath, hash, piece.encodeQuery())}
	defer transfer.close()
	err := transfer.open()
	if err == nil {
		byteCount, err = transport.CopyBulk(output, transfer)
	}
	return byteCount, isRedirected, err
}
