package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

// packet is the data of one write.
type packet struct {
	data        []byte
	arrivalTime time.Time
}

// conn is one end of a connection. Its fields are guarded by the network's mutex.
type conn struct {
	process *Process
	local   address
	peer    *conn
	signal  chan struct{}
	input   []packet
	// endTime is when the close of the peer arrives, or zero.
	endTime                     time.Time
	readDeadline, writeDeadline time.Time
	isClosed, isReset           bool
}

func newConn(process *Process, local address) *conn {
	c := &conn{process: process, local: local, signal: make(chan struct{}, 1)}
	process.network.connections[c] = struct{}{}
	return c
}

func hasPassed(instant time.Time) bool { return !instant.IsZero() && !time.Now().Before(instant) }

// checkUsable returns the error of an operation with the given deadline, or nil.
func (c *conn) checkUsable(operation string, deadline time.Time) error {
	switch {
	case c.isClosed:
		return newError(operation, c.peer.local, net.ErrClosed)
	case c.isReset:
		return newError(operation, c.peer.local, syscall.ECONNRESET)
	case hasPassed(deadline):
		return newError(operation, c.peer.local, os.ErrDeadlineExceeded)
	}
	return nil
}

func (c *conn) isInputHeld() bool {
	return c.process.isFrozen || c.peer.process.isFrozen || c.process.network.isBlocked(c.peer.process.host, c.process.host)
}

// getNextArrivalTime returns when the next data or the end of the input arrives, or zero if that is unknown.
func (c *conn) getNextArrivalTime() time.Time {
	if c.isInputHeld() {
		return time.Time{}
	}
	if len(c.input) > 0 {
		return c.input[0].arrivalTime
	}
	return c.endTime
}

func (c *conn) Read(buffer []byte) (int, error) {
	n := c.process.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for {
		if err := c.checkUsable("read", c.readDeadline); err != nil {
			notify(c.signal) // for a concurrent Read
			return 0, err
		}
		wakeTime := c.getNextArrivalTime()
		if hasPassed(wakeTime) {
			return c.takeInput(buffer)
		}
		if wakeTime.IsZero() || !c.readDeadline.IsZero() && c.readDeadline.Before(wakeTime) {
			wakeTime = c.readDeadline
		}
		n.waitForChange(c.signal, wakeTime)
	}
}

func (c *conn) takeInput(buffer []byte) (byteCount int, err error) {
	if len(c.input) == 0 {
		return 0, io.EOF
	}
	for len(c.input) > 0 && byteCount < len(buffer) && hasPassed(c.input[0].arrivalTime) {
		first := &c.input[0]
		copiedBytes := copy(buffer[byteCount:], first.data)
		byteCount += copiedBytes
		first.data = first.data[copiedBytes:]
		if len(first.data) == 0 {
			first.data = nil
			c.input = c.input[1:]
		}
	}
	return byteCount, nil
}

func (c *conn) Write(data []byte) (int, error) {
	n := c.process.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := c.checkUsable("write", c.writeDeadline); err != nil {
		return 0, err
	}
	if hasPassed(c.endTime) && !c.isInputHeld() {
		return 0, newError("write", c.peer.local, syscall.EPIPE)
	}
	if len(data) > 0 && !c.peer.isClosed {
		c.peer.input = append(c.peer.input, packet{bytes.Clone(data), c.drawArrivalTime()})
		if len(c.peer.input) == 1 {
			notify(c.peer.signal)
		}
	}
	return len(data), nil
}

func (c *conn) drawArrivalTime() time.Time {
	return time.Now().Add(c.process.network.drawDelay(c.process.host, c.peer.process.host))
}

func (c *conn) Close() error {
	c.process.network.mutex.Lock()
	defer c.process.network.mutex.Unlock()
	c.close()
	return nil
}

func (c *conn) close() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.input = nil
	c.peer.endTime = c.drawArrivalTime()
	delete(c.process.network.connections, c)
	notify(c.signal)
	notify(c.peer.signal)
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.peer.local }

func (c *conn) SetDeadline(deadline time.Time) error {
	_ = c.SetWriteDeadline(deadline) // never fails
	return c.SetReadDeadline(deadline)
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.process.network.mutex.Lock()
	defer c.process.network.mutex.Unlock()
	c.readDeadline = deadline
	notify(c.signal)
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.process.network.mutex.Lock()
	defer c.process.network.mutex.Unlock()
	c.writeDeadline = deadline
	return nil
}
