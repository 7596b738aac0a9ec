package chain

// Capabilities is the set of query kinds that a segment can answer beyond
// headers, transactions, results and archive files.
type Capabilities uint32

// CapabilityMeta means that every ledger has its LedgerCloseMeta, so that
// entries, balances and events can be read.
const CapabilityMeta Capabilities = 1 << iota

// Has reports whether c includes all of required.
func (c Capabilities) Has(required Capabilities) bool { return c&required == required }

// Method is how a ledger was closed.
type Method string

// Methods of closing a ledger.
const (
	// MethodExecuted: the transactions were executed, and gave the anchored header.
	MethodExecuted Method = "executed"
	// MethodProvenMeta: meta from outside was applied to the bucket list, and gave the anchored header.
	MethodProvenMeta Method = "proven_meta"
	// MethodTrustedMeta: meta from a trusted source matches the header's set and
	// result hashes, but the state could not be recomputed from it, or its changes contradict the results.
	MethodTrustedMeta Method = "trusted_meta"
	// MethodFiles: the archive's files matched their hashes. There is no meta.
	MethodFiles Method = "files"
)

// IsStateProven reports whether the bucket list follows from the meta of a ledger closed by m.
func (m Method) IsStateProven() bool { return m == MethodExecuted || m == MethodProvenMeta }

// Provenance records how consecutive ledgers were obtained. It is not part of
// a segment's content: two segments with different provenance can be equal.
type Provenance struct {
	Range Range `json:"range"`
	// Method is how the ledgers were closed. For cloned ledgers it is what the source states.
	Method Method `json:"method"`
	// ClonedFrom is the node, backup or directory that supplied the ledgers,
	// without credentials. It is empty if this node closed them.
	ClonedFrom string `json:"cloned_from,omitempty"`
	// ProvenBy is what proved the headers, transactions, results and buckets of cloned
	// ledgers, and MetaProvenBy their meta, if they have any. Both are empty otherwise.
	ProvenBy     Proof `json:"proven_by,omitempty"`
	MetaProvenBy Proof `json:"meta_proven_by,omitempty"`
	// PendingMergesProvenBy is ProofTrustedFromSource if an earlier release has cloned
	// state files without proving their merges with shadows, and otherwise empty.
	PendingMergesProvenBy Proof `json:"pending_merges_proven_by,omitempty"`
}

// Proof is the evidence for part of a cloned ledger.
type Proof string

// Kinds of evidence.
const (
	// ProofSourceOfTrust: every hash was recomputed and leads to this node's own trusted hashes or network.
	ProofSourceOfTrust Proof = "source_of_trust"
	// ProofContentDigest: the meta yields the configured content digest.
	ProofContentDigest Proof = "content_digest"
	// ProofTrustedFromSource: nothing proves it.
	ProofTrustedFromSource Proof = "trusted_from_source"
)

// AppendProvenance appends next to runs, which is in ascending order and ends
// before next. It extends the last element if that is adjacent and otherwise equal.
func AppendProvenance(runs []Provenance, next Provenance) []Provenance {
	if len(runs) > 0 {
		last := &runs[len(runs)-1]
		if last.Range.Last+1 == next.Range.First && last.Method == next.Method && last.ClonedFrom == next.ClonedFrom && last.MetaProvenBy == next.MetaProvenBy &&
			last.PendingMergesProvenBy == next.PendingMergesProvenBy {
			last.Range.Last = next.Range.Last
			return runs
		}
	}
	return append(runs, next)
}
