package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

// maxUnreadBytes ends the output of a server that sends an endless reply.
const maxUnreadBytes = 4 << 20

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
	// dialLink leads from the host that opened the connection to the one that accepted it.
	dialLink link
	// signal wakes Read, and writeSignal wakes Write.
	signal, writeSignal chan struct{}
	input               []packet
	inputBytes          int
	// idleTime is when a link with a rate limit has carried everything that c has written.
	idleTime time.Time
	// endTime is when the close of the peer arrives, or zero.
	endTime                     time.Time
	readDeadline, writeDeadline time.Time
	isClosed, isReset           bool
}

func newConn(process *Process, local address) *conn {
	c := &conn{process: process, local: local, signal: make(chan struct{}, 1), writeSignal: make(chan struct{}, 1)}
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
	n := c.process.network
	isFrozen := c.process.isFrozen || c.peer.process.isFrozen
	return isFrozen || n.isBlocked(c.peer.process.host, c.process.host) || n.dialBlockCounts[c.dialLink] > 0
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
		n.waitForChange(c.signal, selectEarlier(wakeTime, c.readDeadline))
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
	c.inputBytes -= byteCount
	notify(c.peer.writeSignal)
	return byteCount, nil
}

func (c *conn) Write(data []byte) (int, error) {
	n := c.process.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := c.awaitCapacity(); err != nil {
		return 0, err
	}
	if n.observeWrite != nil {
		n.observeWrite(c.process.host, c.peer.process.host, data)
	}
	if len(data) > 0 {
		c.peer.inputBytes += len(data)
		c.peer.input = append(c.peer.input, packet{bytes.Clone(data), c.drawArrivalTime().Add(c.reserveLink(len(data)))})
		if len(c.peer.input) == 1 {
			notify(c.peer.signal)
		}
	}
	return len(data), nil
}

// reserveLink returns how long the link needs for byteCount more bytes of c, and those before them.
func (c *conn) reserveLink(byteCount int) time.Duration {
	byteTime := c.process.network.byteTimes[link{c.process.host, c.peer.process.host}]
	duration := max(time.Until(c.idleTime), 0) + time.Duration(byteCount)*byteTime
	c.idleTime = time.Now().Add(duration)
	return duration
}

func (c *conn) awaitCapacity() error {
	for {
		if err := c.checkUsable("write", c.writeDeadline); err != nil {
			return err
		}
		var resetTime time.Time
		if !c.isInputHeld() {
			resetTime = c.endTime
		}
		if hasPassed(resetTime) {
			return newError("write", c.peer.local, syscall.EPIPE)
		}
		if c.peer.inputBytes < maxUnreadBytes {
			return nil
		}
		c.process.network.waitForChange(c.writeSignal, selectEarlier(resetTime, c.writeDeadline))
	}
}

// selectEarlier treats the zero time as never.
func selectEarlier(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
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
	c.peer.endTime = c.drawArrivalTime()
	delete(c.process.network.connections, c)
	notify(c.signal)
	notify(c.writeSignal)
	notify(c.peer.signal)
	notify(c.peer.writeSignal)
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
	notify(c.writeSignal)
	return nil
}
