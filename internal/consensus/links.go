package consensus

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

const (
	linkProcedure = "/ledgersync.Consensus/RunLink"
	// linkQueueLength bounds the messages that wait for one link. Further ones are lost, which every protocol here tolerates.
	linkQueueLength = 512
)

// frame is what a link carries. The first in each direction has the introduction.
type frame struct {
	Introduction *introduction `cbor:",omitempty"`
	Messages     []*message    `cbor:",omitempty"`
}

type introduction struct {
	Version int
	NodeID  string
	Process Process
}

// link is one stream between two processes. Either may have opened it, so a member need not be able to dial all others.
type link struct {
	queue chan *message
	close context.CancelFunc
	// receiveTime is that of the last frame, or of the link's start. linkSet.mutex guards it.
	receiveTime time.Time
}

// linkSet carries a member's messages. It is safe for concurrent use.
type linkSet struct {
	self   introduction
	client *http.Client
	// receive and disconnect are called without mutex.
	receive    func(Process, []*message)
	disconnect func(processID uint64)

	mutex      sync.Mutex
	ctx        context.Context // nil while the member does not run
	background sync.WaitGroup
	dialed     map[string]*link   // by the dialed address
	introduced map[uint64][]*link // by process ID
	// refusals holds when each description of a refused process was last true.
	refusals map[string]time.Time
}

var errNotRunning = errors.New("the member is not running")

func (s *linkSet) start(ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ctx = ctx
	s.dialed = map[string]*link{}
	s.introduced = map[uint64][]*link{}
	s.refusals = map[string]time.Time{}
}

// stop requires that the context of start has ended.
func (s *linkSet) stop() {
	s.mutex.Lock()
	s.ctx = nil
	s.mutex.Unlock()
	s.background.Wait()
	s.client.CloseIdleConnections()
}

// send never blocks.
func (s *linkSet) send(outbox []outgoing) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx == nil {
		return
	}
	for _, sent := range outbox {
		select {
		case s.selectLink(sent).queue <- sent.message:
		default:
		}
	}
}

// selectLink prefers the link that last received, since a partition may have left another one half open.
func (s *linkSet) selectLink(sent outgoing) *link {
	if links := s.introduced[sent.processID]; len(links) > 0 {
		return slices.MaxFunc(links, func(a, b *link) int { return a.receiveTime.Compare(b.receiveTime) })
	}
	if l := s.dialed[sent.address]; l != nil {
		return l
	}
	l, ctx := s.newLink()
	s.dialed[sent.address] = l
	s.background.Go(func() {
		defer l.close()
		// A failed link loses its messages, and the next message dials again.
		_ = transport.RunStream(ctx, s.client, sent.address, linkProcedure, func(stream transport.Stream[frame, frame]) error {
			return s.runLink(ctx, l, stream)
		})
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.dialed, sent.address)
	})
	return l
}

func (s *linkSet) newLink() (*link, context.Context) {
	ctx, cancel := context.WithCancel(s.ctx)
	return &link{queue: make(chan *message, linkQueueLength), close: cancel, receiveTime: time.Now()}, ctx
}

// acceptLink serves a link that another process has opened.
func (s *linkSet) acceptLink(_ context.Context, stream transport.Stream[frame, frame]) error {
	s.mutex.Lock()
	if s.ctx == nil {
		s.mutex.Unlock()
		return errNotRunning
	}
	l, ctx := s.newLink()
	s.mutex.Unlock()
	defer l.close()
	return s.runLink(ctx, l, stream)
}

// runLink sends until the link ends. The receiving goroutine ends with the stream.
func (s *linkSet) runLink(ctx context.Context, l *link, stream transport.Stream[frame, frame]) error {
	if err := stream.Send(&frame{Introduction: &s.self}); err != nil {
		return err
	}
	go func() {
		defer l.close()
		s.receiveFrames(l, stream)
	}()
	for {
		var next frame
		select {
		case <-ctx.Done():
			return nil
		case first := <-l.queue:
			next.Messages = append(next.Messages, first)
		}
		for range len(l.queue) {
			next.Messages = append(next.Messages, <-l.queue)
		}
		if err := stream.Send(&next); err != nil {
			return err
		}
	}
}

func (s *linkSet) receiveFrames(l *link, stream transport.Stream[frame, frame]) {
	first, err := stream.Receive()
	if err != nil || first.Introduction == nil {
		return
	}
	sender := first.Introduction.Process
	// Two configured addresses may lead to this process itself.
	if sender.ProcessID == s.self.Process.ProcessID {
		return
	}
	if !s.addLink(l, first.Introduction) {
		return
	}
	defer s.removeLink(l, sender.ProcessID)
	for {
		received, err := stream.Receive()
		if err != nil {
			return
		}
		s.mutex.Lock()
		l.receiveTime = time.Now()
		s.mutex.Unlock()
		s.receive(sender, received.Messages)
	}
}

// addLink reports whether the introduced process is of this node and protocol.
func (s *linkSet) addLink(l *link, other *introduction) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	subject := fmt.Sprintf("%s at %s", other.Process.memberKey, other.Process.Address)
	switch {
	case other.Version != s.self.Version:
		s.refusals[fmt.Sprintf("%s has protocol version %d, expected %d", subject, other.Version, protocol.Version)] = time.Now()
		return false
	case other.NodeID != s.self.NodeID:
		s.refusals[fmt.Sprintf("%s has the node_id %q, expected %q", subject, other.NodeID, s.self.NodeID)] = time.Now()
		return false
	}
	s.introduced[other.Process.ProcessID] = append(s.introduced[other.Process.ProcessID], l)
	return true
}

func (s *linkSet) removeLink(l *link, processID uint64) {
	s.mutex.Lock()
	remaining := slices.DeleteFunc(s.introduced[processID], func(other *link) bool { return other == l })
	s.introduced[processID] = remaining
	if len(remaining) == 0 {
		delete(s.introduced, processID)
	}
	s.mutex.Unlock()
	if len(remaining) == 0 {
		s.disconnect(processID)
	}
}

// closeIdleLinks keeps the number of connections proportional to the members, after an outage in which all greeted all.
func (s *linkSet) closeIdleLinks(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, l := range s.dialed {
		if now.Sub(l.receiveTime) > absenceTimeout {
			l.close()
		}
	}
}

// listRefusals describes the processes that were recently refused.
func (s *linkSet) listRefusals(now time.Time) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.refusals, func(_ string, refusalTime time.Time) bool { return now.Sub(refusalTime) > maxFailureTimeout })
	return slices.Sorted(maps.Keys(s.refusals))
}
