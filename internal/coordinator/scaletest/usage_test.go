//go:build linux

package scaletest

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

// usageMeter measures the coordinators' processes. Unlike a duration, their usage hardly depends on the machine's load.
type usageMeter struct {
	addresses             []string
	processIDs, sentBytes [coordinatorCount]atomic.Int64
}

func (m *usageMeter) sample() usage {
	sampled := usage{time: time.Now()}
	for index := range sampled.costs {
		sampled.costs[index].sentBytes = m.sentBytes[index].Load()
		process, err := procfs.NewProc(int(m.processIDs[index].Load()))
		if err != nil {
			continue // It has been killed.
		}
		if stat, err := process.Stat(); err == nil {
			sampled.costs[index].cpuTime = time.Duration(stat.CPUTime() * float64(time.Second))
		}
	}
	return sampled
}

// dial is the dial.Func of the peers. It counts the bytes that they receive from each coordinator.
func (m *usageMeter) dial(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if index := slices.Index(m.addresses, address); err == nil && index >= 0 {
		return countingConnection{connection, &m.sentBytes[index]}, nil
	}
	return connection, err
}

type countingConnection struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}
