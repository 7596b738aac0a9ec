package endpoint

import (
	"context"
	"io"
	"net"
	"net/http"
	"time"
)

// A client must receive each writeBlockBytes of a reply within defaultWriteTimeout.
const (
	writeBlockBytes     = 128 << 10
	defaultWriteTimeout = 3 * readTimeout
)

// writeBlocks closes the connection if a block exceeds the listener's write timeout. That
// covers every reply, also those of net/http itself, and leaves the write deadline to handlers.
func (c *connection) writeBlocks(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		timer := time.AfterFunc(c.listener.writeTimeout, c.closeSocket)
		var count int
		count, err = c.TCPConn.Write(data[writtenBytes:min(writtenBytes+writeBlockBytes, len(data))])
		timer.Stop()
		writtenBytes += count
	}
	return writtenBytes, err
}

// ReadFrom hides that of the socket, which would bypass Write.
func (c *connection) ReadFrom(source io.Reader) (int64, error) {
	return io.Copy(struct{ io.Writer }{c}, source)
}

// bindConnection is the ConnContext hook of the server.
func bindConnection(ctx context.Context, wrapped net.Conn) context.Context {
	if c := unwrapConnection(wrapped); c != nil {
		return WithBacklog(ctx, c)
	}
	return ctx
}

// resetBrokenReplies ends the connection of an HTTP/1.0 request with a TCP reset if handler aborts or
// the process ends. Without chunks, an orderly close would mark a broken reply as complete.
func resetBrokenReplies(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		hasReturned := false
		if c, _ := request.Context().Value(connectionKey{}).(*connection); c != nil && !request.ProtoAtLeast(1, 1) {
			_ = c.SetLinger(0) // fails only for a closed socket
			defer func() {
				if hasReturned {
					_ = c.SetLinger(-1)
				} else {
					c.closeSocket()
				}
			}()
		}
		handler.ServeHTTP(writer, request)
		hasReturned = true
	})
}
