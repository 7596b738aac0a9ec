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
	"github.com/segmentio/asm/base64"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
)

const pageBufferBytes = 128 << 10

var pageBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, pageBufferBytes) }}

// rpcPage is the result of a paged method. It is encoded item by item, so that
// no buffer has the size of the page.
type rpcPage struct {
	// envelope is the SDK's response. Its first field is the list, which is empty and not nil.
	envelope any
	// xdrNames holds the JSON name of each element of an item's xdrValues.
	xdrNames []string
	items    []rpcPageItem
}

type rpcPageItem struct {
	// object encodes as a JSON object with every field but the XDR, and at least one.
	object    any
	xdrValues [3][]byte
}

// writeResponse ignores errors, which occur only if the client has gone.
func (p *rpcPage) writeResponse(writer io.Writer, id json.RawMessage) {
	buffered := pageBuffers.Get().(*bufio.Writer)
	buffered.Reset(writer)
	defer func() {
		buffered.Reset(nil)
		pageBuffers.Put(buffered)
	}()
	envelope, _ := json.Marshal(p.envelope)
	beforeItems, afterItems, _ := bytes.Cut(envelope, []byte("[]"))
	fmt.Fprintf(buffered, `{"jsonrpc":%q,"id":%s,"result":%s[`, jrpc2.Version, id, beforeItems)
	var object bytes.Buffer
	encoder := json.NewEncoder(&object)
	for position, item := range p.items {
		if object.Reset(); position > 0 {
			object.WriteByte(',')
		}
		_ = encoder.Encode(item.object)
		_, _ = buffered.Write(bytes.TrimSuffix(object.Bytes(), []byte("}\n")))
		for index, name := range p.xdrNames {
			_, _ = buffered.Write(append(append(append(buffered.AvailableBuffer(), `,"`...), name...), `":"`...))
			writeBase64(buffered, item.xdrValues[index])
			_ = buffered.WriteByte('"')
		}
		if buffered.WriteByte('}') != nil {
			return
		}
	}
	fmt.Fprintf(buffered, "]%s}\n", afterItems)
	_ = buffered.Flush()
}

// writeBase64 encodes content directly into the buffer of output, which keeps any error.
func writeBase64(output *bufio.Writer, content []byte) {
	for len(content) > 0 {
		if output.Available() < 4 && output.Flush() != nil {
			return
		}
		part := content[:min(len(content), output.Available()/4*3)]
		encoded := output.AvailableBuffer()[:base64.StdEncoding.EncodedLen(len(part))]
		base64.StdEncoding.Encode(encoded, part)
		if _, err := output.Write(encoded); err != nil {
			return
		}
		content = content[len(part):]
	}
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
