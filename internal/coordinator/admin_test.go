package coordinator

import (
	"context"
	"strings"
	"testing"

	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

func TestUncommittedReplicaCountDeletesNoCopy(t *testing.T) {
	n, stores := newTestNode(t, 2)
	upload(listReceipts(0, 3), stores...)
	n.waitForWatermark(255)
	countCopies := func() int { return stores[0].countSegments() + stores[1].countSegments() }
	stores[1].update(func() { stores[1].isRecordStuck = true })
	request := &protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{Replicas: 1}}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	reply, err := transport.CallLeader[protocol.AdminRequest, protocol.AdminReply](ctx, n.client, protocol.AdministerProcedure, request)
	if requireNoError(t, err); !strings.Contains(reply.Pending, "to write their record") || countCopies() != 8 {
		t.Fatalf("expected a pending change and 8 copies, actual %+v and %d", reply, countCopies())
	}
	stores[1].update(func() { stores[1].isRecordStuck = false })
	testutil.WaitUntil(t, "the surplus copies are deleted", func() bool { return countCopies() == 4 })
}
