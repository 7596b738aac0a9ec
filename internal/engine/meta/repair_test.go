package meta

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"iter"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
)

// Six rewritten entries exceed maxRepairCandidates, and listRepairHypotheses has no set with two that are not rewritten.
func TestUpgradeTo24RepairsManyRestoredEntries(t *testing.T) {
	t.Parallel()
	for _, code := range []string{"new", "old"} {
		var outdated, newest []xdr.LedgerEntry
		var updates [][2]xdr.LedgerEntry
		for number := range byte(6) {
			outdated, newest = append(outdated, newCodeEntry(number, 1, "old")), append(newest, newCodeEntry(number, evictionLedger-1, code))
			updates = append(updates, [2]xdr.LedgerEntry{outdated[number], newest[number]})
		}
		intact := []xdr.LedgerEntry{newCodeEntry(6, 1, "intact")}
		c := newArchivalChain(t, 23, wholeScan, slices.Concat(outdated, intact)...)
		c.appendEmptyLedgers(evictionLedger - 1)
		c.appendLedger(ledgerPlan{updated: updates})
		c.appendLedger(ledgerPlan{evicted: slices.Concat(newest, intact), archived: slices.Concat(outdated, intact)})
		c.appendEmptyLedgers(60)
		c.appendLedger(ledgerPlan{newVersion: 24, archived: newest})
		c.appendLedger(ledgerPlan{restored: slices.Concat(newest, intact)})
		c.appendEmptyLedgers(chain.CheckpointLedgers)
		if err := c.proveLedgers(); err != nil {
			t.Errorf("repairs to the code %q: %v", code, err)
		}
	}
}

func TestTableGivesTheLedgerOfARepairedValue(t *testing.T) {
	t.Parallel()
	if !regexp.MustCompile(`^([0-9a-f]{12} 5[7-9]\d{6}\n)+$`).MatchString(publicRepairs) || strings.Count(publicRepairs, "\n") != 478 {
		t.Error("public_repairs.txt: expected 478 lines with a digest and a ledger")
	}
	// The entry PropId of a contract on the public network, with the value 37 and without its ledger.
	value, err := hex.DecodeString("000000000000000600000000000000011b2c16ac43fe9ae099873dbc691aaac956ac694f20dccc6132dce32a917cedc00000000f0000000650726f704964000000000001000000030000002500000000")
	require.NoError(t, err)
	restored := []restoredEntry{{value: encodeValue(t, newCodeEntry(2, 99, "intact"))}, {value: value}}
	if actual := findListedRepairs(restored); len(actual) != 1 || actual[0].candidates != (chain.Range{First: 58454481, Last: 58454481}) {
		t.Errorf("expected one entry of ledger 58454481, actual %+v", actual)
	}
}

func TestUpgradeTo24IsProvenFromEarlierMeta(t *testing.T) {
	t.Parallel()
	outdated := []xdr.LedgerEntry{newCodeEntry(1, 1, "old"), newCodeEntry(2, 1, "unchanged"), newCodeEntry(3, 1, "intact")}
	intermediate := newCodeEntry(1, 4, "intermediate")
	newest := []xdr.LedgerEntry{newCodeEntry(1, 4, "new"), newCodeEntry(2, 4, "unchanged"), outdated[2]}
	for expected, repairs := range map[error][]xdr.LedgerEntry{nil: newest[:2], fs.ErrNotExist: {intermediate, newest[1]}} {
		c := newArchivalChain(t, 23, wholeScan, outdated...)
		c.appendEmptyLedgers(evictionLedger - 1)
		c.appendLedger(ledgerPlan{updated: [][2]xdr.LedgerEntry{{outdated[0], newest[0]}, {outdated[1], newest[1]}}})
		c.appendLedger(ledgerPlan{evicted: newest, archived: outdated})
		c.appendEmptyLedgers(130)
		c.appendLedger(ledgerPlan{newVersion: 24, archived: repairs})
		s := &session{prover: *c.prover.Clone(), Engine: New(Options{
			GetCheckpointHeaders: func(context.Context, chain.Sequence) iter.Seq2[[]chain.Ledger, error] {
				return func(yield func([]chain.Ledger, error) bool) { yield(nil, fs.ErrNotExist) }
			},
			ReadClonedMeta: func(_ context.Context, ledgers chain.Range) ([]chain.Ledger, error) {
				return c.ledgers[max(ledgers.First, 2)-2 : ledgers.Last-1], nil
			},
		})}
		t.Cleanup(s.Close)
		for _, ledger := range c.ledgers[:len(c.ledgers)-1] {
			require.NoError(t, s.proveWithRepairs(t.Context(), &ledger, false))
		}
		if actual := s.proveWithRepairs(t.Context(), &c.ledgers[len(c.ledgers)-1], false); !errors.Is(actual, expected) {
			t.Errorf("expected the error %v, actual %v", expected, actual)
		}
	}
}

func TestOnlyListedLedgersAreReadOnThePublicNetwork(t *testing.T) {
	t.Parallel()
	const listedLedger = 58454481
	actual := slices.Collect(iterateRepairLedgers(network.PublicNetworkPassphrase, listedLedger))
	if len(actual) > 478 || actual[0] != (chain.Range{First: listedLedger, Last: listedLedger}) || actual[1].Last >= listedLedger {
		t.Errorf("expected single ledgers that descend from %d, actual %v", listedLedger, actual)
	}
}

// copySource is a meta source with a trusted member, whose members hold copies of one ledger.
type copySource struct {
	engine.MetaSource
	copies [][]byte
}

func (copySource) HasSources() (hasAny, hasTrusted bool) { return true, true }

func (s copySource) FindMeta(_ context.Context, request engine.MetaRequest) (err error) {
	for _, meta := range s.copies {
		candidate := *request.Ledger
		candidate.Meta = meta
		err = request.Accept(&candidate)
		if _, isInvalid := errors.AsType[*engine.InvalidMetaError](err); !isInvalid {
			break
		}
	}
	return err
}

func TestUpgradeTo24WithoutItsCheckpointTriesEverySource(t *testing.T) {
	t.Parallel()
	previous, updated := newCodeEntry(1, 1, "old"), newCodeEntry(1, 3, "new")
	c := newArchivalChain(t, 23, wholeScan, previous)
	c.appendEmptyLedgers(3)
	c.appendLedger(ledgerPlan{newVersion: 24, updated: [][2]xdr.LedgerEntry{{previous, updated}}})
	trueMeta := c.ledgers[1].Meta
	falseValue := bytes.Replace(trueMeta, []byte("new"), []byte("bad"), 1)
	falseState := bytes.Replace(trueMeta, []byte("old"), []byte("bad"), 1)
	for name, test := range map[string]struct {
		copies   [][]byte
		expected error
	}{
		"true copy last":              {[][]byte{falseValue, trueMeta}, nil},
		"refuted copy first":          {[][]byte{falseState, falseValue, trueMeta}, nil},
		"no true copy":                {[][]byte{falseValue}, fs.ErrNotExist},
		"refuted copy, and none true": {[][]byte{falseState, falseValue}, fs.ErrNotExist},
	} {
		s := &session{prover: *c.prover.Clone(), Engine: New(Options{
			Meta: copySource{copies: test.copies},
			GetCheckpointHeaders: func(context.Context, chain.Sequence) iter.Seq2[[]chain.Ledger, error] {
				return func(yield func([]chain.Ledger, error) bool) { yield(nil, fs.ErrNotExist) }
			},
		})}
		t.Cleanup(s.Close)
		last, upgrade := c.ledgers[0], c.ledgers[1]
		require.NoError(t, s.prover.Prove(&last))
		s.last, upgrade.Meta = &last, test.copies[0]
		closed, _, err := s.closeFromMeta(t.Context(), &upgrade, upgrade.Sequence)
		require.ErrorIs(t, err, test.expected, name)
		require.True(t, err != nil || bytes.Equal(trueMeta, closed.Meta), name)
	}
}
