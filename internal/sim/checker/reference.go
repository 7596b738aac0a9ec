package checker

import (
	"context"
	"crypto/sha256"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/stellar/chain"
)

// Reference is the true chain.
type Reference struct {
	// HasNoMeta is true if the node runs the engine none, which serves no meta and no accounts.
	HasNoMeta        bool
	ArchiveDirectory string
	// ArchiveURL, if set, is a mirror without faults that supplies the files of other shards.
	ArchiveURL string
	Passphrase string
	// NetworkURL, if set, is the sim network. It supplies the checkpoints that
	// ArchiveDirectory lacks and the ledgers after the last checkpoint.
	NetworkURL string
	// FirstMetaLedger, unless it is 0, is the first ledger whose transactions the node takes from meta.
	FirstMetaLedger chain.Sequence
}

// checkpointCategories lists the files of a checkpoint.
var checkpointCategories = []string{"ledger", "transactions", "results", "history"}

func getFilePath(category, hexName string) string {
	extension := "xdr.gz"
	if category == "history" {
		extension = "json"
	}
	return fmt.Sprintf("%s/%s/%s/%s/%[1]s-%[5]s.%s", category, hexName[:2], hexName[2:4], hexName[4:6], hexName, extension)
}

func getCheckpointPath(category string, checkpoint chain.Sequence) string {
	return getFilePath(category, fmt.Sprintf("%08x", uint32(checkpoint)))
}

// openFile opens a file of the archive. The error matches fs.ErrNotExist if it is not published.
func (r *Reference) openFile(ctx context.Context, path string) (io.ReadCloser, error) {
	file, err := generator.OpenFile(ctx, r.ArchiveDirectory, path)
	if errors.Is(err, fs.ErrNotExist) && r.ArchiveURL != "" {
		file, err = generator.OpenFile(ctx, r.ArchiveURL, path)
	}
	if errors.Is(err, fs.ErrNotExist) && r.NetworkURL != "" {
		file, err = generator.OpenFile(ctx, strings.TrimSuffix(r.NetworkURL, "/")+"/archive", path)
	}
	return file, err
}

// computeFileDigest returns the SHA-256 of a file as it is served.
func (r *Reference) computeFileDigest(ctx context.Context, path string) (chain.Hash, error) {
	file, err := r.openFile(ctx, path)
	if err != nil {
		return chain.Hash{}, err
	}
	defer file.Close()
	if r.HasNoMeta && strings.HasPrefix(path, "history/") {
		state, err := io.ReadAll(file)
		return sha256.Sum256(pendingOutputPattern.ReplaceAll(state, []byte(`"state": 0`))), err
	}
	return computeStreamDigest(file)
}

// pendingOutputPattern matches what the engine none clears in a state file, because it cannot prove it.
var pendingOutputPattern = regexp.MustCompile(`"state": 1,\s*"output": "[0-9a-f]{64}"`)

func computeStreamDigest(content io.Reader) (chain.Hash, error) {
	hasher := sha256.New()
	_, err := io.Copy(hasher, content)
	return chain.Hash(hasher.Sum(nil)), err
}

func (r *Reference) openStream(ctx context.Context, path string) (*xdr.Stream, error) {
	file, err := r.openFile(ctx, path)
	if err != nil {
		return nil, err
	}
	stream, err := xdr.NewGzStream(file)
	if err != nil {
		return nil, fmt.Errorf("reference file %s: %w", path, err)
	}
	return stream, nil
}

// readRecords decodes every record of a compressed file.
func readRecords[Record any, Pointer interface {
	*Record
	xdr.DecoderFrom
}](ctx context.Context, reference *Reference, path string) ([]Record, error) {
	stream, err := reference.openStream(ctx, path)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	var records []Record
	for {
		var record Record
		if err := stream.ReadOne(Pointer(&record)); errors.Is(err, io.EOF) {
			return records, nil
		} else if err != nil {
			return nil, fmt.Errorf("reference file %s: %w", path, err)
		}
		records = append(records, record)
	}
}

// listBuckets returns the paths of the curr and snap buckets of a checkpoint, level 0 first.
// Those of the hot archive follow the live ones. An empty bucket has the path "".
func (r *Reference) listBuckets(ctx context.Context, checkpoint chain.Sequence) ([]string, error) {
	file, err := r.openFile(ctx, getCheckpointPath("history", checkpoint))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var state struct {
		CurrentBuckets, HotArchiveBuckets []struct{ Curr, Snap chain.Hash }
	}
	if err := json.NewDecoder(file).Decode(&state); err != nil {
		return nil, fmt.Errorf("reference state of checkpoint %d: %w", checkpoint, err)
	}
	var paths []string
	for _, level := range slices.Concat(state.CurrentBuckets, state.HotArchiveBuckets) {
		for _, hash := range []chain.Hash{level.Curr, level.Snap} {
			if hash.IsZero() {
				paths = append(paths, "")
			} else {
				paths = append(paths, getFilePath("bucket", hash.String()))
			}
		}
	}
	return paths, nil
}

// readRecentAccounts returns the accounts in the newest bucket of a checkpoint, by address.
func (r *Reference) readRecentAccounts(ctx context.Context, checkpoint chain.Sequence) (map[string]xdr.LedgerEntry, error) {
	paths, err := r.listBuckets(ctx, checkpoint)
	if err != nil || len(paths) == 0 || paths[0] == "" {
		return nil, err
	}
	entries, err := readRecords[xdr.BucketEntry](ctx, r, paths[0])
	accounts := map[string]xdr.LedgerEntry{}
	for _, entry := range entries {
		if live, ok := entry.GetLiveEntry(); ok && live.Data.Account != nil {
			accounts[live.Data.Account.AccountId.Address()] = live
		}
	}
	return accounts, err
}

func newClaim(subject Subject, ledger chain.Sequence, key string, content []byte) Claim {
	return Claim{Fact{subject, ledger, key}, sha256.Sum256(content)}
}

// encodeXDR encodes a value that the SDK decoded, which cannot fail.
func encodeXDR(value encoding.BinaryMarshaler) []byte {
	encoded, err := value.MarshalBinary()
	if err != nil {
		panic(err)
	}
	return encoded
}
