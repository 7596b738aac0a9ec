package networktip

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/chain"
)

// Readings holds one current tip of each endpoint. Unlike a Monitor, it lets no endpoint answer for another, however long that takes.
type Readings struct {
	URLs      []string
	Stop      context.CancelFunc
	endpoints []*endpointReader
}

// Reading is the outcome of the requests to one endpoint so far.
type Reading struct {
	URL string
	// Name is URL without credentials.
	Name string
	// Tip is valid if Err is nil.
	Tip chain.Anchor
	Err error
}

type endpointReader struct {
	client  *tip.Client
	reading atomic.Pointer[Reading]
	// wake makes the reader request another tip.
	wake wait.Signal
}

var errNoAnswer = errors.New("no answer yet")

// StartReadings requests the tip of each of urls in background until it has one, and notifies changed after each attempt.
func StartReadings(
	ctx context.Context, background *sync.WaitGroup, relays *Relays, urls []string, passphrase string, changed wait.Signal,
) (*Readings, error) {
	r := &Readings{URLs: urls}
	ctx, r.Stop = context.WithCancel(ctx)
	for _, url := range urls {
		client, err := relays.newClient([]string{url})
		if err != nil {
			r.Stop()
			return nil, err
		}
		client.RequirePassphrase(passphrase)
		reader := &endpointReader{client: client, wake: wait.NewSignal()}
		reader.reading.Store(&Reading{URL: url, Name: client.String(), Err: errNoAnswer})
		r.endpoints = append(r.endpoints, reader)
		background.Go(func() { reader.readUntilDone(ctx, changed) })
	}
	return r, nil
}

// List returns a Reading for each of URLs. A tip that checkTip refuses is of another chain, and is requested again.
func (r *Readings) List(checkTip func(chain.Anchor) error) []Reading {
	readings := make([]Reading, 0, len(r.endpoints))
	for _, reader := range r.endpoints {
		reading := *reader.reading.Load()
		if reading.Err == nil {
			if reading.Err = checkTip(reading.Tip); reading.Err != nil {
				reader.reading.Store(&reading)
				reader.wake.Notify()
			}
		}
		readings = append(readings, reading)
	}
	return readings
}

func (e *endpointReader) readUntilDone(ctx context.Context, changed wait.Signal) {
	defer e.client.Close()
	for ctx.Err() == nil {
		reading := *e.reading.Load()
		reading.Tip, reading.Err = e.fetchCurrentTip(ctx)
		e.reading.Store(&reading)
		changed.Notify()
		if reading.Err == nil {
			select {
			case <-e.wake:
			case <-ctx.Done():
			}
		}
		wait.Sleep(ctx, max(pollInterval, e.client.GetMinPollInterval()))
	}
}

// fetchCurrentTip asks for the health first, since a ledger that was read earlier may be from when the endpoint still lagged.
// A gateway may refuse getHealth, so only the endpoint's own statement that it lags is an error.
func (e *endpointReader) fetchCurrentTip(parent context.Context) (chain.Anchor, error) {
	ctx, cancel := context.WithTimeout(parent, 2*evidenceLifetime)
	defer cancel()
	_, err := e.client.CheckHealth(ctx)
	if _, isUnhealthy := errors.AsType[*tip.UnhealthyError](err); isUnhealthy {
		return chain.Anchor{}, fmt.Errorf("it is not current: %w", err)
	}
	return e.client.GetLatestAnchor(ctx)
}
