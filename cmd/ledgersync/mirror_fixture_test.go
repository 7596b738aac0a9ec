package main

import (
	"context"

	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

var (
	trustModes = []string{scenario.TrustCheckpoints, scenario.TrustOneHash, scenario.TrustNetwork}
	// mirrorChain has enough work for three chunks.
	mirrorChain = scenario.Chain{Seed: 3, Ledgers: 4095, Accounts: 4000, Zipf: 1.1, FailedTxFraction: 0.1, Load: []scenario.LoadPoint{{0, 3}}}
)

func getNodeStatus(ctx context.Context, nodeURL string) (*protocol.Status, error) {
	client, err := nodeclient.New(nodeURL, "")
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return client.GetStatus(ctx)
}
