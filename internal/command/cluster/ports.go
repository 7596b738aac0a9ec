package cluster

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"syscall"
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// portReservations holds loopback ports for children. Each port is bound with
// SO_REUSEADDR but does not listen: a child can bind it too, connections are
// refused while the child is down, and the kernel gives the port to no other
// socket in the meantime.
type portReservations struct{ sockets []int }

// reserve returns the address of a free port.
func (r *portReservations) reserve() (netip.AddrPort, error) {
	syscall.ForkLock.RLock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(socket)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("reserve a loopback port: %w", err)
	}
	r.sockets = append(r.sockets, socket)
	var bound syscall.Sockaddr
	if err = syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err == nil {
		err = syscall.Bind(socket, &syscall.SockaddrInet4{Addr: loopback.As4()})
	}
	if err == nil {
		bound, err = syscall.Getsockname(socket)
	}
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("reserve a loopback port: %w", err)
	}
	return netip.AddrPortFrom(loopback, uint16(bound.(*syscall.SockaddrInet4).Port)), nil
}

// prepareForChildren releases the ports on systems where a second socket cannot bind them.
func (r *portReservations) prepareForChildren() {
	if runtime.GOOS != "linux" {
		r.release()
	}
}

func (r *portReservations) release() {
	for _, socket := range r.sockets {
		_ = syscall.Close(socket)
	}
	r.sockets = nil
}

// duplicateListener returns a file of listener's socket for children to
// inherit. Unlike that of TCPListener.File, it stays non-blocking when a child
// starts; the mode is shared with the children that already accept from it.
func duplicateListener(listener *net.TCPListener) (*os.File, error) {
	connection, err := listener.SyscallConn()
	if err != nil {
		return nil, err
	}
	var duplicate int
	var duplicateError error
	err = connection.Control(func(socket uintptr) {
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
		if duplicate, duplicateError = syscall.Dup(int(socket)); duplicateError == nil {
			syscall.CloseOnExec(duplicate)
		}
	})
	if err != nil {
		return nil, err
	}
	if duplicateError != nil {
		return nil, fmt.Errorf("duplicate the listener at %s: %w", listener.Addr(), duplicateError)
	}
	return os.NewFile(uintptr(duplicate), listener.Addr().String()), nil
}
