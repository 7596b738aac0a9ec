// Package ownership checks, before a command writes to a location, that the location holds no other chain.
// Backups and archives share the paths of header and state files, so every command checks every kind of output.
package ownership

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

type checker struct {
	client *nodeclient.Client
	status *protocol.Status
	output objectstore.Store
	// ownClaimKey is ignored, since it says nothing about the other files.
	ownClaimKey string
	// hasMatch is true once a file has shown a ledger of the node.
	hasMatch bool
	// aheadError describes a file above the watermark, which cannot be compared.
	aheadError error
}

// CheckOutput returns an error if output has a backup, an archive or a data lake, finished or not, that contradicts
// the node's chain, or has only ledgers above status.Watermark. It ignores damaged files, and writes nothing.
func CheckOutput(ctx context.Context, client *nodeclient.Client, status *protocol.Status, output objectstore.Store) error {
	return checkOutput(ctx, client, status, output, "")
}

func checkOutput(ctx context.Context, client *nodeclient.Client, status *protocol.Status, output objectstore.Store, ownClaimKey string) error {
	c := &checker{client: client, status: status, output: output, ownClaimKey: ownClaimKey}
	for _, check := range []func(context.Context) error{c.checkClaims, c.checkBackupManifest, c.checkRootState, c.checkHeaderFiles, c.checkLakeConfig, c.checkLakeObjects} {
		if err := check(ctx); err != nil {
			return fmt.Errorf("%s: %w", output, err)
		}
	}
	if c.aheadError != nil && !c.hasMatch {
		return fmt.Errorf("%s: %w", output, c.aheadError)
	}
	return nil
}

// skipIfAhead reports whether the file key, which starts at ledger, is above the watermark.
func (c *checker) skipIfAhead(key string, ledger chain.Sequence) bool {
	if ledger > c.status.Watermark && c.aheadError == nil {
		c.aheadError = fmt.Errorf("it may hold another chain: %s is beyond the node's watermark %d, and no file has a ledger of the node", key, c.status.Watermark)
	}
	return ledger > c.status.Watermark
}

// compareLedger passes the node's header of ledger to compare, which checks the file key against it.
func (c *checker) compareLedger(ctx context.Context, key string, ledger chain.Sequence, compare func(*chain.Ledger) error) error {
	if ledger == 0 || c.skipIfAhead(key, ledger) {
		return nil
	}
	header, err := c.client.GetHeader(ctx, ledger)
	if err != nil {
		return err
	}
	if err := compare(&header.Ledger); err != nil {
		return fmt.Errorf("it holds another chain: %s: %w", key, err)
	}
	c.hasMatch = true
	return nil
}

func (c *checker) compareHash(ctx context.Context, key string, ledger chain.Sequence, hash chain.Hash) error {
	return c.compareLedger(ctx, key, ledger, func(expected *chain.Ledger) error {
		if hash != expected.Hash {
			return fmt.Errorf("ledger %d has the hash %s, and the node has %s", ledger, hash, expected.Hash)
		}
		return nil
	})
}

func (c *checker) checkBackupManifest(ctx context.Context) error {
	manifest, err := clonesource.NewBackup(c.output).GetManifest(ctx)
	if errors.Is(err, clonesource.ErrWrongData) || objectstore.IsBadSector(err) {
		return nil
	} else if err != nil {
		return err
	}
	return cmp.Or(c.compareHash(ctx, clonesource.ManifestKey, manifest.End.Ledger, manifest.End.HeaderHash),
		c.compareHash(ctx, clonesource.ManifestKey, manifest.Target.Ledger, manifest.Target.HeaderHash))
}

func (c *checker) checkRootState(ctx context.Context) error {
	content, err := objectstore.ReadIfPresent(ctx, c.output, archive.RootStatePath, archive.MaxStateBytes)
	if state, parseError := archive.ParseState(content); err == nil && parseError == nil {
		return c.compareLedger(ctx, archive.RootStatePath, state.CurrentLedger, func(expected *chain.Ledger) error {
			_, err := archive.VerifyState(content, expected)
			return err
		})
	}
	return err
}

// checkHeaderFiles compares the highest intact header file up to the watermark. Its hash covers every earlier ledger.
func (c *checker) checkHeaderFiles(ctx context.Context) error {
	var checkpoints []chain.Sequence
	if err := c.output.List(ctx, string(archive.CategoryLedger), func(key string, _ int64) {
		if file, isArchiveFile := archive.ParsePath(key); isArchiveFile && !c.skipIfAhead(key, file.Checkpoint) {
			checkpoints = append(checkpoints, file.Checkpoint)
		}
	}); err != nil {
		return err
	}
	slices.Sort(checkpoints)
	for _, checkpoint := range slices.Backward(checkpoints) {
		key := archive.GetCheckpointPath(archive.CategoryLedger, checkpoint)
		compressed, err := objectstore.ReadIfPresent(ctx, c.output, key, archive.MaxStateBytes)
		if objectstore.IsBadSector(err) && c.hasMatch {
			continue
		} else if err != nil {
			return err
		}
		content := archive.NewDecompressor(bytes.NewReader(compressed))
		ledgers, err := archive.ReadHeaders(content, checkpoint, nil)
		if content.Close(); err == nil {
			return c.compareHash(ctx, key, checkpoint, ledgers[len(ledgers)-1].Hash)
		}
	}
	return nil
}
