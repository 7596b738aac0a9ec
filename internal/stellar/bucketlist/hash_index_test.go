package bucketlist

import (
	"bytes"
	"io"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"
)

// newOfferTombstone returns the removal of an offer of the one account that has them all.
func newOfferTombstone(offerID int) Change {
	offer := xdr.LedgerKeyOffer{SellerId: newAccountID(1), OfferId: xdr.Int64(offerID)}
	return Change{Dead, encodeXDR(xdr.LedgerKey{Type: xdr.LedgerEntryTypeOffer, Offer: &offer})}
}

// changeFactories return the changes of a run with one tag prefix, by their number.
var changeFactories = map[string]func(number int) Change{
	"offers":        newOfferTombstone,
	"contract_data": func(number int) Change { return Change{Live, newBalanceEntry(number)} },
}

// openServedRun returns a bucket with the even ones of 2 * recordCount changes, and the selectors of all.
func openServedRun(t testing.TB, recordCount int, newChange func(number int) Change) (*ServedBucket, []selector) {
	var changes []Change
	var selectors []selector
	for number := range 2 * recordCount {
		change := newChange(number)
		parsed, err := parsePayloadKey(change.Kind, change.Data)
		require.NoError(t, err)
		selectors = append(selectors, parsed.computeSelector())
		if number%2 == 0 {
			changes = append(changes, change)
		}
	}
	served, _ := openServedBucket(t, changes)
	return served, selectors
}

func TestLookupInARunOfOnePrefixReadsOneBlock(t *testing.T) {
	const recordCount = 5000
	for name, newChange := range changeFactories {
		served, selectors := openServedRun(t, recordCount, newChange)
		var located locatedSelectors
		for _, asked := range selectors {
			(&answer{ServedBucket: served}).locateSelectors(&located, []shortSelector{asked.shorten()})
		}
		blockCount := 0
		for _, blocks := range located.ranges {
			blockCount += blocks.end - blocks.first
		}
		if blockCount > recordCount*101/100 {
			t.Errorf("%s: expected about one block for each of %d present keys, actual %d blocks", name, recordCount, blockCount)
		}
		var actual bytes.Buffer
		query := encodeQuery(0, selectors)
		require.NoError(t, served.WriteAnswer(&actual, query, nil))
		if expected := int(served.SizeBytes()) - len(appendMetadata(nil, 19)); actual.Len() != expected {
			t.Errorf("%s: expected an answer of %d bytes, actual %d", name, expected, actual.Len())
		}
		if len(query) > 5*len(selectors) {
			t.Errorf("%s: expected at most 5 bytes for each of %d keys, actual %d in all", name, len(selectors), len(query))
		}
	}
}

func TestHashIndexReturnsEachBlockOfACollidingHashOnce(t *testing.T) {
	asked := key{xdr.LedgerEntryTypeOffer, []byte("fields")}.computeSelector().shorten()
	hash := asked.getIndexHash()
	built := buildHashIndex([]hashedRecord{{hash, 0}, {hash, 0}, {hash + 1, 2}, {hash, 7}}, 8)
	actual := built.appendBlocks(nil, asked)
	if len(actual) != 2 || actual[0] != (blockRange{0, 1}) || actual[1] != (blockRange{7, 8}) {
		t.Errorf("expected blocks 0 and 7, actual %v", actual)
	}
}

// BenchmarkWriteAnswerInARunOfOnePrefix asks for 512 keys, half of them absent, among 2,000 records of one account or contract.
func BenchmarkWriteAnswerInARunOfOnePrefix(b *testing.B) {
	const recordCount, keyCount = 2000, 512
	for name, newChange := range changeFactories {
		served, selectors := openServedRun(b, recordCount, newChange)
		query := encodeQuery(0, selectors[recordCount:][:keyCount])
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, served.WriteAnswer(io.Discard, query, nil))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*keyCount), "ns/key")
			b.ReportMetric(float64(len(query))/keyCount, "B/key")
		})
	}
}
