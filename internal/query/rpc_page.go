package query

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"github.com/creachadair/jrpc2"
	"github.com/segmentio/asm/base64"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"

	"ledgersync/internal/platform/jsonreply"
)

var pageBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBlockBytes) }}

// rpcPage streams the result of a paged method item by item. Once it has an item,
// the request timeout only ends the page, whose cursor continues it.
// Write errors are ignored: they occur only if the client has gone, which ends the context.
type rpcPage struct {
	writer *replyWriter
	id     json.RawMessage
	// startResponse is called before the first byte.
	startResponse func()
	// listName is the JSON name of the items.
	listName string
	limit    pageLimit

	buffered  *bufio.Writer // nil before the first item
	itemCount int
	hasSent   bool
	object    bytes.Buffer
}

// itemField is a field of an item that the page writes without a copy.
type itemField struct {
	name  string
	value []byte
	// isJSON is true if value is JSON already. Otherwise it is written as base64.
	isJSON bool
}

// write appends the field to an open JSON object that has one already.
func (f itemField) write(output *bufio.Writer) {
	_, _ = output.Write(append(append(append(output.AvailableBuffer(), `,"`...), f.name...), `":`...))
	if f.isJSON {
		_, _ = output.Write(f.value)
	} else {
		_ = output.WriteByte('"')
		writeBase64(output, f.value)
		_ = output.WriteByte('"')
	}
}

// Write sends what buffered flushes.
func (p *rpcPage) Write(data []byte) (int, error) {
	if !p.hasSent {
		p.hasSent = true
		p.startResponse()
	}
	return p.writer.Write(data)
}

func (p *rpcPage) start() {
	p.buffered = pageBuffers.Get().(*bufio.Writer)
	p.buffered.Reset(p)
	fmt.Fprintf(p.buffered, `{"jsonrpc":%q,"id":%s,"result":{%q:[`, jrpc2.Version, p.id, p.listName)
}

// addItem writes object, which encodes as a JSON object with at least one field,
// extended by fields. It reports whether the page takes further items.
func (p *rpcPage) addItem(ctx context.Context, object any, fields ...itemField) bool {
	if p.object.Reset(); p.itemCount == 0 {
		p.start()
	} else {
		p.object.WriteByte(',')
	}
	_ = jsonreply.Write(&p.object, object)
	_, _ = p.buffered.Write(bytes.TrimSuffix(p.object.Bytes(), []byte("}\n")))
	p.itemCount++
	p.limit.addItem(p.object.Bytes())
	for _, field := range fields {
		field.write(p.buffered)
		p.limit.sizeBytes -= len(field.value)
	}
	return p.buffered.WriteByte('}') == nil && !p.limit.isReached() && ctx.Err() == nil
}

// finish writes the fields of envelope, the SDK's response, whose first field is the
// list and is empty. It returns readErr if nothing was sent, and otherwise aborts the reply for it.
func (p *rpcPage) finish(ctx context.Context, envelope any, readErr error) error {
	switch {
	case readErr == nil, p.itemCount > 0 && ctx.Err() != nil:
	case p.hasSent:
		panic(http.ErrAbortHandler)
	default:
		return readErr
	}
	if p.itemCount == 0 {
		p.start()
	}
	encoded, _ := jsonreply.Marshal(envelope)
	_, afterItems, _ := bytes.Cut(encoded, []byte("[]"))
	fmt.Fprintf(p.buffered, "]%s}\n", afterItems)
	_ = p.buffered.Flush()
	p.buffered.Reset(nil)
	pageBuffers.Put(p.buffered)
	return nil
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

// applyPagination validates the parameters of getLedgers or getTransactions, sets the page's item limit and returns the cursor.
func (p *rpcPage) applyPagination(start uint32, pagination *rpc.LedgerPaginationOptions, format string, latest uint32) (string, error) {
	err := errors.Join(
		rpc.ValidatePagination(start, pagination, maxPageSize, rpc.LedgerSeqRange{FirstLedger: oldestLedger, LastLedger: latest}),
		rpc.IsValidFormat(format))
	if err != nil {
		return "", jrpc2.Errorf(jrpc2.InvalidRequest, "%.300s", err.Error())
	}
	if pagination == nil {
		return "", nil
	}
	if pagination.Limit > 0 {
		p.limit.itemCount = int(pagination.Limit)
	}
	return pagination.Cursor, nil
}
