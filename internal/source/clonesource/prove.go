package clonesource

import (
	"cmp"
	"context"
	"errors"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// GetNeededLedgers returns the ledgers that Prove needs for request.
func GetNeededLedgers(request *protocol.CloneRequest) chain.Range {
	return chain.Range{First: request.Range.First, Last: max(request.Range.Last, GetLastDigestLedger(request))}
}

// Prove returns nil if the hash and the digests of request prove the segments, apart from their bucket objects
// and from any part beyond request.Range. With ErrUnanchored they are proven for ListAnchors only.
func (s Segments) Prove(ctx context.Context, identity protocol.Identity, request *protocol.CloneRequest, history History) error {
	history.Anchors = append([]chain.Anchor{}, request.HistoryAnchors...) // never nil
	err := s.prove(ctx, identity, request, &history)
	if errors.Is(err, ErrUnanchored) {
		return cmp.Or(s.CheckContent(ctx, identity, nil), ErrUnanchored)
	}
	return err
}

// GetLastDigestLedger returns the last ledger whose meta the digests of request prove, or 0.
func GetLastDigestLedger(request *protocol.CloneRequest) chain.Sequence {
	if len(request.Digests) == 0 {
		return 0
	}
	return request.Digests[len(request.Digests)-1].Ledger
}

// prove compares the stated hashes first, since that is cheap, and then recomputes them.
func (s Segments) prove(ctx context.Context, identity protocol.Identity, request *protocol.CloneRequest, history *History) error {
	if hash, err := s.GetHash(request.Range.Last); err != nil {
		return err
	} else if hash != request.Hash {
		return newWrongDataError("its ledger %d has the hash %s, but the source of trust gives %s", request.Range.Last, hash, request.Hash)
	}
	for _, expected := range request.Digests {
		if digest, err := s.GetRunningDigest(expected.Ledger); err != nil {
			return err
		} else if digest != expected.Hash {
			return newWrongDataError("the meta of its checkpoint %d does not match --content-digest", expected.Ledger.Checkpoint())
		}
	}
	for _, held := range s {
		if !held.Info().Capabilities.Has(engine.GetCapabilities(identity.Engine)) {
			return newWrongDataError("segment %s has no meta", held.GetRange())
		}
	}
	err := s.checkChain(ctx, identity, history, true)
	for _, held := range s {
		if held.GetRange().Last > request.Range.Last {
			held.UploadPrefix = nil
		}
	}
	return err
}

// ListAnchors returns the hashes of the ledger before proven ledgers and of their checkpoints.
func (s Segments) ListAnchors(ledgers chain.Range) ([]chain.Anchor, error) {
	anchors := []chain.Anchor{{Ledger: ledgers.First - 1, Hash: s[0].Info().Receipt.Start.HeaderHash}}
	for _, ledger := range ListDigestLedgers(ledgers) {
		hash, err := s.GetHash(ledger)
		if err != nil {
			return nil, err
		}
		anchors = append(anchors, chain.Anchor{Ledger: ledger, Hash: hash})
	}
	return anchors, nil
}

// GetProvenance returns the provenance of the ledgers of s within request, as a clone from the source sourceName records it.
func (s *Segment) GetProvenance(request *protocol.CloneRequest, sourceName string) (runs []chain.Provenance) {
	digestLedger := GetLastDigestLedger(request)
	for _, stated := range s.Info().Receipt.Provenance {
		for first, last := stated.Range.First, min(stated.Range.Last, request.Range.Last); first <= last; first = runs[len(runs)-1].Range.Last + 1 {
			run := chain.Provenance{Range: chain.Range{First: first, Last: last}, Method: stated.Method, ClonedFrom: sourceName, ProvenBy: chain.ProofSourceOfTrust}
			if s.HasUnprovenMerges {
				run.PendingMergesProvenBy = chain.ProofTrustedFromSource
			}
			if s.Info().Capabilities.Has(chain.CapabilityMeta) {
				if run.MetaProvenBy = chain.ProofTrustedFromSource; first <= digestLedger {
					run.Range.Last, run.MetaProvenBy = min(last, digestLedger), chain.ProofContentDigest
				}
			}
			runs = chain.AppendProvenance(runs, run)
		}
	}
	return runs
}
