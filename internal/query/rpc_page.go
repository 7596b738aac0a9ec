package query

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/creachadair/jrpc2"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
)

const pageBufferBytes = 128 << 10

var pageBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, pageBufferBytes) }}

// pageWriter is a result that writes its whole JSON-RPC response.
type pageWriter interface {
	writeResponse(writer io.Writer, id json.RawMessage)
}

// rpcPage is the result of a paged method. It is encoded item by item, so that
// no buffer has the size of the page.
type rpcPage[Item any] struct {
	// envelope is the SDK's response. Its first field is the list, which is empty and not nil.
	envelope any
	items    []Item
}

// writeResponse ignores errors, which occur only if the client has gone.
func (p *rpcPage[Item]) writeResponse(writer io.Writer, id json.RawMessage) {
	buffered := pageBuffers.Get().(*bufio.Writer)
	buffered.Reset(writer)
	defer func() {
		buffered.Reset(nil)
		pageBuffers.Put(buffered)
	}()
	envelope, _ := json.Marshal(p.envelope)
	beforeItems, afterItems, _ := bytes.Cut(envelope, []byte("[]"))
	fmt.Fprintf(buffered, `{"jsonrpc":%q,"id":%s,"result":%s[`, jrpc2.Version, id, beforeItems)
	encoder := json.NewEncoder(buffered)
	for position := range p.items {
		if position > 0 {
			_ = buffered.WriteByte(',')
		}
		if encoder.Encode(&p.items[position]) != nil {
			return
		}
	}
	fmt.Fprintf(buffered, "]%s}\n", afterItems)
	_ = buffered.Flush()
}

// checkRPCPage validates the parameters of a paged method and returns its cursor and limit.
func (h *Handler) checkRPCPage(start uint32, pagination *rpc.LedgerPaginationOptions, format string, latest uint32) (string, pageLimit, error) {
	limit := pageLimit{defaultPageSize, h.options.MaxPageBytes}
	err := errors.Join(
		rpc.ValidatePagination(start, pagination, maxPageSize, rpc.LedgerSeqRange{FirstLedger: oldestLedger, LastLedger: latest}),
		rpc.IsValidFormat(format))
	if err != nil {
		return "", limit, jrpc2.Errorf(jrpc2.InvalidRequest, "%.300s", err.Error())
	}
	if pagination == nil {
		return "", limit, checkRPCFormat(format)
	}
	if pagination.Limit > 0 {
		limit.itemCount = int(pagination.Limit)
	}
	return pagination.Cursor, limit, checkRPCFormat(format)
}
