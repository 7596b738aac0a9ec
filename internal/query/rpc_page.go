package query

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/creachadair/jrpc2"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"

	"ledgersync/internal/platform/jsonreply"
)

// rpcPage streams the result of a paged method item by item, over all attempts. Once it has an item,
// the request timeout only ends the page, whose cursor continues it.
type rpcPage struct {
	writer *replyWriter
	// timeout ends with the request timeout, unlike the context of a later attempt.
	timeout context.Context
	id      json.RawMessage
	// listName is the JSON name of the items.
	listName string
	// limit.itemCount is that of the whole page.
	limit     pageLimit
	itemCount int
}

// itemField is a field of an item that the page writes without a copy.
type itemField struct {
	name  string
	value []byte
	// isJSON is true if value is JSON already. Otherwise it is written as base64.
	isJSON bool
}

// write appends the field to an open JSON object that has one already.
func (f itemField) write(writer *replyWriter) {
	_, _ = writer.Write([]byte(`,"` + f.name + `":`))
	if f.isJSON {
		_, _ = writer.Write(f.value)
		return
	}
	_, _ = writer.Write(quoteText)
	writer.writeBase64(f.value)
	_, _ = writer.Write(quoteText)
}

var quoteText, objectEndText = []byte(`"`), []byte("}")

// getResumeCursor returns the cursor at which this attempt must start, if an earlier one has written an item.
func (p *rpcPage) getResumeCursor() (cursor rpc.Cursor, isResumed bool) {
	cursor, isResumed = p.writer.resumePoint.(rpc.Cursor)
	return cursor, isResumed
}

func (p *rpcPage) formatStart() string {
	return fmt.Sprintf(`{"jsonrpc":%q,"id":%s,"result":{%q:[`, jrpc2.Version, p.id, p.listName)
}

// addItem writes object, which encodes as a JSON object with at least one field, extended by fields.
// A later attempt resumes at cursor, which follows the item. It reports whether the page takes further items.
func (p *rpcPage) addItem(cursor rpc.Cursor, object any, fields ...itemField) bool {
	separator := ","
	if p.itemCount == 0 {
		separator = p.formatStart()
	}
	encoded, _ := jsonreply.Marshal(object)
	_, _ = p.writer.Write([]byte(separator))
	_, _ = p.writer.Write(bytes.TrimSuffix(encoded, objectEndText))
	sizeBytes := len(encoded)
	for _, field := range fields {
		field.write(p.writer)
		sizeBytes += len(field.value)
	}
	if _, err := p.writer.Write(objectEndText); err != nil {
		return false
	}
	p.writer.setResumePoint(cursor)
	p.itemCount++
	p.limit.sizeBytes -= sizeBytes
	return p.itemCount < p.limit.itemCount && p.limit.sizeBytes > 0 && p.timeout.Err() == nil
}

// finish writes the fields of envelope, the SDK's response, whose first field is the list and is empty.
func (p *rpcPage) finish(ctx context.Context, envelope any, readErr error) error {
	if err := p.writer.getError(); err != nil {
		return err
	}
	isEndedByTimeout := p.itemCount > 0 && ctx.Err() != nil
	if readErr != nil && !isEndedByTimeout {
		return readErr
	}
	if p.itemCount == 0 {
		p.writer.appendText(p.formatStart())
	}
	encoded, _ := jsonreply.Marshal(envelope)
	_, afterItems, _ := bytes.Cut(encoded, []byte("[]"))
	p.writer.appendText(fmt.Sprintf("]%s}\n", afterItems))
	return nil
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
