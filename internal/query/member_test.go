package query_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"ledgersync/internal/consensus"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

// stubMember replaces the consensus of a testNode's store, which learns the watermark of leaderReply only by reading it.
type stubMember struct {
	node   *testNode
	record *protocol.Record // without a watermark
	reader atomic.Pointer[reader.Reader]
}

func (m *stubMember) RegisterHandler(*http.ServeMux) {}

func (m *stubMember) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

func (m *stubMember) GetStatus() (consensus.Status, <-chan struct{}) {
	return consensus.Status{Record: m.record}, nil
}

// Read also supplies the condition, which a real leader sends in its session, so that a test need not wait for it.
func (m *stubMember) GetLinkDelay() time.Duration { return 0 }

func (m *stubMember) Read(context.Context) (*protocol.Record, error) {
	reply := m.node.leaderReply.Load()
	if reply == nil {
		return nil, errors.New("no quorum")
	}
	if backend := m.reader.Load(); backend != nil {
		backend.SetCondition(*reply)
	}
	record := *m.record
	record.Watermark = reply.Watermark
	return &record, nil
}
