package bucketlist

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// compareDecoded orders two decoded XDR values of one type as stellar-core's XDR
// library does: field by field, lexicographically, and absent before present.
func compareDecoded(a, b reflect.Value) int {
	toInteger := map[bool]int{true: 1}
	switch a.Kind() {
	case reflect.Struct:
		for index := range a.NumField() {
			if order := compareDecoded(a.Field(index), b.Field(index)); order != 0 {
				return order
			}
		}
		return 0
	case reflect.Slice, reflect.Array:
		for index := range min(a.Len(), b.Len()) {
			if order := compareDecoded(a.Index(index), b.Index(index)); order != 0 {
				return order
			}
		}
		return cmp.Compare(a.Len(), b.Len())
	case reflect.Pointer:
		if a.IsNil() || b.IsNil() {
			return toInteger[b.IsNil()] - toInteger[a.IsNil()]
		}
		return compareDecoded(a.Elem(), b.Elem())
	case reflect.Bool:
		return toInteger[a.Bool()] - toInteger[b.Bool()]
	case reflect.String:
		return cmp.Compare(a.String(), b.String())
	case reflect.Int32, reflect.Int64:
		return cmp.Compare(a.Int(), b.Int())
	default:
		return cmp.Compare(a.Uint(), b.Uint())
	}
}

// valueGenerator fills any XDR type, so that the test covers the types that a later SDK adds.
// It takes its choices from a list, so that a changed list gives a value that differs late.
type valueGenerator struct{ choices []int }

func (g *valueGenerator) choose(count int) (choice int) {
	if len(g.choices) > 0 {
		choice, g.choices = g.choices[0]%count, g.choices[1:]
	}
	return choice
}

func (g *valueGenerator) fillValue(value reflect.Value) {
	type union interface {
		SwitchFieldName() string
		ArmForSwitch(int32) (string, bool)
	}
	switch current := value.Interface().(type) {
	case union:
		discriminant := value.FieldByName(current.SwitchFieldName())
		g.fillValue(discriminant)
		if arm, _ := current.ArmForSwitch(int32(discriminant.Int())); arm != "" {
			g.fillField(value.FieldByName(arm), false)
		}
		return
	case interface{ ValidEnum(int32) bool }:
		for value.SetInt(int64(g.choose(32))); !current.ValidEnum(int32(value.Int())); {
			value.SetInt(value.Int() / 2)
		}
		return
	}
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			g.fillField(value.Field(index), true)
		}
	case reflect.Slice:
		count := g.choose(6)
		value.Set(reflect.MakeSlice(value.Type(), count, count))
		for index := range count {
			g.fillValue(value.Index(index))
		}
	case reflect.Array:
		g.fillValue(value.Index(value.Len() - 1))
	case reflect.String:
		value.SetString([]string{"", "b", "a", "ab", "a\x00", "aaaaa", "\xff"}[g.choose(7)])
	case reflect.Bool:
		value.SetBool(g.choose(2) == 1)
	case reflect.Int32, reflect.Int64:
		value.SetInt([]int64{0, 1, -1, math.MinInt32, math.MaxInt32, 128}[g.choose(6)])
	default:
		value.SetUint([]uint64{0, 1, 128, math.MaxUint64 >> (64 - value.Type().Bits())}[g.choose(4)])
	}
}

// fillField fills a field that may be a pointer. The arm of a union is not optional.
func (g *valueGenerator) fillField(value reflect.Value, isOptional bool) {
	if value.Kind() != reflect.Pointer {
		g.fillValue(value)
	} else if !isOptional || g.choose(4) > 0 {
		value.Set(reflect.New(value.Type().Elem()))
		g.fillField(value.Elem(), true)
	}
}

func TestContractKeysAreOrderedByValue(t *testing.T) {
	generateKey := func(choices []int) (key xdr.LedgerKeyContractData, encoded []byte) {
		(&valueGenerator{choices}).fillValue(reflect.ValueOf(&key).Elem())
		return key, encodeXDR(xdr.LedgerKey{Type: xdr.LedgerEntryTypeContractData, ContractData: &key})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		choices := make([]int, 30)
		for index := range choices {
			choices[index] = random.IntN(32)
		}
		first, firstEncoded := generateKey(choices)
		choices[random.IntN(1+random.IntN(len(choices)))] = random.IntN(32)
		second, secondEncoded := generateKey(choices)
		if expected, actual := compareDecoded(reflect.ValueOf(first), reflect.ValueOf(second)), CompareKeys(firstEncoded, secondEncoded); actual != expected {
			t.Fatalf("order of %x and %x: expected %d, actual %d", firstEncoded, secondEncoded, expected, actual)
		}
	}
}

// newBalanceEntry returns the entry in which one token contract keeps the balance of an account.
func newBalanceEntry(account int) []byte {
	holder := xdr.ScAddress{AccountId: new(newAccountID(account))}
	return encodeXDR(xdr.LedgerEntry{Data: xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeContractData, ContractData: &xdr.ContractDataEntry{
		Contract: xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeContract, ContractId: &xdr.ContractId{1}}, Val: xdr.ScVal{Type: xdr.ScValTypeScvVoid},
		Key: xdr.ScVal{Type: xdr.ScValTypeScvVec, Vec: new(&xdr.ScVec{{Type: xdr.ScValTypeScvSymbol, Sym: new(xdr.ScSymbol("Balance"))}, {Type: xdr.ScValTypeScvAddress, Address: &holder}})},
	}}})
}

// BenchmarkKeysOfOneContract compares them with as many accounts, in 256 ledgers of 400 new entries.
func BenchmarkKeysOfOneContract(b *testing.B) {
	const ledgerCount, changeCount = 256, 400
	for name, newEntry := range map[string]func(int) []byte{"contract": newBalanceEntry, "accounts": func(number int) []byte { return newAccountEntry(number, 1) }} {
		batches, keys := make([][]Change, ledgerCount), make([][]byte, ledgerCount*changeCount)
		for number := range keys {
			entry := newEntry(number)
			batches[number%ledgerCount], keys[number] = append(batches[number%ledgerCount], Change{Init, entry}), getEntryKey(b, entry)
		}
		b.Run(name+"/AddBatch", func(b *testing.B) {
			for b.Loop() {
				replayBatches(b, nil, batches).Close()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*ledgerCount), "µs/ledger")
		})
		b.Run(name+"/Get", func(b *testing.B) {
			list := replayBatches(b, nil, batches)
			defer list.Close()
			var entry []byte
			for index := 0; b.Loop(); index++ {
				var found bool
				if entry, found, _ = list.Get(entry[:0], keys[index%len(keys)]); !found {
					b.Fatal("entry not found")
				}
			}
		})
	}
}

func FuzzCompareKeys(f *testing.F) {
	f.Add(getEntryKey(f, newBalanceEntry(1)), getEntryKey(f, newBalanceEntry(2)))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		if order := CompareKeys(a, b); order != -CompareKeys(b, a) || (order == 0) != bytes.Equal(a, b) {
			t.Fatalf("order of %x and %x is %d, which is not antisymmetric", a, b, order)
		}
	})
}
