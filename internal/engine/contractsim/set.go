package contractsim

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/platform/cpucache"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// maxClusterCount is ledgerMaxDependentTxClusters.
const maxClusterCount = 4

// Stages holds the calls of a ledger by stage and cluster, in the order of the set.
// Before ProtocolHotArchive there is at most one stage, with one cluster.
type Stages [][][]*Call

// CountCalls returns the number of calls.
func (s Stages) CountCalls() (count int) {
	for _, stage := range s {
		for _, cluster := range stage {
			count += len(cluster)
		}
	}
	return count
}

func compareCalls(a, b *Call) int { return bytes.Compare(a.FullHash[:], b.FullHash[:]) }

// ArrangeCalls returns the stages of calls, which execute under protocol. The invocations and the other operations each form a stage.
func ArrangeCalls(calls []*Call, protocol uint32) (stages Stages) {
	calls = slices.SortedFunc(slices.Values(calls), compareCalls)
	if protocol < ProtocolHotArchive && len(calls) > 0 {
		return Stages{{calls}}
	}
	var members [2][]*Call
	for _, call := range calls {
		if call.Operation == xdr.OperationTypeInvokeHostFunction {
			members[0] = append(members[0], call)
		} else {
			members[1] = append(members[1], call)
		}
	}
	for _, stage := range members {
		if len(stage) > 0 {
			stages = append(stages, groupClusters(stage))
		}
	}
	slices.SortFunc(stages, func(a, b [][]*Call) int { return compareCalls(a[0][0], b[0][0]) })
	return stages
}

// groupClusters divides sorted calls into sorted clusters, none of which writes a key that another has in a footprint.
func groupClusters(calls []*Call) (clusters [][]*Call) {
	parents, writers := make([]int, len(calls)), map[string]int{}
	for index, call := range calls {
		parents[index] = index
		for _, access := range call.Footprint {
			if access.Action != ActionRead {
				writers[string(access.Key)] = index
			}
		}
	}
	findRoot := func(index int) int {
		for parents[index] != index {
			parents[index] = parents[parents[index]]
			index = parents[index]
		}
		return index
	}
	for index, call := range calls {
		for _, access := range call.Footprint {
			if writer, isWritten := writers[string(access.Key)]; isWritten {
				parents[findRoot(index)] = findRoot(writer)
			}
		}
	}
	clusterIndexes := map[int]int{} // by root
	for index, call := range calls {
		root := findRoot(index)
		if _, isAssigned := clusterIndexes[root]; !isAssigned {
			clusterIndexes[root] = len(clusterIndexes) % maxClusterCount
		}
		if clusterIndexes[root] == len(clusters) {
			clusters = append(clusters, nil)
		}
		clusters[clusterIndexes[root]] = append(clusters[clusterIndexes[root]], call)
	}
	return clusters
}

// sortForApply returns the calls cluster by cluster, each ordered by its full hashes XOR setHash.
func (s Stages) sortForApply(setHash *chain.Hash) (calls []*Call) {
	for _, stage := range s {
		for _, cluster := range stage {
			calls = append(calls, cluster...)
			slices.SortFunc(calls[len(calls)-len(cluster):], func(a, b *Call) int {
				for index, mask := range setHash {
					if a.FullHash[index] != b.FullHash[index] {
						return cmp.Compare(a.FullHash[index]^mask, b.FullHash[index]^mask)
					}
				}
				return 0
			})
		}
	}
	return calls
}

// encodeSet returns the TransactionHistoryEntry of the open ledger, or nil if it has no transactions, and its set with that set's hash.
func (c *Closer) encodeSet(proposal *Proposal) (record, set []byte, hash chain.Hash) {
	sequence := chain.Sequence(c.header.LedgerSeq)
	classic := replay.AppendSortedEnvelopes(make([][]byte, 0, len(proposal.Transactions)), proposal.Transactions)
	if c.getVersion() < ProtocolContracts {
		record, hash = archive.EncodeSortedLegacyRecord(sequence, c.lastHash, classic)
		return record, appendEnvelopes(slices.Clone(c.lastHash[:]), classic), hash
	}
	const setVersion, phaseCount = 1, 2
	set = appendWords(append(appendWords(c.scratch[:0], setVersion), c.lastHash[:]...), phaseCount)
	set = c.appendSorobanPhase(c.appendSequentialPhase(set, classic), proposal.Calls)
	c.scratch = set
	record = archive.EncodeGeneralizedRecord(sequence, set)
	set = record[len(record)-len(set):]
	if len(classic)+len(proposal.Calls) == 0 {
		record = nil
	}
	return record, set, sha256.Sum256(set)
}

func (c *Closer) appendSequentialPhase(set []byte, envelopes [][]byte) []byte {
	const phaseVersion = 0
	if len(envelopes) == 0 {
		return appendWords(set, phaseVersion, emptyList)
	}
	set = appendWords(set, phaseVersion, 1, uint32(xdr.TxSetComponentTypeTxsetCompTxsMaybeDiscountedFee), present)
	return appendEnvelopes(appendInt64(set, int64(c.header.BaseFee)), envelopes)
}

func (c *Closer) appendSorobanPhase(set []byte, stages Stages) []byte {
	const parallelPhaseVersion = 1
	switch {
	case c.getVersion() < ProtocolHotArchive:
		return c.appendSequentialPhase(set, listEnvelopes(slices.Concat(slices.Concat(stages...)...)))
	case len(stages) == 0:
		return appendWords(set, parallelPhaseVersion, absent, emptyList)
	}
	set = appendWords(appendInt64(appendWords(set, parallelPhaseVersion, present), int64(c.header.BaseFee)), uint32(len(stages)))
	for _, stage := range stages {
		set = appendWords(set, uint32(len(stage)))
		for _, cluster := range stage {
			set = appendEnvelopes(set, listEnvelopes(cluster))
		}
	}
	return set
}

func listEnvelopes(calls []*Call) [][]byte {
	envelopes := make([][]byte, len(calls))
	for index, call := range calls {
		envelopes[index] = call.Envelope
		cpucache.LoadStruct(call) // Another core has written it.
	}
	return envelopes
}

func appendEnvelopes(set []byte, envelopes [][]byte) []byte {
	set = appendWords(set, uint32(len(envelopes)))
	for _, envelope := range envelopes {
		set = append(set, envelope...)
	}
	return set
}
