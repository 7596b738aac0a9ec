package store_test

import (
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

func TestFailedCopyIsReportedWithItsCause(t *testing.T) {
	runInBubble(t, testFailedCopyIsReportedWithItsCause)
}

func testFailedCopyIsReportedWithItsCause(t *testing.T) {
	stores, ledgers := newCluster(t).startStores(2), segmentSize.Range(0)
	stores[1].requestCopies(protocol.CopyRequest{Range: ledgers, Sources: []protocol.Member{stores[0].Member}})
	view := stores[1].waitForView("the copy has ended", func(view *sessionView) bool { return len(view.copied) > 0 })
	if result := view.copied[0]; result.Range != ledgers || !strings.Contains(result.Failure, stores[0].Name) {
		t.Fatalf("expected a failure of %s at %s, actual %+v", ledgers, stores[0].Name, result)
	}
}

func TestCancelledCopiesNeitherRunNorBlockLaterOnes(t *testing.T) {
	runInBubble(t, testCancelledCopiesNeitherRunNorBlockLaterOnes)
}

func testCancelledCopiesNeitherRunNorBlockLaterOnes(t *testing.T) {
	const copyCount = 40
	source, stores := newChain(t, 1), newCluster(t).startStores(2)
	stores[0].uploadRanges(source, segmentSize.Range(0))
	silent := stores[0].cluster.startHost("silent").listener
	var connectionCount atomic.Int32
	go func() {
		var connections []net.Conn
		for connection, err := silent.Accept(); err == nil; connection, err = silent.Accept() {
			connections = append(connections, connection)
			connectionCount.Add(1)
		}
		for _, connection := range connections {
			_ = connection.Close()
		}
	}()
	t.Cleanup(func() { _ = silent.Close() })

	start, cancellation := new(protocol.StoreCommand), new(protocol.StoreCommand)
	for index := range copyCount {
		ledgers := segmentSize.Range(index)
		request := protocol.CopyRequest{Range: ledgers, Sources: []protocol.Member{{Name: "silent", Address: silent.Addr().String()}}}
		start.Requests.Copies.Start = append(start.Requests.Copies.Start, request)
		cancellation.Requests.Copies.Cancel = append(cancellation.Requests.Copies.Cancel, ledgers)
	}
	stores[1].send(start)
	testutil.WaitUntil(t, "a copy has begun", func() bool { return connectionCount.Load() > 0 })
	cancellation.Requests.Copies.Start = []protocol.CopyRequest{{Range: segmentSize.Range(0), Sources: []protocol.Member{stores[0].Member}}}
	stores[1].send(cancellation)
	stores[1].waitForSegments(segmentSize.Range(0))
	time.Sleep(2 * protocol.HeartbeatInterval)
	view := stores[1].waitForView("the copy has ended", func(view *sessionView) bool { return len(view.copied) > 0 })
	if expected := (protocol.CopyResult{Range: segmentSize.Range(0)}); len(view.copied) != 1 || view.copied[0] != expected {
		t.Fatalf("expected only the result %+v, actual %+v", expected, view.copied)
	}
}

func TestFailedWriteDelaysTheCopiesOfOtherSegments(t *testing.T) {
	t.Parallel()
	for _, cause := range []error{syscall.EDQUOT, syscall.EROFS} {
		runSubtest(t, cause.Error(), func(t *testing.T) {
			c, source := newCluster(t), newChain(t, 2)
			stores := c.startStores(2)
			stores[0].uploadRanges(source, segmentSize.Range(0), segmentSize.Range(1))
			var failureTime atomic.Pointer[time.Time]
			stores[1].options.FS.(*memfs.FS).SetFault(func(operation, path string) error {
				if operation == "open" && strings.Contains(path, "/segments/") && failureTime.CompareAndSwap(nil, new(time.Now())) {
					return cause
				}
				return nil
			})
			for index := range 2 {
				stores[1].requestCopies(protocol.CopyRequest{Range: segmentSize.Range(index), Sources: []protocol.Member{stores[0].Member}})
				stores[1].waitForView("the copy has ended", func(view *sessionView) bool { return len(view.copied) > index })
			}
			elapsed := time.Since(*failureTime.Load())
			if stores[1].waitForSegments(segmentSize.Range(1)); elapsed < time.Second {
				t.Errorf("expected the next copy at least 1 s after the failure, actual %v", elapsed)
			}
		})
	}
}
