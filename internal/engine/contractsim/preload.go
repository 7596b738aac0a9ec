package contractsim

import (
	"slices"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/platform/cpucache"
)

// NewPreloader is replay.Producer.NewPreloader.
func (c *Closer) NewPreloader() *replay.Preloader { return replay.NewPreloader(c.state, c.live) }

// AddReads adds the entries that the calls are predicted to read to preloader.
func (s Stages) AddReads(preloader *replay.Preloader) {
	var buffer []byte
	for _, call := range slices.Concat(slices.Concat(s...)...) {
		preloader.Reads.AddAccount(&call.Source)
		preloader.Reads.AddAccount(&call.FeeSource)
		for index := range call.Footprint {
			access := &call.Footprint[index]
			if access.TTLKey != nil {
				preloader.AddKey(access.TTLKey)
			}
			if !access.changesEntry() {
				continue
			}
			// A contract's entry exists only with its TTL, whose lookup needs no bisection.
			var err error
			hasTTL := true
			if access.TTLKey != nil {
				buffer, hasTTL, err = preloader.Snapshot.Get(buffer[:0], access.TTLKey)
			}
			if hasTTL || err != nil {
				preloader.AddKey(access.Key)
			} else {
				preloader.AddAbsentKey(access.Key)
			}
		}
	}
}

// warmCalls brings calls, which another core has written, and the entries that they are predicted to read into the CPU's caches.
func (c *Closer) warmCalls(calls []*Call) {
	reads := state.ReadSet{Sink: &c.warmer}
	for _, call := range calls {
		cpucache.LoadSlice(call.Footprint)
	}
	for _, call := range calls {
		reads.AddAccount(&call.Source)
		for index := range call.Footprint {
			access := &call.Footprint[index]
			if access.TTLKey != nil {
				c.warmer.AddKey(access.TTLKey)
			}
			if access.changesEntry() {
				c.warmer.AddKey(access.Key)
			}
		}
	}
	c.warmer.Warm(c.state)
}
