package store_test

import (
	"bytes"
	"context"
	"testing"

	"ledgersync/internal/wire/storeclient"
)

func (s *testStore) uploadAndForward(targetName string, content []byte) (isForwarded bool, _ error) {
	return s.cluster.client.UploadAndForwardSegment(context.Background(), s.Address, targetName, bytes.NewReader(content), int64(len(content)), nil)
}

func TestForwardingIsAcknowledgedOnlyIfBothStoresHaveTheSegment(t *testing.T) {
	t.Parallel()
	source, stores := newChain(t, 4), newCluster(t).startStores(3)
	first, second, paused := stores[0], stores[1], stores[2]
	first.cluster.client.StallTimeout = storeclient.DefaultStallTimeout
	paused.listener.isPaused.Store(true)
	for index, test := range []struct {
		targetName  string
		isForwarded bool
	}{{second.Name, true}, {"unknown", false}, {paused.Name, false}} {
		isForwarded, err := first.uploadAndForward(test.targetName, source.WriteSegment(t, segmentSize.Range(index)))
		if err != nil || isForwarded != test.isForwarded {
			t.Fatalf("forward to %s: expected %v, actual %v with error %v", test.targetName, test.isForwarded, isForwarded, err)
		}
	}
	damaged := bytes.Clone(source.WriteSegment(t, segmentSize.Range(3)))
	damaged[len(damaged)/2] ^= 1
	isForwarded, err := first.uploadAndForward(second.Name, damaged)
	requireError(t, err, storeclient.ErrInvalidSegment)
	if isForwarded {
		t.Fatal("a damaged segment is reported as forwarded")
	}
	first.waitForSegments(segmentSize.Range(0), segmentSize.Range(1), segmentSize.Range(2))
	second.waitForSegments(segmentSize.Range(0))
}
