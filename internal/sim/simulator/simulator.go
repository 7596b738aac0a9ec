// Package simulator is the runner.Backend that runs a whole cluster, with its mirrors, network and clients,
// in one testing/synctest bubble: in virtual time, on package memnet and package memfs. See docs/simulation.md.
package simulator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"ledgersync/internal/platform/dial"
	"ledgersync/internal/platform/memnet"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/runner"
	"ledgersync/internal/sim/simulator/replayable"
	"ledgersync/internal/storage/segment"
)

const (
	// syncTimeout is runner.Options.Timeout, in virtual time.
	syncTimeout = 2 * time.Minute
	// clientHost is where the clients and the servers outside the cluster run. No fault hits it.
	clientHost = "client"
)

// Run calls run with the Backend, Timeout and Diagnostics for options.Scenario, and expects it to end the process, which must be
// one of replayable.NewCommand. It changes process-wide state, and leaves goroutines behind as a killed process would.
// log receives the log of every role. A hang ends the process.
func Run(t *testing.T, options runner.Options, log io.Writer, run func(context.Context, runner.Options)) {
	// A client that lacks the simulated dialer must fail instead of resolving a simulated name.
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return nil, errors.New("the request does not use the simulated network")
	}}
	if threshold := options.Scenario.Cluster.ObjectThresholdBytes; threshold != 0 {
		segment.SetObjectThreshold(int64(threshold))
	}
	detector := startHangDetector(options.Scenario.Name)
	replayable.Run(t, func(t *testing.T) {
		go detector.reportProgress()
		slog.SetDefault(slog.New(newLogHandler(log)))
		b := newBackend(uint64(options.Scenario.GetRunSeed()))
		options.Backend = b
		options.Timeout = syncTimeout
		options.Diagnostics = logWriter{}
		run(dial.WithFunc(t.Context(), b.client.Dial), options)
	})
}

type backend struct {
	seed         uint64
	network      *memnet.Network
	client       *memnet.Process
	clusterCount int
}

func newBackend(seed uint64) *backend {
	b := &backend{seed: seed, network: memnet.New()}
	// Jitter varies the order of messages. Its three ranges stand for one rack, one region and a congested one.
	jitters := []time.Duration{200 * time.Microsecond, 2 * time.Millisecond, 10 * time.Millisecond}
	b.network.SetLatency(100*time.Microsecond, jitters[seed%uint64(len(jitters))], seed)
	b.network.ObserveWrites(runHash.addWrite)
	b.client = b.network.StartProcess(clientHost)
	return b
}

func (b *backend) Listen(name string) (net.Listener, error) {
	return b.network.StartProcess(name).Listen(0)
}

func (b *backend) StartMirrors(ctx context.Context, spec runner.MirrorSpec) (urls []string, stop func(), err error) {
	ctx, stop = context.WithCancel(ctx)
	for index, overlay := range spec.Overlays {
		options := mirrorserver.NewOptions(spec.Scenario, index, spec.ArchiveDirectory)
		options.LakeDirectory = spec.LakeDirectory
		if overlay != "" {
			options.Directories = []string{overlay, spec.ArchiveDirectory}
		}
		mirror, err := mirrorserver.New(options)
		if err != nil {
			return nil, stop, err
		}
		context.AfterFunc(ctx, mirror.Close)
		listener, err := b.Listen(fmt.Sprint("mirror-", index))
		if err != nil {
			return nil, stop, err
		}
		server := &http.Server{Handler: mirror, ReadHeaderTimeout: time.Minute}
		context.AfterFunc(ctx, func() { _ = server.Close() })
		go server.Serve(listener) //nolint:errcheck // It ends only with ctx.
		urls = append(urls, "http://"+listener.Addr().String())
	}
	return urls, stop, nil
}
