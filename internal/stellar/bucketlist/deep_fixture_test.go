package bucketlist

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

// entryEncoder returns one entry as of a ledger.
type entryEncoder func(ledger chain.Sequence) []byte

func newEntryEncoder(data xdr.LedgerEntryData) entryEncoder {
	return func(ledger chain.Sequence) []byte {
		return encodeXDR(xdr.LedgerEntry{LastModifiedLedgerSeq: xdr.Uint32(ledger), Data: data})
	}
}

// listCollidingEntries returns two entries of newData whose keys differ and have one tag.
func listCollidingEntries(newData func(number int) xdr.LedgerEntryData) []entryEncoder {
	for seen, number := map[tag]entryEncoder{}, 0; ; number++ {
		encoder := newEntryEncoder(newData(number))
		parsed, _ := parseEntryKey(encoder(0))
		if other := seen[parsed.computeTag()]; other != nil {
			return []entryEncoder{other, encoder}
		}
		seen[parsed.computeTag()] = encoder
	}
}

// newContractData returns the entries of one contract.
func newContractData(number int) xdr.LedgerEntryData {
	return xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeContractData, ContractData: &xdr.ContractDataEntry{
		Contract: xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeContract, ContractId: &xdr.ContractId{1}},
		Key:      xdr.ScVal{Type: xdr.ScValTypeScvI32, I32: new(xdr.Int32(number))}, Val: xdr.ScVal{Type: xdr.ScValTypeScvVoid},
	}}
}

// listDeepTestEntries returns entries of resident and other types, among them keys with one tag and accounts with one prefix.
func listDeepTestEntries() (entries []entryEncoder) {
	newSimilarID := func(number int) xdr.AccountId {
		id := newAccountID(0)
		binary.BigEndian.PutUint32(id.Ed25519[28:], uint32(number))
		return id
	}
	newData := func(owner xdr.AccountId, number int) xdr.LedgerEntryData {
		return xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeData, Data: &xdr.DataEntry{AccountId: owner, DataName: xdr.String64(fmt.Sprint(number))}}
	}
	entries = append(entries, listCollidingEntries(func(number int) xdr.LedgerEntryData {
		return xdr.LedgerEntryData{Account: &xdr.AccountEntry{AccountId: newSimilarID(number)}}
	})...)
	entries = append(entries, listCollidingEntries(func(number int) xdr.LedgerEntryData { return newData(newAccountID(1), number) })...)
	entries = append(entries, listCollidingEntries(func(number int) xdr.LedgerEntryData { return newData(newSimilarID(number), 0) })...)
	entries = append(entries, listCollidingEntries(newContractData)...)
	for number := range 16 {
		owner := newAccountID(number % 4)
		entries = append(entries,
			newEntryEncoder(newContractData(-1-number)),
			newEntryEncoder(xdr.LedgerEntryData{Account: &xdr.AccountEntry{AccountId: newAccountID(number)}}),
			newEntryEncoder(newData(owner, -1-number)),
			newEntryEncoder(xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeOffer, Offer: &xdr.OfferEntry{SellerId: owner, OfferId: xdr.Int64(number)}}),
			newEntryEncoder(xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeLiquidityPool, LiquidityPool: &xdr.LiquidityPoolEntry{
				LiquidityPoolId: xdr.PoolId(*newAccountID(number).Ed25519), Body: xdr.LiquidityPoolEntryBody{ConstantProduct: &xdr.LiquidityPoolEntryConstantProduct{}},
			}}))
	}
	return entries
}

// deepHistory is the ledgers of a whole list and what it has published.
type deepHistory struct {
	bucketServer
	last chain.Sequence
	// protocol12Ledger is the first ledger without shadows. Protocol 11 starts halfway to it.
	protocol12Ledger chain.Sequence
	keys             [][]byte
	changes          map[chain.Sequence][]Change
	levels           map[chain.Sequence]*[LevelCount]Level
	// commitCheckpoints holds the first checkpoint that lists each bucket.
	commitCheckpoints map[chain.Hash]chain.Sequence
	directory         *Directory
}

// newDeepHistory changes the entries at rates from about once in minInterval ledgers to once in the history.
// Half of the changes remove an entry, so that creations and removals of one key lie in many levels.
func newDeepHistory(t *testing.T, seed uint64, last, protocol12Ledger chain.Sequence, minInterval float64) *deepHistory {
	h := &deepHistory{
		last: last, protocol12Ledger: protocol12Ledger, changes: map[chain.Sequence][]Change{}, levels: map[chain.Sequence]*[LevelCount]Level{},
		commitCheckpoints: map[chain.Hash]chain.Sequence{}, directory: openTestDirectory(t, DirectoryOptions{}),
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for _, encode := range listDeepTestEntries() {
		ledgerKey, exists := getEntryKey(t, encode(0)), false
		h.keys = append(h.keys, ledgerKey)
		meanInterval := minInterval * math.Pow(float64(last)/minInterval/2, random.Float64())
		for ledger := chain.Sequence(1); ; {
			if ledger += 1 + chain.Sequence(random.ExpFloat64()*meanInterval); ledger > last {
				break
			}
			change := Change{Kind: Live, Data: encode(ledger)}
			if !exists {
				change.Kind = Init
			} else if random.IntN(2) == 0 {
				change = Change{Kind: Dead, Data: ledgerKey}
			}
			exists, h.changes[ledger] = change.Kind != Dead, append(h.changes[ledger], change)
		}
	}
	list := New(nil)
	defer list.Close()
	for list.Ledger() < last {
		if h.addNextLedger(t, list); list.Ledger().IsCheckpoint() {
			levels, hashes := h.publishSnapshot(t, list)
			h.levels[list.Ledger()] = &levels
			for _, hash := range hashes {
				if h.commitCheckpoints[hash] == 0 {
					h.commitCheckpoints[hash] = list.Ledger()
				}
			}
		}
	}
	return h
}

func (h *deepHistory) getVersion(ledger chain.Sequence) uint32 {
	switch {
	case ledger >= h.protocol12Ledger+h.last/4:
		return 19
	case ledger >= h.protocol12Ledger:
		return 12
	case ledger >= h.protocol12Ledger/2:
		return 11
	}
	return 10
}

func (h *deepHistory) addNextLedger(t failer, list *List) {
	if ledger := list.Ledger() + 1; list.AddBatch(ledger, h.getVersion(ledger), h.changes[ledger]) != nil {
		t.Fatalf("ledger %d was not added to the list, whose first deep level is %d", ledger, list.deep.FirstLevel)
	}
}

func (h *deepHistory) getHash(position Position) chain.Hash {
	if position.IsCurr {
		return h.levels[position.Checkpoint][position.Level].Curr
	}
	return h.levels[position.Checkpoint][position.Level].Snap
}

// fakeDeepSource implements DeepSource and RemoteParts with the ServedBuckets of a deepHistory.
type fakeDeepSource struct {
	t          *testing.T
	history    *deepHistory
	firstLevel int
	// queryErr, if set, fails every query.
	queryErr  error
	missCount int
	openCount int
}

func (s *fakeDeepSource) GetLevels(checkpoint chain.Sequence) (*[LevelCount]Level, error) {
	return s.history.levels[checkpoint], nil
}

func replaceByInputs(positions []Position, firstLevel int) (replaced []Position) {
	for _, position := range positions {
		if position.HasLookupInputs(firstLevel) {
			replaced = append(replaced, position.ListLookupInputs(firstLevel)...)
		} else {
			replaced = append(replaced, position)
		}
	}
	return replaced
}

func (s *fakeDeepSource) loadServed(hash chain.Hash) (*ServedBucket, error) {
	served, err := s.history.directory.LoadServed(context.Background(), hash, s.history.fetchBucket)
	if err == nil {
		s.t.Cleanup(served.Release)
	}
	return served, err
}

func (s *fakeDeepSource) OpenParts(checkpoint chain.Sequence) (StateParts, error) {
	parts := &fakeParts{source: s}
	positions := ListDeepParts(checkpoint, s.firstLevel)
	// In turn, no snap, the deep snaps and their inputs too are replaced by their inputs.
	for range (s.openCount + checkpoint.CheckpointIndex()) % 3 {
		positions = replaceByInputs(positions, s.firstLevel)
	}
	s.openCount++
	for _, position := range positions {
		if hash := s.history.getHash(position); !hash.IsZero() {
			served, err := s.loadServed(hash)
			if err != nil {
				return nil, err
			}
			parts.buckets = append(parts.buckets, served)
		}
	}
	return parts, nil
}

func (s *fakeDeepSource) GetProtocolVersion(ledger chain.Sequence) (uint32, error) {
	return s.history.getVersion(ledger), nil
}

func (s *fakeDeepSource) OpenScanned(position Position, hash chain.Hash) RemoteParts {
	if expected := s.history.getHash(position); hash != expected {
		s.t.Errorf("hash of %+v: expected %s, actual %s", position, expected, hash)
	}
	served, err := s.loadServed(hash)
	require.NoError(s.t, err)
	return &fakeParts{source: s, buckets: []*ServedBucket{served}}
}

func (s *fakeDeepSource) OpenBucket(_ chain.Sequence, hash chain.Hash, hasShadows bool) chain.RemoteBucket {
	return &fakeRemoteBucket{hash: hash, hasShadows: hasShadows}
}

type fakeParts struct {
	source  *fakeDeepSource
	buckets []*ServedBucket
}

func (p *fakeParts) Query(query []byte, isMiss bool) (answers [][]byte, _ error) {
	if isMiss {
		p.source.missCount++
	}
	for _, served := range p.buckets {
		var answer bytes.Buffer
		if err := served.WriteAnswer(&answer, query, nil); err != nil {
			return nil, err
		}
		answers = append(answers, answer.Bytes())
	}
	return answers, p.source.queryErr
}

// QueryTypes merges the older half of the answers, as a store does.
func (p *fakeParts) QueryTypes(query []byte) ([][]byte, error) {
	answers, err := p.Query(query, false)
	if err != nil {
		return nil, err
	}
	var older []io.Reader
	for _, answer := range slices.Backward(answers[len(answers)/2:]) {
		older = append(older, bytes.NewReader(answer))
	}
	var merged bytes.Buffer
	err = MergeLastLevelStreams(&merged, older)
	return append(answers[:len(answers)/2], merged.Bytes()), err
}

// fakeRemoteBucket has the methods that need no store.
type fakeRemoteBucket struct {
	chain.RemoteBucket
	hash       chain.Hash
	hasShadows bool
}

func (b *fakeRemoteBucket) Hash() chain.Hash { return b.hash }
func (b *fakeRemoteBucket) HasShadows() bool { return b.hasShadows }
func (b *fakeRemoteBucket) Release()         {}
