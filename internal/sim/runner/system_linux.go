package runner

import (
	"encoding/binary"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

func mountDisk(directory string, sizeBytes int) error {
	return syscall.Mount("tmpfs", directory, "tmpfs", syscall.MS_NOSUID|syscall.MS_NODEV, fmt.Sprintf("size=%d,mode=700", sizeBytes))
}

func unmountDisk(directory string) { _ = syscall.Unmount(directory, syscall.MNT_DETACH) }

// Offsets in the structures of sock_diag(7), after the netlink header.
const (
	diagnosticRequestBytes = 56
	requestSocketIDOffset  = 8
	replyInodeOffset       = 68
)

// findSocket returns the target of a descriptor's link to the loopback TCP socket with the given ports, or
// "" if there is none. It looks up one socket, whereas reading /proc/net/tcp takes long on a busy machine.
func findSocket(ports portPair) (string, error) {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return "", err
	}
	defer unix.Close(socket)
	message := make([]byte, unix.NLMSG_HDRLEN+diagnosticRequestBytes)
	binary.NativeEndian.PutUint32(message, uint32(len(message)))
	binary.NativeEndian.PutUint16(message[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(message[6:], unix.NLM_F_REQUEST)
	request := message[unix.NLMSG_HDRLEN:]
	request[0], request[1] = unix.AF_INET, unix.IPPROTO_TCP
	id := request[requestSocketIDOffset:] // two ports, two addresses of 16 bytes, an interface and a cookie
	binary.BigEndian.PutUint16(id, uint16(ports.local))
	binary.BigEndian.PutUint16(id[2:], uint16(ports.remote))
	copy(id[4:], []byte{127, 0, 0, 1})
	copy(id[20:], []byte{127, 0, 0, 1})
	binary.NativeEndian.PutUint64(id[40:], ^uint64(0))
	if _, err := unix.Write(socket, message); err != nil {
		return "", err
	}
	reply := make([]byte, 1024)
	if _, err := unix.Read(socket, reply); err != nil || binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return "", err
	}
	return fmt.Sprintf("socket:[%d]", binary.NativeEndian.Uint32(reply[unix.NLMSG_HDRLEN+replyInodeOffset:])), nil
}

// injectWriteErrors makes each write of process pid to a regular file, its log included, fail with EFBIG until stop is called.
func injectWriteErrors(pid int) (stop func(), err error) {
	var original unix.Rlimit
	if err = unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &original); err == nil {
		err = unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: original.Max}, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("set RLIMIT_FSIZE of process %d to 0: %w", pid, err)
	}
	return func() { _ = unix.Prlimit(pid, unix.RLIMIT_FSIZE, &original, nil) }, nil // fails only if the process has ended
}
