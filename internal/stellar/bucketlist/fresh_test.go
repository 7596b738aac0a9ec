package bucketlist

import (
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// Above 65,535 changes, the index of a change displaces the low bits of its prefix.
func TestFreshBucketOrdersKeysWithSimilarPrefixes(t *testing.T) {
	for _, changeCount := range []int{2, 1000, 1 << 17} {
		var changes []Change
		for _, number := range rand.New(rand.NewPCG(1, 2)).Perm(changeCount) {
			offerKey := make([]byte, 4+accountIDSizeBytes+8)
			binary.BigEndian.PutUint32(offerKey, uint32(xdr.LedgerEntryTypeOffer))
			binary.BigEndian.PutUint64(offerKey[8:], uint64(number/3)<<(64-tagFieldBits)) // three offers for each prefix
			binary.BigEndian.PutUint64(offerKey[4+accountIDSizeBytes:], uint64(number))
			changes = append(changes, Change{Kind: Dead, Data: offerKey})
		}
		fresh, err := buildFreshBucket(versionWithoutShadows, changes)
		if err != nil || fresh.getRecordCount() != changeCount {
			t.Fatalf("%d changes gave %d records and error %v", changeCount, fresh.getRecordCount(), err)
		}
		for index := range changeCount {
			if offerID := binary.BigEndian.Uint64(fresh.getRecord(index).getPayload()[4+accountIDSizeBytes:]); offerID != uint64(index) {
				t.Fatalf("record %d of %d has offer ID %d, expected %d", index, changeCount, offerID, index)
			}
		}
		fresh.Release()
		if _, err := buildFreshBucket(versionWithoutShadows, append(changes, changes[0])); err == nil || !strings.Contains(err.Error(), "same key") {
			t.Errorf("a duplicate among %d changes gave error %v, expected one about the same key", changeCount, err)
		}
	}
}
