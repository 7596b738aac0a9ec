package stitcher

import (
	"fmt"
	"testing"

	"ledgersync/internal/stellar/chain"
)

func TestProvenanceIsCoalescedAndKeepsTheFirstCopy(t *testing.T) {
	s := New(64, func(chain.Anchor) error { return nil })
	extend := func(first, last chain.Sequence, method chain.Method) {
		receipt := &chain.Receipt{Range: chain.Range{First: first, Last: last}, CheckpointDigests: make([]chain.Hash, 1)}
		if method != "" {
			receipt.Provenance = []chain.Provenance{{Range: receipt.Range, Method: method}}
		}
		if err := s.Extend(receipt); err != nil {
			t.Fatal(err)
		}
	}
	extend(1, 63, "") // of format 1
	extend(64, 100, chain.MethodExecuted)
	extend(64, 127, chain.MethodProvenMeta)
	extend(128, 191, chain.MethodTrustedMeta)
	for expected, runs := range map[string][]chain.Provenance{
		"executed 1..100, proven_meta 101..127, trusted_meta 128..150, ": s.ListProvenance(150, 10, chain.MethodExecuted),
		"executed 1..100, proven_meta 101..127, ":                        s.ListProvenance(191, 2, chain.MethodExecuted),
		"files 1..20, ": s.ListProvenance(20, 10, chain.MethodFiles),
	} {
		var actual string
		for _, run := range runs {
			actual += fmt.Sprint(run.Method, " ", run.Range, ", ")
		}
		if actual != expected {
			t.Errorf("expected %q, actual %q", expected, actual)
		}
	}
}

func TestProvenanceHidesAKeyThatAReceiptRecorded(t *testing.T) {
	s, ledgers := New(64, func(chain.Anchor) error { return nil }), chain.Range{First: 1, Last: 63}
	stored := chain.Provenance{Range: ledgers, Method: chain.MethodExecuted, ClonedFrom: "https://node.example/SecretKey123"}
	if err := s.Extend(&chain.Receipt{Range: ledgers, CheckpointDigests: make([]chain.Hash, 1), Provenance: []chain.Provenance{stored}}); err != nil {
		t.Fatal(err)
	}
	if expected, actual := "https://node.example/***badd4461", s.ListProvenance(63, 1, chain.MethodExecuted)[0].ClonedFrom; actual != expected {
		t.Errorf("expected ClonedFrom %q, actual %q", expected, actual)
	}
}
