package preflight

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// RunningNode is what is known of the node that a source is added to. Any field may be zero.
type RunningNode struct {
	Passphrase string
	// Anchor is a ledger whose hash the node has proven.
	Anchor chain.Anchor
	// Halt names the file that the node waits for.
	Halt *protocol.Halt
}

// CheckAddedMirror returns an error if a mirror does not answer, is not an
// archive, or holds another chain than node. It may hold only part of the archive.
func CheckAddedMirror(ctx context.Context, config protocol.MirrorConfig, node RunningNode) error {
	result := probeMirror(ctx, config)
	options := Options{Passphrase: node.Passphrase, PassphraseSource: "the node"}
	options.checkProbePassphrase(&result)
	pool, err := mirror.NewPool(mirror.Config{Mirrors: []protocol.MirrorConfig{config}})
	if err != nil {
		return err
	}
	defer pool.Close()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if result.problem != "" && (result.passphrase != "" || !holdsPartOfArchive(ctx, pool, result.name, node.Halt)) {
		return fmt.Errorf("mirror %s: %s", result.name, result.problem)
	}
	if node.Anchor.Ledger == 0 {
		return nil
	}
	return compareMirrorHash(ctx, pool, result.name, node.Anchor, nil)
}

// holdsPartOfArchive reports whether a mirror without a root state has the
// directories of an archive, or a checkpoint file that the node waits for.
func holdsPartOfArchive(ctx context.Context, pool *mirror.Pool, name string, halt *protocol.Halt) bool {
	categories := []archive.Category{archive.CategoryLedger, archive.CategoryTransactions, archive.CategoryResults, archive.CategoryHistory, archive.CategoryBucket}
	if parsed, err := url.Parse(name); err == nil && parsed.Scheme == "file" {
		return slices.ContainsFunc(categories, func(category archive.Category) bool {
			entries, _ := os.ReadDir(filepath.Join(parsed.Path, string(category)))
			return len(entries) > 0
		})
	}
	if halt == nil || halt.File == nil {
		return false
	}
	file, isFile := archive.ParsePath(halt.File.Path)
	if !isFile {
		return false
	}
	_, err := pool.Fetch(ctx, mirror.Request{File: file, IsOptional: true}, func(content io.Reader) error {
		_, err := io.Copy(io.Discard, content)
		return err
	})
	return err == nil
}
