package export

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
)

// keepPendingMerges returns the file existing if it is valid and has pending merges whose outputs are available, or else content.
func (e *exporter) keepPendingMerges(ctx context.Context, checkpoint *chain.Ledger, state *archive.State, content, existing []byte) ([]byte, error) {
	kept, _ := archive.VerifyState(existing, checkpoint)
	if kept == nil || kept.Levels == state.Levels {
		return content, e.checkClearedState(ctx, checkpoint.Sequence)
	}
	for _, hash := range kept.ListNewBuckets(state) {
		exportOnce, _ := e.mergeOutputs.LoadOrStore(hash, sync.OnceValue(func() error { return e.exportBuckets(ctx, []chain.Hash{hash}) }))
		err := exportOnce.(func() error)()
		if failure, isAnswer := errors.AsType[*nodeclient.StatusError](err); isAnswer && failure.StatusCode == http.StatusNotFound {
			return content, e.checkClearedState(ctx, checkpoint.Sequence)
		} else if err != nil {
			return nil, err
		}
	}
	if kept.NetworkPassphrase != "" && kept.NetworkPassphrase != state.NetworkPassphrase {
		kept.NetworkPassphrase = state.NetworkPassphrase
		return kept.Encode(), nil
	}
	return existing, nil
}

// checkClearedState returns an error if the state file of checkpoint is wrong without pending merges, unless Options.AcceptsClearedMerges is set.
func (e *exporter) checkClearedState(ctx context.Context, checkpoint chain.Sequence) error {
	if e.options.AcceptsClearedMerges {
		return nil
	}
	oldestInput := bucketlist.GetOldestPendingInputLedger(checkpoint)
	hasShadows, err := e.shadows.HasShadows(oldestInput, func(chain.Sequence) ([]chain.Ledger, error) {
		header, err := e.client.GetHeader(ctx, oldestInput)
		return []chain.Ledger{header.Ledger}, err
	})
	if err == nil && hasShadows {
		err = fmt.Errorf("the state file of checkpoint %d has pending merges from before protocol 12, which a node synced with --engine none does not have; "+
			"export from a node with another engine, or give --accept-cleared-merges for an archive that ledgersync can read, but from which stellar-core cannot start", checkpoint)
	}
	return err
}

// checkFirstState gives the refusal of checkClearedState before the later checkpoints are exported. It writes no state file.
func (e *exporter) checkFirstState(ctx context.Context) error {
	if e.hasPendingMerges {
		return nil
	}
	header, err := e.client.GetHeader(ctx, chain.CheckpointLedgers-1)
	if err != nil {
		return err
	}
	content, state, err := e.fetchState(ctx, &header.Ledger)
	if err != nil {
		return err
	}
	existing, err := objectstore.ReadIfPresent(ctx, e.output, archive.GetCheckpointPath(archive.CategoryHistory, header.Sequence), archive.MaxStateBytes)
	if err == nil {
		_, err = e.keepPendingMerges(ctx, &header.Ledger, state, content, existing)
	}
	return err
}
