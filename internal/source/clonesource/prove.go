package clonesource

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/protocol"
)

// GetNeededLedgers returns the ledgers that Prove needs for request.
func GetNeededLedgers(request *protocol.CloneRequest) chain.Range {
	return chain.Range{First: request.Range.First, Last: max(request.Range.Last, getLastDigestLedger(request))}
}

// getLastDigestLedger returns the last ledger whose meta the digests of request prove, or 0.
func getLastDigestLedger(request *protocol.CloneRequest) chain.Sequence {
	if len(request.Digests) == 0 {
		return 0
	}
	return request.Digests[len(request.Digests)-1].Ledger
}

// Prove returns nil if the anchors and the digests of request prove the segments, apart from their bucket objects and
// from any part beyond request.Range. With ErrUnanchored or ErrUncommittedMerge they are proven for ListAnchors only.
func (s Segments) Prove(ctx context.Context, identity protocol.Identity, request *protocol.CloneRequest, history History) error {
	if err := s.compareStatedHashes(engine.GetCapabilities(identity.Engine), request); err != nil { // This is cheaper than recomputing them.
		return err
	}
	history.Anchors = append([]chain.Anchor{}, request.HistoryAnchors...) // never nil
	prover := &stateProver{rangeHistory: rangeHistory{&history, s}, identity: identity, request: request, hasMerges: engine.ComputesState(identity.Engine)}
	err := s.checkChain(ctx, identity, segment.CheckOptions{History: prover, BuildsIndex: true})
	if errors.Is(err, ErrUnanchored) || errors.Is(err, ErrUncommittedMerge) {
		return cmp.Or(s.CheckContent(ctx, identity, nil), err)
	} else if err != nil {
		return err
	}
	for _, held := range s {
		if held.GetRange().Last > request.Range.Last {
			held.UploadPrefix = nil
		}
	}
	return prover.proveStates(ctx)
}

func (s Segments) compareStatedHashes(capabilities chain.Capabilities, request *protocol.CloneRequest) error {
	if hash, err := s.GetHash(request.Range.Last); err != nil {
		return err
	} else if hash != request.Hash {
		return newWrongDataError("its ledger %d has the hash %s, but the source of trust gives %s", request.Range.Last, hash, request.Hash)
	}
	for _, held := range s {
		if actual := held.Info().Capabilities; actual != capabilities {
			return newWrongDataError("segment %s is of another engine: it has the capabilities %d, expected %d", held.GetRange(), actual, capabilities)
		}
	}
	if capabilities.Has(chain.CapabilityMeta) && getLastDigestLedger(request) < request.Range.Last {
		return fmt.Errorf("the request has no content digest for the meta of ledger %d", request.Range.Last)
	}
	for _, expected := range request.Digests {
		ledgers, actual := chain.Range{First: request.Range.First, Last: expected.Ledger}, request.PreviousDigest
		for _, ledger := range ListDigestLedgers(ledgers) {
			running, err := s.GetRunningDigest(ledger)
			if err != nil {
				return err
			}
			actual = chain.ComputeContentDigest(actual, running)
		}
		if actual != expected.Hash && expected.Ledger <= request.StitchedLedger {
			return newWrongDataError("the meta of its ledgers %s is not the meta that this node has stitched", ledgers)
		} else if actual != expected.Hash {
			return newWrongDataError("the meta of its ledgers %s does not match --content-digest", ledgers)
		}
	}
	return nil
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
// Meta that an earlier release took on trust keeps that mark, since the content digest may have been computed from it.
func (s *Segment) GetProvenance(request *protocol.CloneRequest, sourceName string) (runs []chain.Provenance) {
	for _, stated := range s.Info().Receipt.Provenance {
		for ledger := stated.Range.First; ledger <= min(stated.Range.Last, request.Range.Last); ledger++ {
			run := chain.Provenance{Range: chain.Range{First: ledger, Last: ledger}, Method: stated.Method, ClonedFrom: sourceName, ProvenBy: chain.ProofSourceOfTrust}
			switch {
			case !s.Info().Capabilities.Has(chain.CapabilityMeta):
			case stated.MetaProvenBy == chain.ProofTrustedFromSource, slices.ContainsFunc(request.UnprovenMeta, func(marked chain.Range) bool { return marked.Contains(ledger) }):
				run.MetaProvenBy = chain.ProofTrustedFromSource
			default:
				run.MetaProvenBy = chain.ProofContentDigest
			}
			runs = chain.AppendProvenance(runs, run)
		}
	}
	return runs
}
