package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// crypto/tls writes each record of 16 KiB with a system call of its own, which the kernel
// sends as a packet of its own. Bulk transfers therefore collect the records of
// batchBytes of plaintext and write them at once. See journal/multi-machine.md.
const batchBytes = 256 << 10

var (
	plaintextPool  = sync.Pool{New: func() any { return new([batchBytes]byte) }}
	ciphertextPool = sync.Pool{New: func() any { return new([batchBytes + batchBytes/16]byte) }}
)

// batchingConn is the connection below TLS. Outside of writeBatch it does not buffer.
type batchingConn struct {
	net.Conn
	mutex   sync.Mutex
	pending []byte // not nil during a batch
	// readObserver, if set, is called whenever bytes arrive.
	readObserver atomic.Pointer[func()]
}

func (c *batchingConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if observer := c.readObserver.Load(); observer != nil && byteCount > 0 {
		(*observer)()
	}
	return byteCount, err
}

// SetReadObserver makes conn, a connection of NewBulkClient, call observer whenever bytes arrive.
// TLS yields nothing until a record is complete, which takes seconds on a slow or shared link.
func SetReadObserver(conn net.Conn, observer func()) {
	if bulk, isBulk := conn.(bulkConn); isBulk {
		bulk.NetConn().(*batchingConn).readObserver.Store(&observer)
	}
}

// Write does not block during a batch, so neither does the alert that closes a stalled connection.
func (c *batchingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	if c.pending == nil {
		c.mutex.Unlock()
		return c.Conn.Write(data)
	}
	defer c.mutex.Unlock()
	c.pending = append(c.pending, data...)
	return len(data), nil
}

// writeBatch writes data to output, which writes to c, and then sends the result at once.
// Calls must not overlap. A failure to send closes c, because TLS has not seen it.
func (c *batchingConn) writeBatch(output io.Writer, data []byte) (int, error) {
	buffer := ciphertextPool.Get().(*[batchBytes + batchBytes/16]byte)
	defer ciphertextPool.Put(buffer)
	c.mutex.Lock()
	c.pending = buffer[:0]
	c.mutex.Unlock()
	byteCount, err := output.Write(data)
	for records := c.takePending(); len(records) > 0; records = c.takePending() {
		if _, sendError := c.Conn.Write(records); sendError != nil {
			_ = c.Close() // sendError is the cause
			byteCount, err = 0, sendError
		}
	}
	return byteCount, err
}

// takePending returns the collected records. If there are none, it ends the batch.
func (c *batchingConn) takePending() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	records := c.pending
	if c.pending = records[len(records):]; len(records) == 0 {
		c.pending = nil
	}
	return records
}

// batchWriter writes to output, which writes to conn, in batches.
type batchWriter struct {
	conn   *batchingConn
	output io.Writer
}

func (w batchWriter) Write(data []byte) (int, error) { return w.conn.writeBatch(w.output, data) }

// CopyBulk is io.Copy with a buffer of one batch.
func CopyBulk(output io.Writer, source io.Reader) (int64, error) {
	buffer := plaintextPool.Get().(*[batchBytes]byte)
	defer plaintextPool.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{output}, source, buffer[:]) // hides the ReadFrom of output
}

// bulkConn is a client's connection. net/http passes the body of a request to ReadFrom.
type bulkConn struct{ *tls.Conn }

func (c bulkConn) ReadFrom(source io.Reader) (int64, error) {
	return CopyBulk(batchWriter{c.NetConn().(*batchingConn), c.Conn}, source)
}

func dialBulk(ctx context.Context, credentials *Credentials, network, address string, config *tls.Config) (net.Conn, error) {
	conn, err := credentials.connect(ctx, network, address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	client := tls.Client(&batchingConn{Conn: conn}, config)
	if err := client.HandshakeContext(ctx); err != nil {
		_ = conn.Close() // err is the cause
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	return bulkConn{client}, nil
}

type batchingListener struct{ net.Listener }

func (l batchingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &batchingConn{Conn: conn}, nil
}

type connKey struct{}

func addConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn.(*tls.Conn).NetConn())
}

// NewBulkWriter returns a writer of the body of response that sends each Write
// with one system call, if request came to Serve over HTTP/1.1.
func NewBulkWriter(response http.ResponseWriter, request *http.Request) io.Writer {
	if conn, ok := request.Context().Value(connKey{}).(*batchingConn); ok && request.ProtoMajor == 1 {
		return batchWriter{conn, response}
	}
	return response
}
