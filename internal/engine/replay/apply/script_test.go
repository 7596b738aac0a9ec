package apply_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"strings"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// entryMap is a state.Reader of entries by key.
type entryMap map[string][]byte

func (m entryMap) Get(buffer, key []byte) ([]byte, bool, error) {
	entry, found := m[string(key)]
	return append(buffer, entry...), found, nil
}

func (m entryMap) Scan(keyPrefix []byte, visit func(entry []byte)) error {
	for key, entry := range m {
		if strings.HasPrefix(key, string(keyPrefix)) {
			visit(entry)
		}
	}
	return nil
}

func (m entryMap) write(changes []bucketlist.Change) error {
	for _, change := range changes {
		if change.Kind == bucketlist.Dead {
			delete(m, string(change.Data))
		} else {
			m[string(must(bucketlist.AppendKey(nil, change.Data)))] = bytes.Clone(change.Data)
		}
	}
	return nil
}

// testNetwork runs the commands of a script, which testdata/README.md defines.
type testNetwork struct {
	entries                         entryMap
	state                           *state.State
	ledger                          apply.Ledger
	applier                         *apply.Applier
	maxSubentries, maxCrossedOffers int // 0 for the protocol's limit
}

// outcome is what a command's last transaction gave.
type outcome struct {
	tx     *envelope.Transaction
	result []byte // xdr(TransactionResult)
	meta   []byte
	// feeChanges is nil if no fee was charged.
	feeChanges []byte
	// isHashed is set if stellar-core's baseline has a hash of meta.
	isHashed bool
}

// formatCodes returns the transaction's code and then those of its operations.
func (o *outcome) formatCodes() []string {
	codes, _, _ := strings.Cut(replay.FormatResult(o.result), "]")
	return strings.Fields(strings.Replace(codes, "[", "", 1))
}

func newTestNetwork(version uint32) *testNetwork {
	n := &testNetwork{
		entries: entryMap{}, ledger: apply.Ledger{Sequence: 1, Version: version, BaseFee: 100, BaseReserve: 100_000_000},
		applier: apply.NewApplier(true),
	}
	n.state = state.New(n.entries, 1<<20)
	n.state.TotalCoins = 1e18
	n.loadAccount("root").Create(n.state.TotalCoins, 0)
	n.commitStep()
	return n
}

// clone returns an independent network with an empty cache.
func (n *testNetwork) clone() *testNetwork {
	cloned := *n
	cloned.entries = maps.Clone(n.entries)
	cloned.state = state.New(cloned.entries, 1<<20)
	cloned.state.Counters = n.state.Counters
	return &cloned
}

func (n *testNetwork) loadAccount(name string) state.Account {
	return n.state.LoadAccount((*envelope.AccountID)(parseAccount(name).Ed25519))
}

func (n *testNetwork) commitStep() {
	n.state.EndStep(n.ledger.Sequence, nil)
	n.state.Commit()
	must(0, n.state.FinishLedger(n.entries.write))
}

// parseTransaction reads "source [option=value...]: operation, operation".
func (n *testNetwork) parseTransaction(text string) *envelope.Transaction {
	head, body, _ := strings.Cut(text+" ", ": ")
	words := strings.Fields(head)
	tx, signers := xdr.Transaction{SourceAccount: parseMuxed(words[0])}, words[:1]
	for operation := range strings.SplitSeq(body, ", ") {
		if strings.TrimSpace(operation) != "" {
			tx.Operations = append(tx.Operations, parseOperation(operation))
		}
	}
	tx.Fee = xdr.Uint32(100 * len(tx.Operations))
	if source := n.loadAccount(words[0]); source.Exists() {
		tx.SeqNum = xdr.SequenceNumber(source.Sequence() + 1)
	}
	for _, option := range words[1:] {
		switch name, value, _ := strings.Cut(option, "="); name {
		case "sequence":
			tx.SeqNum = xdr.SequenceNumber(parseInteger(value))
		case "fee":
			tx.Fee = xdr.Uint32(parseInteger(value))
		case "signers":
			signers = strings.FieldsFunc(value, func(separator rune) bool { return separator == ',' })
		case "time":
			minTime, maxTime, _ := strings.Cut(value, "-")
			tx.Cond = xdr.NewPreconditionsWithTimeBounds(&xdr.TimeBounds{MinTime: xdr.TimePoint(parseInteger(minTime)), MaxTime: xdr.TimePoint(parseInteger(maxTime))})
		default:
			panic("unknown option " + option)
		}
	}
	return n.signTransaction(tx, signers)
}

func (n *testNetwork) signTransaction(tx xdr.Transaction, signers []string) *envelope.Transaction {
	hash := must(network.HashTransaction(tx, unitTestPassphrase))
	var signatures []xdr.DecoratedSignature
	for _, signer := range signers {
		if preimage, isPreimage := strings.CutPrefix(signer, "preimage:"); isPreimage {
			key := sha256.Sum256([]byte(unescape(preimage)))
			signatures = append(signatures, xdr.DecoratedSignature{Hint: [4]byte(key[28:]), Signature: []byte(unescape(preimage))})
		} else {
			key := derivePrivateKey(signer)
			signatures = append(signatures, xdr.DecoratedSignature{Hint: [4]byte(key[60:]), Signature: ed25519.Sign(key, hash[:])})
		}
	}
	signed := xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTx, V1: &xdr.TransactionV1Envelope{Tx: tx, Signatures: signatures}}
	if n.ledger.Version < 13 {
		signed = xdr.TransactionEnvelope{V0: &xdr.TransactionV0Envelope{Signatures: signatures, Tx: xdr.TransactionV0{
			SourceAccountEd25519: *tx.SourceAccount.Ed25519, Fee: tx.Fee, SeqNum: tx.SeqNum, TimeBounds: tx.Cond.TimeBounds, Operations: tx.Operations,
		}}}
	}
	return must(replay.ParseTransaction(chain.Hash(network.ID(unitTestPassphrase)), encode(signed)))
}

// applyTransactions applies transactions in the given order, after their fees if chargesFees is set.
func (n *testNetwork) applyTransactions(texts []string, chargesFees bool) (last outcome) {
	// Scripts name their signers, so a matching hint means a valid signature.
	n.applier.BeginLedger(signature.Trusted{}, n.ledger)
	n.applier.SetLimits(int64(n.maxSubentries), n.maxCrossedOffers)
	transactions, fees := make([]*envelope.Transaction, len(texts)), make([]apply.Fee, len(texts))
	feeChanges := make([][]byte, len(texts))
	for index, text := range texts {
		transactions[index] = n.parseTransaction(text)
		if chargesFees && n.state.LoadAccount(transactions[index].Source).Exists() {
			fee, changes, err := n.applier.ChargeFee(n.state, transactions[index], int64(n.ledger.BaseFee))
			fees[index], feeChanges[index] = must(fee, err), bytes.Clone(changes)
		}
	}
	for index, tx := range transactions {
		pair, meta, err := n.applier.ApplyTransaction(n.state, tx, fees[index])
		last = outcome{tx: must(tx, err), result: bytes.Clone(pair[len(tx.Hash):]), meta: bytes.Clone(meta), feeChanges: feeChanges[index]}
	}
	return last
}

// describeEntry formats the amounts of "account NAME", "line NAME ASSET" or "offer NAME ID".
// After "written", it reports whether the last ledger wrote that entry.
func (n *testNetwork) describeEntry(words []string) string {
	if words[0] == "written" {
		return fmt.Sprint(binary.BigEndian.Uint32(n.entries[string(encode(parseRevocation(words[1:]).LedgerKey))]) == n.ledger.Sequence)
	}
	entry := n.state.Load(encode(parseRevocation(words).LedgerKey))
	switch {
	case !entry.Exists():
		return "absent"
	case words[0] == "account":
		account := state.Account{Entry: entry}
		return fmt.Sprintf("balance=%d subentries=%d buying=%d selling=%d", account.Balance(), account.SubentryCount(), account.Liabilities().Buying, account.Liabilities().Selling)
	case words[0] == "line":
		line := state.TrustLine{Entry: entry}
		return fmt.Sprintf("balance=%d buying=%d selling=%d", line.Balance(), line.Liabilities().Buying, line.Liabilities().Selling)
	}
	return fmt.Sprintf("amount=%d", state.Offer{Entry: entry}.Terms().Amount)
}

func (n *testNetwork) runCommand(command string) (result outcome) {
	defer n.commitStep()
	name, rest, _ := strings.Cut(command, " ")
	words := strings.Fields(rest)
	switch name {
	case "!direct":
		return n.applyTransactions([]string{rest}, false)
	case "!close":
		n.ledger.Sequence, n.ledger.CloseTime = n.ledger.Sequence+1, uint64(parseInteger(words[0]))
		return n.applyTransactions(strings.Split(rest, " | ")[1:], true)
	case "!repeat":
		for range parseInteger(words[0]) {
			result = n.runCommand(strings.Join(words[1:], " "))
		}
	case "!vote":
		n.loadAccount(words[0]).SetInflationDestination((*envelope.AccountID)(parseAccount(words[1]).Ed25519))
	case "!limits":
		n.maxSubentries, n.maxCrossedOffers = int(parseInteger(words[0])), int(parseInteger(words[1]))
	case "!upgrade":
		n.ledger.Sequence++
		next, value := n.ledger, uint32(parseInteger(words[1]))
		switch words[0] {
		case "protocol":
			next.Version = value
		case "reserve":
			next.BaseReserve = value
		default:
			next.Flags = xdr.LedgerHeaderFlags(value)
		}
		if _, isApplied, err := n.applier.Upgrade(n.state, n.ledger, next); must(isApplied, err) {
			n.ledger = next
		}
	default:
		n.ledger.Sequence++
		result = n.applyTransactions([]string{command}, true)
		result.isHashed = true
	}
	return result
}
