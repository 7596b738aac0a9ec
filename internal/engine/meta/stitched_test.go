package meta_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine/meta"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/source/datalake"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/wire/protocol"
)

func computeRunningDigest(ledgers []chain.Ledger) (digest chain.Hash) {
	for index := range ledgers {
		digest = chain.ComputeRunningDigest(digest, &ledgers[index])
	}
	return digest
}

func listFingerprints(ledgers []chain.Ledger) (fingerprints []byte) {
	for index := range ledgers {
		fingerprints = append(fingerprints, chain.GetFingerprint(computeRunningDigest(ledgers[:index+1])))
	}
	return fingerprints
}

func TestStitchedMetaIsSelectedFromSourcesThatDifferInEveryLedger(t *testing.T) {
	t.Parallel()
	_, ledgers, passphrase := generateLedgers(t, 127, 5)
	// The other lake differs in a value that no hash covers. It also omits a STATE, as the producers before protocol 10 did.
	other, records, otherRecords := slices.Clone(ledgers), make([][]byte, len(ledgers)), make([][]byte, len(ledgers))
	differingCount := 0
	for index, ledger := range ledgers {
		records[index], otherRecords[index] = ledger.Meta, ledger.Meta
		f := &forger{t: t}
		if f.reset(&ledger); len(f.Transactions) == 0 || !f.editValues(&f.Transactions[0].Fee[1], nil, func(data *xdr.LedgerEntryData) { data.Account.HomeDomain = "other" }) {
			continue
		}
		other[index].Meta, f.Transactions[0].Fee = f.Encode(), []ledgermeta.Change{f.Transactions[0].Fee[1]}
		otherRecords[index] = f.Encode()
		differingCount++
	}
	if differingCount < 64 {
		t.Fatalf("only %d ledgers differ", differingCount)
	}
	source := datalake.NewSource(passphrase)
	defer source.Close()
	require.NoError(t, source.Configure(datalake.Settings{Sources: []protocol.MirrorConfig{
		{URL: laketest.WriteLake(t, passphrase, 64, records)}, {URL: laketest.WriteLake(t, passphrase, 8, otherRecords)}, {URL: laketest.WriteLake(t, passphrase, 1, nil)},
	}}))
	selector := meta.New(meta.Options{Passphrase: passphrase, Meta: source})
	own, other := ledgers[62:], other[62:] // the second checkpoint
	for name, stitched := range map[string][]chain.Ledger{
		"one source": own, "the other source": other, "two changes of source": slices.Concat(other[:8], own[8:40], other[40:]), "part of a checkpoint": other[:20],
	} {
		closed, expected := slices.Clone(own[:len(stitched)]), computeRunningDigest(stitched)
		require.NoError(t, selector.SelectStitchedMeta(t.Context(), closed, nil, func(digest chain.Hash) bool { return digest == expected }))
		if !slices.EqualFunc(closed, stitched, func(a, b chain.Ledger) bool { return bytes.Equal(a.Meta, b.Meta) }) {
			t.Errorf("%s: the selected meta is not the stitched one", name)
		}
	}
	alternating := slices.Clone(own)
	for index := 0; index < len(own); index += 2 {
		alternating[index] = other[index]
	}
	for name, test := range map[string]struct {
		stitched     []chain.Ledger
		fingerprints []byte
	}{
		"a change of source at every ledger": {alternating, listFingerprints(alternating)},
		"some unknown fingerprints":          {alternating, append(make([]byte, 4), listFingerprints(alternating)[4:60]...)},
		"wrong fingerprints":                 {other, listFingerprints(alternating)},
	} {
		closed, expected := slices.Clone(own), computeRunningDigest(test.stitched)
		err := selector.SelectStitchedMeta(t.Context(), closed, test.fingerprints, func(digest chain.Hash) bool { return digest == expected })
		if actual := computeRunningDigest(closed); err != nil || actual != expected {
			t.Errorf("%s: expected running digest %s, actual %s, %v", name, expected, actual, err)
		}
	}
	err := selector.SelectStitchedMeta(t.Context(), slices.Clone(own[:6]), nil, func(chain.Hash) bool { return false })
	if mismatch, isMismatch := errors.AsType[*meta.StitchedMetaError](err); !isMismatch || mismatch.Range != (chain.Range{First: 64, Last: 69}) || len(mismatch.Copies) != 3 {
		t.Errorf("a digest of no source: expected a mismatch of ledgers 64..69 with 3 sources, actual %v", err)
	}
}

// A repair accepts a copy whose fee contradicts the results, and then selects the stitched one.
func TestSelectedMetaIsProvenIfTheReplacedCopyGaveTheState(t *testing.T) {
	t.Parallel()
	const balanceByte = 51
	prover, ledgers, passphrase := generateLedgers(t, 127, 5)
	forge := func(ledger chain.Ledger, mask byte) chain.Ledger {
		var parsed ledgermeta.Ledger
		require.NoError(t, parsed.Parse(bytes.Clone(ledger.Meta)))
		parsed.Transactions[0].Fee[1].Entry[balanceByte] ^= mask
		parsed.Transactions[0].Before[0].Entry[balanceByte] ^= mask
		ledger.Meta = parsed.Encode()
		return ledger
	}
	index := slices.IndexFunc(ledgers, func(ledger chain.Ledger) bool {
		var parsed ledgermeta.Ledger
		return parsed.Parse(ledger.Meta) == nil && len(parsed.Transactions) > 0 && len(parsed.Transactions[0].Before) > 0 &&
			bytes.Equal(parsed.Transactions[0].Fee[1].Entry, parsed.Transactions[0].Before[0].Entry)
	})
	for _, ledger := range ledgers[:index] {
		require.NoError(t, prover.Prove(&ledger))
	}
	accepted := forge(ledgers[index], 1)
	if require.NoError(t, prover.ProveTrusted(&accepted)); accepted.Method != chain.MethodTrustedMeta {
		t.Fatalf("the forged copy: expected method %s, actual %s", chain.MethodTrustedMeta, accepted.Method)
	}
	unproven := accepted
	unproven.HasProvenFinalEntries = false
	source := datalake.NewSource(passphrase)
	defer source.Close()
	for name, test := range map[string]struct {
		closed, stitched chain.Ledger
		expected         chain.Method
	}{
		"the true copy":                {accepted, ledgers[index], chain.MethodProvenMeta},
		"another contradictory copy":   {accepted, forge(ledgers[index], 2), chain.MethodTrustedMeta},
		"the state was never computed": {unproven, ledgers[index], chain.MethodTrustedMeta},
	} {
		closed, digest := []chain.Ledger{test.closed}, computeRunningDigest([]chain.Ledger{test.stitched})
		closed[0].StitchedMeta = test.stitched.Meta
		selector := meta.New(meta.Options{Passphrase: passphrase, Meta: source})
		require.NoError(t, selector.SelectStitchedMeta(t.Context(), closed, nil, func(actual chain.Hash) bool { return actual == digest }))
		if closed[0].Method != test.expected {
			t.Errorf("%s: expected method %s, actual %s", name, test.expected, closed[0].Method)
		}
	}
}

func TestTrustedCopyWithAWrongStateIsSelectedBesideAProvenOne(t *testing.T) {
	t.Parallel()
	const balanceByte = 51
	_, ledgers, passphrase := generateLedgers(t, 127, 5)
	records, index := make([][]byte, len(ledgers)), 0
	for current, ledger := range ledgers {
		var parsed ledgermeta.Ledger
		if require.NoError(t, parsed.Parse(bytes.Clone(ledger.Meta))); len(parsed.Transactions) > 0 {
			parsed.Transactions[0].Fee[0].Entry[balanceByte] ^= 1
			index = current
		}
		records[current] = parsed.Encode()
	}
	source := datalake.NewSource(passphrase)
	defer source.Close()
	require.NoError(t, source.Configure(datalake.Settings{
		Sources: []protocol.MirrorConfig{{URL: laketest.WriteLake(t, passphrase, 64, records)}},
	}))
	closed, stitched := []chain.Ledger{ledgers[index]}, []chain.Ledger{ledgers[index]}
	stitched[0].Meta = records[index]
	selector := meta.New(meta.Options{Passphrase: passphrase, Meta: source})
	require.NoError(t, selector.SelectStitchedMeta(t.Context(), closed, nil,
		func(digest chain.Hash) bool { return digest == computeRunningDigest(stitched) }))
	if !bytes.Equal(closed[0].Meta, records[index]) || closed[0].Method != chain.MethodTrustedMeta {
		t.Fatalf("expected the stitched meta with method %s, actual method %s", chain.MethodTrustedMeta, closed[0].Method)
	}
}
