package checker

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"strings"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// computeServedDigest is computeFileDigest, unless that differs from observed for a bucket that is now
// compressed in parallel. The first release's generator framed it otherwise, so it is compressed again.
func (r *Reference) computeServedDigest(ctx context.Context, path string, observed chain.Hash) (chain.Hash, error) {
	digest, err := r.computeFileDigest(ctx, path)
	if err != nil || digest == observed || !strings.HasPrefix(path, "bucket/") {
		return digest, err
	}
	file, err := r.openFile(ctx, path)
	if err != nil {
		return digest, err
	}
	defer file.Close()
	content, hasher := archive.NewDecompressor(file), sha256.New()
	defer content.Close()
	compressor := archive.NewBucketCompressor(hasher, archive.MaxSerialBucketBytes+1)
	sizeBytes, err := io.Copy(compressor, content)
	if err = errors.Join(err, compressor.Close()); sizeBytes > archive.MaxSerialBucketBytes {
		digest = chain.Hash(hasher.Sum(nil))
	}
	return digest, err
}
