package bucketlist

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// failer is implemented by testing.TB and *rapid.T.
type failer interface {
	require.TestingT
	Helper()
	Fatalf(format string, arguments ...any)
}

func encodeXDR(value encoding.BinaryMarshaler) []byte {
	encoded, err := value.MarshalBinary()
	if err != nil {
		panic(err)
	}
	return encoded
}

func newAccountID(number int) xdr.AccountId {
	publicKey := xdr.Uint256(sha256.Sum256(binary.AppendVarint(nil, int64(number))))
	return xdr.AccountId{Ed25519: &publicKey}
}

func newAccountEntry(number int, ledger chain.Sequence) []byte {
	return encodeXDR(xdr.LedgerEntry{LastModifiedLedgerSeq: xdr.Uint32(ledger), Data: xdr.LedgerEntryData{
		Account: &xdr.AccountEntry{AccountId: newAccountID(number), HomeDomain: "thirty-two-bytes-of.domain.test."},
	}})
}

func newDataEntry(account int, name string, ledger chain.Sequence) []byte {
	return encodeXDR(xdr.LedgerEntry{LastModifiedLedgerSeq: xdr.Uint32(ledger), Data: xdr.LedgerEntryData{
		Type: xdr.LedgerEntryTypeData,
		Data: &xdr.DataEntry{AccountId: newAccountID(account), DataName: xdr.String64(name)},
	}})
}

func getEntryKey(t failer, entry []byte) []byte {
	t.Helper()
	ledgerKey, err := AppendKey(nil, entry)
	require.NoError(t, err)
	return ledgerKey
}

func openTestDirectory(t testing.TB, options DirectoryOptions) *Directory {
	t.Helper()
	directory, err := OpenDirectory(t.TempDir(), options)
	require.NoError(t, err)
	return directory
}

// bucketServer holds published buckets and counts their fetches.
type bucketServer struct {
	contents   map[chain.Hash][]byte
	fetchCount atomic.Int32
}

// publishSnapshot stores the new buckets of list and returns its levels and their hashes.
func (s *bucketServer) publishSnapshot(t failer, list *List) (levels [LevelCount]Level, hashes []chain.Hash) {
	t.Helper()
	levels, newBuckets, err := list.GetSnapshot()
	require.NoError(t, err)
	if s.contents == nil {
		s.contents = map[chain.Hash][]byte{}
	}
	for _, published := range newBuckets {
		var content bytes.Buffer
		_, err := published.WriteTo(&content)
		require.NoError(t, err)
		if actual := chain.Hash(sha256.Sum256(content.Bytes())); actual != published.Hash() {
			t.Fatalf("bucket content hash: expected %s, actual %s", published.Hash(), actual)
		}
		s.contents[published.Hash()] = content.Bytes()
		hashes = append(hashes, published.Hash())
		published.Release()
	}
	return levels, hashes
}

func (s *bucketServer) fetchBucket(_ context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	s.fetchCount.Add(1)
	content, found := s.contents[hash]
	if !found {
		return fmt.Errorf("bucket %s was not published", hash)
	}
	return consume(archive.NewBucketReader(bytes.NewReader(content), hash))
}

// Restore is RestoreState for the levels that GetSnapshot returned.
func Restore(ctx context.Context, directory *Directory, ledger chain.Sequence, levels [LevelCount]Level, fetch FetchFunc) (*List, error) {
	return restoreList(ctx, directory, ledger, ConvertLevels(&levels), fetch, nil)
}
