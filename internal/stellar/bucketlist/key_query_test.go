package bucketlist

import (
	"fmt"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
)

// boundedParts refuses a query above maxBytes, as a store does.
type boundedParts struct {
	RemoteParts
	maxBytes int
}

func (p boundedParts) Query(query []byte, isMiss bool) ([][]byte, error) {
	if len(query) > p.maxBytes {
		return nil, fmt.Errorf("the query has %d bytes, the limit is %d", len(query), p.maxBytes)
	}
	return p.RemoteParts.Query(query, isMiss)
}

// Unproven meta selects the keys, and a worker repeats a query that the stores refuse until its lease ends.
func TestKeyThatNoRecordCanHoldIsAbsentWithoutAQuery(t *testing.T) {
	entry, oversized := newEntryEncoder(newContractData(1))(1), newContractData(0)
	oversized.ContractData.Key = xdr.ScVal{Type: xdr.ScValTypeScvBytes, Bytes: new(make(xdr.ScBytes, archive.MaxRecordBytes))}
	storedKey, oversizedKey := string(getEntryKey(t, entry)), string(getEntryKey(t, newEntryEncoder(oversized)(1)))
	served, _ := openServedBucket(t, []Change{{Live, entry}})
	parts := boundedParts{&fakeParts{source: &fakeDeepSource{}, buckets: []*ServedBucket{served}}, archive.MaxRecordBytes}
	keys := []string{oversizedKey, storedKey, oversizedKey, oversizedKey, storedKey}
	found, err := queryKeys(parts, keys, false)
	require.NoError(t, err)
	for index, located := range found {
		if expected, actual := keys[index] == storedKey, located.record != nil; actual != expected {
			t.Errorf("key %d is found: expected %t, actual %t", index, expected, actual)
		}
	}
}
