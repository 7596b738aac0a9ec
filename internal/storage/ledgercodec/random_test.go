package ledgercodec_test

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"reflect"
	"strconv"
	"testing"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/ledgercodec"
	"ledgersync/internal/storage/segment/segmenttest"
)

var randomBlockCount = flag.Int("random-blocks", 60, "number of blocks of TestRandomLedgersRoundTrip")

const (
	randomPassphrase = "random"
	randomCloseTime  = 1_700_000_000
	// maxRandomDepth bounds the recursive types.
	maxRandomDepth = 16
)

// xdrGenerator fills XDR types with valid values that no chain has. It prefers those for which the encoder has a special
// case, and it repeats and modifies earlier ones, so that values get bases.
type xdrGenerator struct {
	*rand.Rand
	sequence chain.Sequence
	numbers  []uint64
	earlier  map[reflect.Type][]reflect.Value
}

func (g *xdrGenerator) generateNumber() uint64 {
	origins := []uint64{
		0, 0, 0xc0, 256, 1 << 16, 1 << 24, math.MaxInt32, 1 << 32, 1 << 56, math.MaxInt64, uint64(g.sequence), randomCloseTime,
		g.Uint64() >> g.IntN(64), 0x55534443, g.numbers[g.IntN(len(g.numbers))], g.numbers[len(g.numbers)-1],
	}
	offsets := []int{0, 0, 0, 1, -1, g.IntN(5), -100 * g.IntN(300), g.IntN(1 << 20)}
	number := origins[g.IntN(len(origins))] + uint64(offsets[g.IntN(len(offsets))])
	g.numbers = append(g.numbers, number)
	return number
}

func (g *xdrGenerator) fillBytes(content []byte) {
	kind := g.IntN(6)
	for index := range content {
		switch {
		case kind == 0:
			content[index] = byte('A' + g.IntN(26))
		case kind == 1 && index%4 == 3:
			binary.BigEndian.PutUint32(content[index-3:], uint32(g.generateNumber()))
		case kind > 2:
			content[index] = byte(g.Uint32())
		}
	}
}

func (g *xdrGenerator) generateEnum(isValid func(int32) bool) int32 {
	for {
		candidate := int32(g.IntN(64) - 24)
		if g.IntN(32) == 0 {
			candidate = int32(xdr.CryptoKeyTypeKeyTypeMuxedEd25519)
		}
		if isValid(candidate) {
			return candidate
		}
	}
}

type xdrUnion interface {
	SwitchFieldName() string
	ArmForSwitch(int32) (string, bool)
}

func (g *xdrGenerator) fillUnion(value reflect.Value, union xdrUnion, depth int) {
	discriminant := value.FieldByName(union.SwitchFieldName())
	code := g.generateEnum(func(candidate int32) bool {
		_, hasArm := union.ArmForSwitch(candidate)
		enum, isEnum := discriminant.Interface().(interface{ ValidEnum(int32) bool })
		return hasArm && (!isEnum || enum.ValidEnum(candidate))
	})
	discriminant.Set(reflect.ValueOf(code).Convert(discriminant.Type()))
	if arm, _ := union.ArmForSwitch(code); arm != "" {
		field, _ := value.Type().FieldByName(arm)
		value.FieldByName(arm).Set(reflect.New(field.Type.Elem()))
		g.fillValue(value.FieldByName(arm).Elem(), field.Tag, depth+1)
	}
}

func (g *xdrGenerator) fillList(value reflect.Value, tag reflect.StructTag, depth int) {
	maxLength, err := strconv.Atoi(tag.Get("xdrmaxsize"))
	if sized, isSized := value.Interface().(interface{ XDRMaxSize() int }); isSized {
		maxLength = sized.XDRMaxSize()
	} else if err != nil {
		maxLength = 1100
	}
	if value.Kind() == reflect.String || value.Type().Elem().Kind() == reflect.Uint8 {
		content := make([]byte, min([]int{0, g.IntN(40), 64, 64, 250 + g.IntN(12), g.IntN(1100)}[g.IntN(6)], maxLength))
		g.fillBytes(content)
		value.Set(reflect.ValueOf(content).Convert(value.Type()))
		return
	}
	length := min(g.IntN(4), maxLength, max(maxRandomDepth-depth, 0))
	value.Set(reflect.MakeSlice(value.Type(), length, length))
	for index := range length {
		g.fillValue(value.Index(index), "", depth+2)
	}
}

// fillStruct copies an earlier struct, if there is one, and then replaces some or all fields.
func (g *xdrGenerator) fillStruct(value reflect.Value, depth int) {
	earlier := g.earlier[value.Type()]
	isCopy := len(earlier) > 0 && g.IntN(2) == 0 && depth < maxRandomDepth
	if isCopy {
		value.Set(earlier[len(earlier)-1-g.IntN(min(len(earlier), 3))])
	}
	for index := range value.NumField() {
		if !isCopy || g.IntN(5) == 0 {
			value.Field(index).SetZero()
			g.fillValue(value.Field(index), value.Type().Field(index).Tag, depth+1)
		}
	}
	g.earlier[value.Type()] = append(g.earlier[value.Type()], reflect.ValueOf(value.Interface()))
}

func (g *xdrGenerator) fillArray(value reflect.Value, depth int) {
	earlier := g.earlier[value.Type()]
	switch {
	case value.Type().Elem().Kind() != reflect.Uint8:
		for index := range value.Len() {
			g.fillValue(value.Index(index), "", depth+1)
		}
	case len(earlier) > 0 && g.IntN(4) > 0:
		value.Set(earlier[g.IntN(min(len(earlier), 8))])
	default:
		g.fillBytes(value.Bytes())
		g.earlier[value.Type()] = append(earlier, reflect.ValueOf(value.Interface()))
	}
}

// fillValue takes a zero value.
func (g *xdrGenerator) fillValue(value reflect.Value, tag reflect.StructTag, depth int) {
	union, isUnion := value.Interface().(xdrUnion)
	enum, isEnum := value.Interface().(interface{ ValidEnum(int32) bool })
	switch kind := value.Kind(); {
	case kind == reflect.Pointer:
		if depth < maxRandomDepth && g.IntN(2) == 0 {
			value.Set(reflect.New(value.Type().Elem()))
			g.fillValue(value.Elem(), tag, depth+1)
		}
	case isUnion:
		g.fillUnion(value, union, depth)
	case isEnum:
		value.SetInt(int64(g.generateEnum(enum.ValidEnum)))
	case kind == reflect.Struct:
		g.fillStruct(value, depth)
	case kind == reflect.Array:
		g.fillArray(value, depth)
	case kind == reflect.Slice, kind == reflect.String:
		g.fillList(value, tag, depth)
	case kind == reflect.Bool:
		value.SetBool(g.IntN(2) == 0)
	default:
		value.Set(reflect.ValueOf(g.generateNumber()).Convert(value.Type()))
	}
}

func generateValue[Value any](g *xdrGenerator) (value Value) {
	g.fillValue(reflect.ValueOf(&value).Elem(), "", 0)
	return value
}

// generateChanges returns a long history of a few entries, as real meta has.
func (g *xdrGenerator) generateChanges() (changes xdr.LedgerEntryChanges) {
	for entry := generateValue[xdr.LedgerEntry](g); g.IntN(12) > 0; {
		changes = append(changes, xdr.LedgerEntryChange{Type: xdr.LedgerEntryChangeTypeLedgerEntryState, State: new(entry)})
		if key, err := entry.LedgerKey(); err == nil && g.IntN(10) == 0 {
			changes = append(changes, xdr.LedgerEntryChange{Type: xdr.LedgerEntryChangeTypeLedgerEntryRemoved, Removed: &key})
			continue
		}
		entry.LastModifiedLedgerSeq = xdr.Uint32(g.generateNumber())
		if entry.Ext = generateValue[xdr.LedgerEntryExt](g); g.IntN(4) == 0 {
			entry = generateValue[xdr.LedgerEntry](g)
		}
		changes = append(changes, xdr.LedgerEntryChange{Type: xdr.LedgerEntryChangeTypeLedgerEntryUpdated, Updated: new(entry)})
	}
	return changes
}

// generateTransaction returns an envelope and a result with its hashes.
func (g *xdrGenerator) generateTransaction(t *testing.T, isNew func(xdr.Hash) bool) (xdr.TransactionEnvelope, xdr.TransactionResultPair) {
	for {
		envelope, result := generateValue[xdr.TransactionEnvelope](g), generateValue[xdr.TransactionResult](g)
		hash, err := network.HashTransactionInEnvelope(envelope, randomPassphrase)
		require.NoError(t, err)
		if inner := result.Result.InnerResultPair; inner != nil {
			if envelope.FeeBump == nil {
				continue
			}
			result.Result.InnerResultPair = new(*inner)
			result.Result.InnerResultPair.TransactionHash, err = network.HashTransaction(envelope.FeeBump.Tx.InnerTx.V1.Tx, randomPassphrase)
			require.NoError(t, err)
		}
		if isNew(hash) {
			return envelope, xdr.TransactionResultPair{TransactionHash: hash, Result: result}
		}
	}
}

func (g *xdrGenerator) generateLedger(t *testing.T) chain.Ledger {
	g.sequence++
	header := generateValue[xdr.LedgerHeaderHistoryEntry](g)
	header.Header.LedgerSeq, header.Header.ScpValue.CloseTime = xdr.Uint32(g.sequence), randomCloseTime+xdr.TimePoint(g.IntN(2))
	legacy, current := xdr.LedgerCloseMetaV0{LedgerHeader: header}, xdr.LedgerCloseMetaV2{LedgerHeader: header}
	results, hashes := xdr.TransactionHistoryResultEntry{LedgerSeq: xdr.Uint32(g.sequence)}, map[xdr.Hash]bool{}
	for range g.IntN(8) {
		envelope, result := g.generateTransaction(t, func(hash xdr.Hash) bool { return !hashes[hash] })
		hashes[result.TransactionHash] = true
		fee, meta := g.generateChanges(), generateValue[xdr.TransactionMeta](g)
		legacy.TxSet.Txs = append([]xdr.TransactionEnvelope{envelope}, legacy.TxSet.Txs...)
		legacy.TxProcessing = append(legacy.TxProcessing, xdr.TransactionResultMeta{Result: result, FeeProcessing: fee, TxApplyProcessing: meta})
		current.TxProcessing = append(current.TxProcessing, xdr.TransactionResultMetaV1{
			Result: result, FeeProcessing: fee, TxApplyProcessing: meta, PostTxApplyFeeProcessing: g.generateChanges(),
		})
		results.TxResultSet.Results = append(results.TxResultSet.Results, result)
	}
	legacy.UpgradesProcessing = generateValue[[]xdr.UpgradeEntryMeta](g)
	meta := xdr.LedgerCloseMeta{V0: &legacy}
	if g.IntN(2) == 0 {
		components := []xdr.TxSetComponent{{TxsMaybeDiscountedFee: &xdr.TxSetComponentTxsMaybeDiscountedFee{Txs: legacy.TxSet.Txs}}}
		current.TxSet = xdr.GeneralizedTransactionSet{V: 1, V1TxSet: &xdr.TransactionSetV1{
			Phases: []xdr.TransactionPhase{{V0Components: &components}, {V0Components: new([]xdr.TxSetComponent)}},
		}}
		current.UpgradesProcessing, current.EvictedKeys = legacy.UpgradesProcessing, generateValue[[]xdr.LedgerKey](g)
		meta = xdr.LedgerCloseMeta{V: 2, V2: &current}
	}
	ledger := chain.Ledger{Sequence: g.sequence, Header: segmenttest.Encode(t, header), Meta: segmenttest.Encode(t, meta)}
	if len(hashes) > 0 {
		ledger.Results = segmenttest.Encode(t, results)
	}
	return ledger
}

// No writer decodes the block that it stores, so a value that the encoder gets wrong would be lost.
func TestRandomLedgersRoundTrip(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*randomBlockCount) {
		g := &xdrGenerator{Rand: rand.New(rand.NewPCG(seed, 0)), numbers: []uint64{0}, earlier: map[reflect.Type][]reflect.Value{}}
		g.sequence = chain.Sequence(g.Uint32() >> (1 + g.IntN(31)))
		ledgers := make([]chain.Ledger, 1+g.IntN(8))
		for index := range ledgers {
			ledgers[index] = g.generateLedger(t)
		}
		content, err := ledgercodec.AppendBlock(nil, network.ID(randomPassphrase), ledgers, nil)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for index := range ledgers {
			if !readUntrusted(t, content, &ledgers[index]) {
				t.Fatalf("seed %d: ledger %d does not round-trip", seed, ledgers[index].Sequence)
			}
		}
	}
}
