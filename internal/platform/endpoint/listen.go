// Package endpoint opens and serves the ports of a role that do not use the
// cluster's mutual TLS, the query port and the admin port, and derives listen
// and advertised addresses from each other.
package endpoint

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"
)

// DescriptorPrefix starts an address that names an inherited listening socket, such as fd://3.
const DescriptorPrefix = "fd://"

// ErrInvalidAddress reports an address of the wrong form.
var ErrInvalidAddress = errors.New("invalid address")

// CheckAddress returns an error unless address has the form HOST:PORT. HOST may be empty.
func CheckAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%w %.100q, expected HOST:PORT with a port from 0 to 65535", ErrInvalidAddress, address)
	}
	return nil
}

// Listen opens a TCP listener at HOST:PORT, or adopts the inherited socket fd://N.
func Listen(address string) (net.Listener, error) {
	number, inherited := strings.CutPrefix(address, DescriptorPrefix)
	if !inherited {
		if err := CheckAddress(address); err != nil {
			return nil, err
		}
		return net.Listen("tcp", address)
	}
	descriptor, err := strconv.ParseUint(number, 10, 16)
	if err != nil {
		return nil, fmt.Errorf("%w %.100q, expected a file descriptor number after %s", ErrInvalidAddress, address, DescriptorPrefix)
	}
	file := os.NewFile(uintptr(descriptor), address)
	defer file.Close()
	return net.FileListener(file)
}

// ListenOrChoosePort is Listen, but uses a free port of the same host if address is in use.
func ListenOrChoosePort(address string) (net.Listener, error) {
	listener, err := Listen(address)
	if !errors.Is(err, syscall.EADDRINUSE) {
		return listener, err
	}
	host, _, _ := net.SplitHostPort(address)
	return Listen(net.JoinHostPort(host, "0"))
}

// IsLoopback reports whether host, a name or an IP address, is this machine.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// DeriveListenAddress returns the address to bind so that advertised is
// reachable: advertised itself on loopback, and otherwise its port on every interface.
func DeriveListenAddress(advertised string) string {
	host, port, _ := net.SplitHostPort(advertised)
	if IsLoopback(host) {
		return advertised
	}
	return net.JoinHostPort("", port)
}

// DeriveAdvertisedAddress returns the address at which other machines reach
// listener. For a wildcard listener it uses the interface that routes to the
// first of peers (HOST:PORT) that resolves.
func DeriveAdvertisedAddress(listener net.Listener, peers []string) (string, error) {
	bound, ok := listener.Addr().(*net.TCPAddr)
	if !ok || !bound.IP.IsUnspecified() {
		return listener.Addr().String(), nil
	}
	var err error
	for _, peer := range peers {
		var route net.Conn
		if route, err = net.Dial("udp", peer); err == nil { // selects a route and sends nothing
			host, _, _ := net.SplitHostPort(route.LocalAddr().String())
			return net.JoinHostPort(host, strconv.Itoa(bound.Port)), route.Close()
		}
	}
	return "", fmt.Errorf("find the interface that reaches %v: %w", peers, err)
}

// ErrNoLocalAddress may end without a change of the configuration, once DNS answers or an interface has its address.
var ErrNoLocalAddress = errors.New("none of the addresses belongs to this machine")

// FindLocalAddress returns the index of the only one of addresses that names
// this machine. A single address is taken to be local.
func FindLocalAddress(addresses []string) (int, error) {
	if len(addresses) == 1 {
		return 0, nil
	}
	var indexes []int
	var failures []string
	for index, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		// Only an address of this machine can be bound.
		if socket, err := net.ListenPacket("udp", net.JoinHostPort(host, "0")); err == nil {
			_ = socket.Close()
			indexes = append(indexes, index)
		} else {
			failures = append(failures, err.Error())
		}
	}
	if len(indexes) == 0 {
		return 0, fmt.Errorf("%w: %s", ErrNoLocalAddress, strings.Join(failures, "; "))
	}
	if len(indexes) != 1 {
		return 0, fmt.Errorf("%d of the addresses %v belong to this machine, expected exactly one", len(indexes), addresses)
	}
	return indexes[0], nil
}
