package catalog

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

// acknowledgementTimeout ends a peer's connection whose data stays unacknowledged. A raft stream would otherwise
// survive a partition, and resume only at TCP's next retransmission, up to 2 minutes after its end. The dialing side
// has no timeout: etcd sets it in http.Transport.Dial, which its DialContext overrides.
const acknowledgementTimeout = 5 * time.Second

// listenForPeers returns a listener whose connections inherit acknowledgementTimeout.
func listenForPeers(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		controlError := socket.Control(func(descriptor uintptr) { err = setUserTimeout(descriptor, acknowledgementTimeout) })
		return errors.Join(controlError, err)
	}}
	config.SetMultipathTCP(false) // An MPTCP socket has no TCP_USER_TIMEOUT.
	return config.Listen(ctx, "tcp", address)
}
