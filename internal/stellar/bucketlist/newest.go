package bucketlist

import (
	"bytes"
	"crypto/sha256"

	"ledgersync/internal/stellar/chain"
)

// CopyNewestBucket returns the content of level 0 curr, which must not be empty, and a function
// that gives the hash that l would have if that bucket had another hash.
func (l *List) CopyNewestBucket() (content []byte, computeListHash func(bucketHash chain.Hash) chain.Hash, err error) {
	var buffer bytes.Buffer
	if _, err := l.levels[0].curr.WriteTo(&buffer); err != nil {
		return nil, nil, err
	}
	levelInput, levelHashes := l.hashedLevels[0], l.levelHashes
	return buffer.Bytes(), func(bucketHash chain.Hash) chain.Hash {
		level, levels := levelInput, levelHashes
		copy(level[:], bucketHash[:])
		*(*chain.Hash)(levels[:]) = sha256.Sum256(level[:])
		return sha256.Sum256(levels[:])
	}, nil
}
