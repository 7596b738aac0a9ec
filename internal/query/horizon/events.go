package horizon

import (
	"net/http"
	"strconv"
	"strings"
)

const (
	// KeepAliveEvent is a comment, which clients ignore.
	KeepAliveEvent = ": waiting\n\n"
	openEvent      = "retry: 1000\nevent: open\ndata: \"hello\"\n\n"
	closeEvent     = "retry: 10\nevent: close\ndata: \"byebye\"\n\n"

	// incompletePrefix marks an event ID that precedes the data of its event. Any store parses the result as the same cursor.
	incompletePrefix = "+"
)

// EventEncoder writes server-sent events so that the client gets each record once, at whichever byte the connection ends.
//
// The Go SDK delivers an unfinished event at the end of a connection, so the ID must precede the data, as in Horizon.
// The JavaScript SDK adopts an ID as soon as it has read that line, and keeps undelivered data for the next connection. It therefore
// gets two IDs: before the data one that selects the record again, and after it the paging token. The next connection discards
// undelivered data after the first, by adding it to the event "open", and delivers it after the second, by an empty line.
type EventEncoder struct {
	base            BaseURL
	isJavaScriptSDK bool
	// lastEventID is that of a client that has read all events so far.
	lastEventID string
}

// NewEventEncoder returns the encoder for a request whose Form is set.
func NewEventEncoder(request *http.Request) EventEncoder {
	return EventEncoder{
		base: GetBaseURL(request), isJavaScriptSDK: request.Form.Get("X-Client-Name") == "js-stellar-sdk",
		lastEventID: request.Header.Get("Last-Event-ID"),
	}
}

// AppendOpen appends the start of a stream. Unless cursor is empty, an EventSource resumes from it until the first record.
func (e *EventEncoder) AppendOpen(events []byte, cursor string) []byte {
	if e.isPendingDataDelivered() {
		events = append(events, '\n')
	}
	if cursor != "" {
		events = append(events, "id: "+cursor+"\n"...)
		e.lastEventID = cursor
	}
	return append(events, openEvent...)
}

// AppendRecord appends the event of record, in a stream with the order isDescending.
func (e *EventEncoder) AppendRecord(events []byte, record *Record, isDescending bool) []byte {
	if !e.isJavaScriptSDK {
		return append(e.appendData(appendEventID(events, "", record.ID), record), '\n')
	}
	previous := record.ID - 1
	if isDescending {
		previous = record.ID + 1
	}
	events = e.appendData(appendEventID(events, incompletePrefix, previous), record)
	e.lastEventID = strconv.FormatInt(int64(record.ID), 10)
	return append(appendEventID(events, "", record.ID), '\n')
}

// AppendClose appends the event that makes a client connect again at once. The SDKs then use their own cursor, and no event ID.
func (e *EventEncoder) AppendClose(events []byte) []byte {
	if e.isPendingDataDelivered() { // The SDK would read the next connection, and open another one beside it.
		events = append(events, "id: "+incompletePrefix+e.lastEventID+"\n"...)
	}
	return append(events, closeEvent...)
}

// isPendingDataDelivered reports whether a connection that resumes from lastEventID starts by delivering the client's undelivered data.
func (e *EventEncoder) isPendingDataDelivered() bool {
	return e.isJavaScriptSDK && e.lastEventID != "" && !strings.HasPrefix(e.lastEventID, incompletePrefix)
}

func (e *EventEncoder) appendData(events []byte, record *Record) []byte {
	return append(record.AppendJSON(append(events, "data: "...), e.base), '\n')
}

func appendEventID(events []byte, prefix string, id ID) []byte {
	events = append(append(events, "id: "...), prefix...)
	return append(strconv.AppendInt(events, int64(id), 10), '\n')
}
