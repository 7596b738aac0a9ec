// Package session holds what the leader's sessions with workers, stores and replicas have in common. It does no I/O.
package session

import (
	"context"
	"errors"
	"log/slog"

	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/coordinator/progress"
	"ledgersync/internal/coordinator/sourceuse"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
)

// ReceiverStoreCount is the number of stores that hold the receipts and the summary, beside the coordinators. A copy
// on every store would make the leader's work grow as stores times segments.
const ReceiverStoreCount = 6

// Outputs is where a set of sessions records what its processes report.
type Outputs struct {
	Logger    *slog.Logger
	Problems  *problemlog.Log
	SourceUse *sourceuse.Meter
	Waits     *progress.WaitMeter
	// WakeStep is notified when a report needs the leader's next step.
	WakeStep wait.Signal
}

// ErrReplaced ends a session whose process has connected again.
var ErrReplaced = errors.New("replaced by a new session of the same name")

// Session is the state of a connection that is the same for every role.
type Session struct {
	Context context.Context
	End     context.CancelCauseFunc
	Wake    wait.Signal
	// Build is the version of the peer's binary.
	Build string
	Zone  string

	Fetcher sourceuse.Fetcher

	sentSettings  *protocol.Settings
	sentStoreList []protocol.StoreInfo
	Problems      []protocol.Problem
}

// New returns the session of the process that has sent hello. It ends with ctx at the latest.
func New(ctx context.Context, hello *protocol.Hello) Session {
	s := Session{Wake: wait.NewSignal(), Build: hello.Build, Zone: hello.Zone}
	s.Fetcher.Wake = s.Wake
	s.Context, s.End = context.WithCancelCause(ctx)
	return s
}

// TakeUpdates returns the settings and the store list of current if the session has not sent them yet.
func (s *Session) TakeUpdates(current Distribution) (settings *protocol.Settings, storeList []protocol.StoreInfo) {
	if s.sentSettings != current.Settings || s.Fetcher.HasNewShares {
		s.sentSettings = current.Settings
		settings = s.Fetcher.ApplyShares(*current.Settings)
	}
	if len(current.StoreList) == 0 {
		return settings, nil
	}
	if len(s.sentStoreList) == 0 || &s.sentStoreList[0] != &current.StoreList[0] {
		s.sentStoreList = current.StoreList
		storeList = current.StoreList
	}
	return settings, storeList
}

// HasSentSettings reports whether TakeUpdates has returned settings.
func (s *Session) HasSentSettings() bool { return s.sentSettings != nil }
