package discovery

import (
	"context"
	"slices"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/wire/transport"
)

// readFoundProof is readClonedProof for the checkpoint of anchor in the stores' found segments.
func (p *passphraseProver) readFoundProof(ctx context.Context, anchor *chain.Anchor) (proof *passphraseProof) {
	if len(p.storeAddresses) == 0 {
		return nil
	}
	client, checkpoint := transport.NewBulkClient(p.options.Credentials), anchor.Ledger.CheckpointRange()
	defer client.CloseIdleConnections()
	for _, address := range p.storeAddresses {
		relay := clonesource.Relay{Client: client, Address: address, Location: clonesource.FoundLocation}
		for isLowered := proof == nil; isLowered && checkpoint.Contains(anchor.Ledger); {
			isLowered = false
			// After a failure the next store is asked.
			_ = relay.ReadMeta(ctx, chain.Range{First: anchor.Ledger, Last: anchor.Ledger}, func(meta []byte) error {
				stored, err := ledgermeta.Canonicalize(slices.Clone(meta))
				if err == nil {
					proof, isLowered = descendLedger(&stored, anchor)
				}
				return err
			})
		}
	}
	return proof
}
