package ledgercodec_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/ledgercodec"
	"ledgersync/internal/storage/segment/segmenttest"
)

// generateLedgers returns ledgers 64 to 127 of a chain with the public network's operations.
func generateLedgers(t testing.TB, transactionsPerLedger float64) (chain.Hash, []chain.Ledger) {
	generated := generatortest.GenerateFrom(t, generatortest.NewPublicParameters(127, transactionsPerLedger))
	return archive.ComputeNetworkID(generated.Manifest.Passphrase), segmenttest.ReplayChain(t, generated, 127).Ledgers[63:]
}

func encodeBlock(t testing.TB, networkID chain.Hash, ledgers []chain.Ledger) []byte {
	t.Helper()
	content, err := ledgercodec.AppendBlock(nil, networkID, ledgers, nil)
	require.NoError(t, err)
	return content
}

func openBlock(t testing.TB, content []byte, loader ledgercodec.Loader) *ledgercodec.Block {
	t.Helper()
	block, err := ledgercodec.OpenBlock(content, loader)
	require.NoError(t, err)
	return block
}

func getRecords(ledger *chain.Ledger) ledgercodec.Records {
	return ledgercodec.Records{Header: ledger.Header, Transactions: ledger.Transactions, Results: ledger.Results, Meta: ledger.Meta}
}

// exactLoader loads only the requested bytes into content, so a read of any other gives garbage.
type exactLoader struct {
	source, content []byte
	loadedBytes     int
}

func newExactLoader(source []byte) *exactLoader {
	return &exactLoader{source: source, content: bytes.Repeat([]byte{0xa5}, len(source))}
}

func (l *exactLoader) Load(start, end int) error {
	l.loadedBytes += copy(l.content[start:end], l.source[start:end])
	return nil
}

func readExcerpt(t testing.TB, content []byte, sequence chain.Sequence, selection *ledgerview.Selection) ledgercodec.Excerpt {
	t.Helper()
	loader := newExactLoader(content)
	block := openBlock(t, loader.content, loader)
	defer block.Release()
	excerpt, err := block.ReadExcerpt(sequence, selection)
	require.NoError(t, err)
	return excerpt
}

// listAccounts returns the accounts that transaction names, the owners of the entries that it changes, and the contracts of its events.
func listAccounts(t testing.TB, transaction *ledgerview.Transaction) (accounts [][32]byte) {
	require.NoError(t, ledgerview.VisitParticipants(transaction.Envelope, func(account [32]byte) { accounts = append(accounts, account) }))
	require.NoError(t, transaction.VisitMeta(ledgerview.MetaVisitor{VisitChange: func(change *ledgerview.Change) {
		if owner, hasOwner := ledgerview.GetOwner(change.Key); hasOwner {
			accounts = append(accounts, owner)
		} else if contractID, isContractData := ledgerview.GetDataContract(change.Key); isContractData {
			accounts = append(accounts, contractID)
		}
		if ledgerview.IsContractBalanceKey(change.Key) {
			accounts = append(accounts, *ledgerview.GetBalanceHolder(change.Key))
		}
	}, VisitEvent: func(_ int, event xdr.ContractEventView) {
		if contractID, isPresent := event.MustContractId().MustUnwrap(); isPresent {
			accounts = append(accounts, [32]byte(contractID.MustRaw()))
		}
	}}))
	return accounts
}

// checkExcerpts compares the excerpts of a few transactions with what package ledgerview finds in the whole ledger.
func checkExcerpts(t testing.TB, content []byte, networkID chain.Hash, ledger *chain.Ledger, random *rand.Rand) {
	t.Helper()
	transactions, err := ledgerview.GetTransactions(ledger, networkID)
	require.NoError(t, err)
	selections := []ledgerview.Selection{{}, {Indexes: []int{len(transactions)}}}
	for _, index := range random.Perm(len(transactions))[:min(len(transactions), 4)] {
		accounts := listAccounts(t, &transactions[index])
		selections = append(selections, ledgerview.Selection{Indexes: []int{index}}, ledgerview.Selection{Hash: transactions[index].Hash},
			ledgerview.Selection{Hash: transactions[index].InnerHash}, ledgerview.Selection{Account: &accounts[random.IntN(len(accounts))]})
	}
	for _, selection := range selections {
		selection.MetaScope = ledgerview.MetaScope(random.IntN(3))
		expected, actual := selection.Filter(transactions), readExcerpt(t, content, ledger.Sequence, &selection)
		if selection.Account != nil { // It may occur as other bytes, which need not be found.
			expected = slices.DeleteFunc(expected, func(candidate ledgerview.Transaction) bool {
				return !slices.Contains(listAccounts(t, &candidate), *selection.Account) &&
					!slices.ContainsFunc(actual.Transactions, func(found ledgerview.Transaction) bool { return found.Index == candidate.Index })
			})
		}
		isEqual := len(expected)+len(actual.Transactions) == 0 || reflect.DeepEqual(actual.Transactions, expected)
		if !isEqual || !bytes.Equal(actual.Header, ledger.Header) {
			t.Fatalf("ledger %d, selection %+v: expected %d transactions, actual %d, or they or the header differ",
				ledger.Sequence, selection, len(expected), len(actual.Transactions))
		}
	}
}

// checkRoundTrip reads each ledger from only its prefix of the block, which it returns.
func checkRoundTrip(t testing.TB, networkID chain.Hash, ledgers []chain.Ledger) []byte {
	t.Helper()
	content, random := encodeBlock(t, networkID, ledgers), rand.New(rand.NewPCG(1, 2))
	whole := openBlock(t, content, nil)
	defer whole.Release()
	var buffer []byte
	for index := range ledgers {
		ledger := &ledgers[index]
		if actual, err := whole.ReadLedger(ledger.Sequence, new([]byte), true); err != nil || !reflect.DeepEqual(actual, getRecords(ledger)) {
			t.Fatalf("ledger %d differs after the earlier ones; error %v", ledger.Sequence, err)
		}
		withoutMeta := getRecords(ledger)
		withoutMeta.Meta = nil
		if actual, err := whole.ReadArchiveRecords(ledger.Sequence, new([]byte), true); err != nil || !reflect.DeepEqual(actual, withoutMeta) {
			t.Fatalf("the archive records of ledger %d differ; error %v", ledger.Sequence, err)
		}
		sizes, err := whole.ReadSizes(ledger.Sequence)
		require.NoError(t, err)
		block := openBlock(t, content[:sizes.PrefixBytes:sizes.PrefixBytes], nil)
		actual, err := block.ReadLedger(ledger.Sequence, &buffer, false)
		if err != nil || !reflect.DeepEqual(actual, getRecords(ledger)) {
			t.Fatalf("ledger %d differs; error %v", ledger.Sequence, err)
		}
		require.NoError(t, block.CheckLedger(&actual))
		expected, err := ledgerview.GetTransactions(ledger, networkID)
		require.NoError(t, err)
		if listed, err := block.ListTransactions(&actual); err != nil || !reflect.DeepEqual(listed, expected) {
			t.Fatalf("the transactions of ledger %d differ; error %v", ledger.Sequence, err)
		}
		block.Release()
		checkExcerpts(t, content, networkID, ledger, random)
	}
	return content
}

func TestEveryRecordedLedgerRoundTrips(t *testing.T) {
	recordingtest.RunOnEveryFile(t, func(t *testing.T, file *recordingtest.File) {
		for _, recorded := range file.Chains {
			for ledgers := range slices.Chunk(recorded.Ledgers, ledgercodec.MaxLedgerCount) {
				checkRoundTrip(t, file.NetworkID, ledgers)
			}
		}
	})
}

func TestGeneratedLedgersRoundTripInATenthOfTheirBytes(t *testing.T) {
	networkID, ledgers := generateLedgers(t, 40)
	content, metaBytes := checkRoundTrip(t, networkID, ledgers), 0
	for index := range ledgers {
		metaBytes += len(ledgers[index].Meta)
	}
	if len(content) > metaBytes/10 {
		t.Errorf("expected at most %d bytes, actual %d", metaBytes/10, len(content))
	}
	loader := newExactLoader(content)
	block := openBlock(t, loader.content, loader)
	defer block.Release()
	_, err := block.ReadExcerpt(127, &ledgerview.Selection{Indexes: []int{3}})
	if require.NoError(t, err); loader.loadedBytes > len(content)/20 {
		t.Errorf("one envelope: expected to load at most %d bytes, actual %d", len(content)/20, loader.loadedBytes)
	}
}

func TestBlockDoesNotDependOnEarlierBlocks(t *testing.T) {
	networkID, ledgers := generateLedgers(t, 10)
	expected := encodeBlock(t, networkID, ledgers[20:40])
	for _, other := range [][]chain.Ledger{ledgers, ledgers[19:21], ledgers[39:]} {
		if encodeBlock(t, networkID, other); !bytes.Equal(encodeBlock(t, networkID, ledgers[20:40]), expected) {
			t.Fatalf("the block differs after one from ledger %d", other[0].Sequence)
		}
	}
}

func TestLedgersThatWouldNotRoundTripAreRefused(t *testing.T) {
	networkID, ledgers := generateLedgers(t, 10)
	flipLast := func(data []byte) []byte { return append(bytes.Clone(data[:len(data)-1]), data[len(data)-1]^1) }
	for name, change := range map[string]func(*chain.Ledger){
		"no meta":            func(l *chain.Ledger) { l.Meta = nil },
		"unknown version":    func(l *chain.Ledger) { l.Meta = append([]byte{0, 0, 0, 3}, l.Meta[4:]...) },
		"truncated meta":     func(l *chain.Ledger) { l.Meta = l.Meta[:len(l.Meta)/8*4] },
		"partial word":       func(l *chain.Ledger) { l.Meta = append(bytes.Clone(l.Meta), 0) },
		"large meta":         func(l *chain.Ledger) { l.Meta = append(bytes.Clone(l.Meta), make([]byte, ledgercodec.MaxMetaBytes)...) },
		"other header":       func(l *chain.Ledger) { l.Header = ledgers[0].Header },
		"other transactions": func(l *chain.Ledger) { l.Transactions = flipLast(l.Transactions) },
		"other results":      func(l *chain.Ledger) { l.Results = flipLast(l.Results) },
		"no results":         func(l *chain.Ledger) { l.Results = nil },
		"gap":                func(l *chain.Ledger) { *l = ledgers[5] },
	} {
		changed := slices.Clone(ledgers[:2])
		change(&changed[1])
		if _, err := ledgercodec.AppendBlock(nil, networkID, changed, nil); !errors.Is(err, ledgercodec.ErrUnsupported) {
			t.Errorf("%s: expected ErrUnsupported, actual %v", name, err)
		}
	}
	if _, err := ledgercodec.AppendBlock(nil, chain.Hash{1}, ledgers, nil); !errors.Is(err, ledgercodec.ErrUnsupported) {
		t.Errorf("another network: expected ErrUnsupported, actual %v", err)
	}
}

// readUntrusted reads a ledger of any bytes in every way. It reports whether they hold expected and pass the check.
func readUntrusted(t testing.TB, content []byte, expected *chain.Ledger) (isAccepted bool) {
	requireMalformed := func(err error) {
		if err != nil && !errors.Is(err, ledgercodec.ErrMalformed) {
			t.Fatalf("expected ErrMalformed, actual %v", err)
		}
	}
	block, err := ledgercodec.OpenBlock(content, nil)
	if requireMalformed(err); err != nil {
		return false
	}
	defer block.Release()
	_, err = block.ReadAccounts(expected.Sequence, make([][32]byte, 1))
	requireMalformed(err)
	records, err := block.ReadLedger(expected.Sequence, new([]byte), false)
	if requireMalformed(err); err != nil {
		return false
	}
	_, err = block.ListTransactions(&records)
	requireMalformed(err)
	err = block.CheckLedger(&records)
	requireMalformed(err)
	return err == nil && reflect.DeepEqual(records, getRecords(expected))
}

// The hashes of a ledger prove its records, so with CheckLedger they must prove its excerpts.
func TestChangedBlockIsRejectedOrGivesTheSameExcerpts(t *testing.T) {
	networkID, ledgers := generateLedgers(t, 3)
	content, random, last := encodeBlock(t, networkID, ledgers[60:]), rand.New(rand.NewPCG(3, 4)), &ledgers[len(ledgers)-1]
	for offset := range content {
		for _, mask := range []byte{1, 2, 1 << random.IntN(8), byte(1 + random.IntN(255))} {
			changed := bytes.Clone(content)
			if changed[offset] ^= mask; readUntrusted(t, changed, last) && offset > len(content)*3/4 {
				checkExcerpts(t, changed, networkID, last, random)
			}
		}
		if readUntrusted(t, content[:offset:offset], last) {
			t.Fatalf("a block of %d bytes was accepted with %d", len(content), offset)
		}
	}
}

func FuzzDecoder(f *testing.F) {
	networkID, ledgers := generateLedgers(f, 3)
	last := &ledgers[len(ledgers)-1]
	f.Add(encodeBlock(f, networkID, ledgers[62:]))
	f.Add(encodeBlock(f, networkID, ledgers[63:]))
	f.Fuzz(func(t *testing.T, content []byte) {
		if readUntrusted(t, content, last) {
			checkExcerpts(t, content, networkID, last, rand.New(rand.NewPCG(5, 6)))
		}
	})
}

// FuzzEncoder overwrites words of the meta with those of patches, which are an offset u16 in words and a word.
func FuzzEncoder(f *testing.F) {
	networkID, ledgers := generateLedgers(f, 5)
	f.Add([]byte("\x00\x10\x7f\xff\xff\xff\x00\x80text\x00\x81\x00\x00\x00\x05\x01\x00\x00\x00\x00\x01"))
	f.Fuzz(func(t *testing.T, patches []byte) {
		changed := slices.Clone(ledgers[61:])
		ledger := &changed[1]
		ledger.Meta = bytes.Clone(ledger.Meta)
		for ; len(patches) >= 6; patches = patches[6:] {
			copy(ledger.Meta[len(ledger.Meta)-4-(int(patches[0])<<8|int(patches[1]))*4%len(ledger.Meta):], patches[2:6])
		}
		content, err := ledgercodec.AppendBlock(nil, networkID, changed, nil)
		for index := 0; err == nil && index < len(changed); index++ {
			if !readUntrusted(t, content, &changed[index]) {
				t.Fatalf("ledger %d does not round-trip", changed[index].Sequence)
			}
		}
	})
}
