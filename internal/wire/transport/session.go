package transport

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"

	"connectrpc.com/connect"
)

// When, and then how often, a process without a leader logs why.
const (
	leaderWarningDelay    = 2 * pollDuration
	leaderWarningInterval = 8 * protocol.FailureTimeout
)

// maxSessionBackoff separates sessions that keep ending at once, as those of a store whose name is in use do.
const maxSessionBackoff = 2 * protocol.HeartbeatInterval

// Stream is one end of a session. One goroutine may send while another receives.
type Stream[Outgoing, Incoming any] interface {
	Send(*Outgoing) error
	Receive() (*Incoming, error)
}

// HandleSession registers handler for a streaming procedure. The handler must
// not call Send after it returns; a pending Receive then fails.
func HandleSession[Report, Command any](mux *http.ServeMux, procedure string, handler func(context.Context, Stream[Command, Report]) error) {
	mux.Handle(procedure, connect.NewBidiStreamHandler(procedure, func(ctx context.Context, stream *connect.BidiStream[Report, Command]) error {
		return encodeError(handler(ctx, stream))
	}, handlerOptions...))
}

// SessionHandler runs the two directions of one session on two goroutines.
type SessionHandler[Report, Command any] struct {
	// SendReports sends the hello and then reports, until ctx ends or send fails.
	SendReports func(ctx context.Context, send func(*Report) error) error
	// ApplyCommand handles each message of the leader in order. An error ends the session.
	// It must not wait for SendReports, which may have returned while messages are still buffered.
	ApplyCommand func(ctx context.Context, command *Command) error
}

// RunSessions keeps a session with the leader open, and calls newHandler for
// each one. A session ends when the leader is silent for two seconds and some round trips,
// or sooner if it is silent and another coordinator leads.
// RunSessions returns nil when ctx ends, and a RefusedError when the leader or
// the handler returns one.
func RunSessions[Report, Command any](ctx context.Context, c *LeaderClient, procedure string, newHandler func() SessionHandler[Report, Command]) error {
	shortSessionCount := 0
	for timeout := leaderWarningDelay; ctx.Err() == nil; timeout = leaderWarningInterval {
		findContext, cancel := context.WithTimeout(ctx, timeout)
		leader, err := c.findLeader(findContext, false)
		cancel()
		if err != nil {
			if ctx.Err() == nil {
				slog.Warn("waiting for a coordinator", "error", err)
			}
			continue
		}
		startTime := time.Now()
		err = runSession(ctx, c, leader, procedure, newHandler())
		if shortSessionCount++; time.Since(startTime) > maxSessionBackoff {
			shortSessionCount = 0
		}
		if isRefused(err) {
			return err
		}
		if ctx.Err() == nil {
			slog.Info("session with the coordinator ended", "address", *leader, "error", err)
		}
		c.leader.CompareAndSwap(leader, nil)
		wait.Sleep(ctx, wait.ComputeBackoff(retryInterval, maxSessionBackoff, shortSessionCount))
	}
	return nil
}

var (
	errLeaderSilent   = errors.New("no message from the coordinator within the timeout")
	errLeaderReplaced = errors.New("the coordinator is silent and another one leads")
)

func runSession[Report, Command any](ctx context.Context, c *LeaderClient, leader *string, procedure string, handler SessionHandler[Report, Command]) error {
	ctx, cancel := context.WithCancelCause(ctx)
	stream := connect.NewClient[Report, Command](c.client, "https://"+*leader+procedure, clientOptions...).CallBidiStream(ctx)
	// HTTP/2 observes ctx only between reads of the request body, so the body is closed too.
	context.AfterFunc(ctx, func() { _ = stream.CloseRequest() })
	senderDone := make(chan struct{})
	go func() {
		defer close(senderDone)
		var sendError error
		err := handler.SendReports(ctx, func(report *Report) error {
			sendError = stream.Send(report)
			return sendError
		})
		if sendError == nil { // otherwise Receive returns the cause
			cancel(err)
		}
	}()
	timeout := c.AddLatency(leaderSilenceTimeout)
	silence := time.AfterFunc(timeout, func() { cancel(errLeaderSilent) })
	for ctx.Err() == nil {
		silence.Reset(timeout)
		stopWatching := c.watchForSuccessor(ctx, leader, cancel)
		command, err := stream.Receive()
		silence.Stop()
		stopWatching()
		select {
		case <-senderDone: // The leader hears no result, and on a slow disk the queued commands would delay the next session.
		default:
			if err == nil {
				err = handler.ApplyCommand(ctx, command)
			}
		}
		if err != nil {
			cancel(decodeError(err))
		}
	}
	<-senderDone
	_ = stream.CloseResponse()
	return context.Cause(ctx)
}
