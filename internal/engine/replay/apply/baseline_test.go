package apply_test

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/meta/effects"
	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/testutil"
)

// hashMeta returns the SipHash-2-4 that stellar-core publishes of a TransactionMeta.
func hashMeta(meta []byte) []byte {
	const key = 0x070e1c39_070e1c39
	v := [4]uint64{key ^ 0x736f6d6570736575, key ^ 0x646f72616e646f6d, key ^ 0x6c7967656e657261, key ^ 0x7465646279746573}
	runRounds := func(count int) {
		for range count {
			v[0], v[2] = v[0]+v[1], v[2]+v[3]
			v[1], v[3] = bits.RotateLeft64(v[1], 13)^v[0], bits.RotateLeft64(v[3], 16)^v[2]
			v[0], v[2] = bits.RotateLeft64(v[0], 32)+v[3], v[2]+v[1]
			v[1], v[3] = bits.RotateLeft64(v[1], 17)^v[2], bits.RotateLeft64(v[3], 21)^v[0]
			v[2] = bits.RotateLeft64(v[2], 32)
		}
	}
	padded := append(slices.Concat(meta, make([]byte, 7-len(meta)%8)), byte(len(meta)))
	for block := range slices.Chunk(padded, 8) {
		v[3] ^= binary.LittleEndian.Uint64(block)
		runRounds(2)
		v[0] ^= binary.LittleEndian.Uint64(block)
	}
	v[2] ^= 0xff
	runRounds(4)
	return binary.BigEndian.AppendUint64(nil, v[0]^v[1]^v[2]^v[3])
}

// scriptLine is a command, or the name of a section if lines is set.
type scriptLine struct {
	number                 int
	minVersion, maxVersion uint32
	text                   string
	expectedCodes          []string
	lines                  []*scriptLine
}

func parseScript(text string) *scriptLine {
	open := []*scriptLine{{maxVersion: apply.MaxProtocol}}
	for index, source := range strings.Split(text, "\n") {
		line := &scriptLine{number: index + 1, maxVersion: apply.MaxProtocol, text: strings.TrimSpace(source)}
		if line.text == "" || line.text[0] == '#' {
			continue
		}
		if line.text[0] == '@' {
			var versions string
			versions, line.text, _ = strings.Cut(line.text[1:], " ")
			bounds := strings.Split(versions, "-")
			line.minVersion, line.maxVersion = uint32(parseInteger(bounds[0])), uint32(parseInteger(bounds[len(bounds)-1]))
		}
		if command, codes, hasCodes := strings.Cut(line.text, " => "); hasCodes {
			line.text, line.expectedCodes = command, strings.Fields(codes)
		}
		open = open[:len(source)-len(strings.TrimLeft(source, "\t"))+1]
		parent := open[len(open)-1]
		parent.lines, open = append(parent.lines, line), append(open, line)
	}
	return open[0]
}

// runSection runs the commands of section in order, and each subsection on a copy of the network.
func runSection(t *testing.T, section *scriptLine, n *testNetwork, version uint32, check func(*scriptLine, *outcome)) {
	for _, line := range section.lines {
		switch {
		case version < line.minVersion || version > line.maxVersion:
		case line.lines != nil:
			runSection(t, line, n.clone(), version, check)
		case strings.HasPrefix(line.text, "!expect "):
			if actual := n.describeEntry(strings.Fields(line.text)[1:]); actual != strings.Join(line.expectedCodes, " ") {
				t.Fatalf("line %d at protocol %d: expected %v, actual %s", line.number, version, line.expectedCodes, actual)
			}
		default:
			result := n.runCommand(line.text)
			if result.tx == nil {
				continue
			}
			// Without expected codes a transaction must succeed. The transaction's own code is left out if operations have theirs.
			actual := result.formatCodes()
			if line.expectedCodes == nil && actual[0] != "TxSuccess" || line.expectedCodes != nil && !slices.Equal(line.expectedCodes, actual[min(1, len(actual)-1):]) {
				t.Fatalf("line %d at protocol %d: expected codes %v, actual %v", line.number, version, line.expectedCodes, actual)
			}
			// A false refusal of true meta would halt a sync from a meta source.
			stored := ledgerview.Transaction{
				Hash: result.tx.Hash, InnerHash: result.tx.InnerHash,
				Envelope: result.tx.Envelope, Result: result.result, FeeChanges: result.feeChanges, Meta: result.meta,
			}
			if err := effects.CheckClassic(&stored, network.ID(unitTestPassphrase), n.ledger.Version); err != nil {
				t.Fatalf("line %d at protocol %d: the meta is refused: %v", line.number, version, err)
			}
			check(line, &result)
		}
	}
}

// readBaseline returns the hashes of one file by protocol. Test cases without a protocol in their name ran at the last.
func readBaseline(path string) map[uint32]map[string]bool {
	decoder := must(zstd.NewReader(nil))
	defer decoder.Close()
	var sections map[string]json.RawMessage
	must(0, json.Unmarshal(must(decoder.DecodeAll(must(os.ReadFile(path)), nil)), &sections))
	hashes := map[uint32]map[string]bool{}
	for name, encoded := range sections {
		var list []string
		if name[0] == '!' || json.Unmarshal(encoded, &list) != nil {
			continue
		}
		version := uint32(apply.MaxProtocol)
		if _, suffix, hasVersion := strings.Cut(name, "|protocol version "); hasVersion {
			version = uint32(parseInteger(strings.Split(suffix, "|")[0]))
		}
		if hashes[version] == nil {
			hashes[version] = map[string]bool{}
		}
		for _, hash := range list {
			hashes[version][hash] = true
		}
	}
	return hashes
}

// TestRules runs scripts for rules that no recorded sample covers. Their expectations follow from stellar-core's source.
func TestRules(t *testing.T) {
	for _, path := range must(filepath.Glob("testdata/rules/*.txt")) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			script := parseScript(string(must(os.ReadFile(path))))
			for version := range uint32(apply.MaxProtocol + 1) {
				runSection(t, script, newTestNetwork(version), version, func(*scriptLine, *outcome) {})
			}
		})
	}
}

// firstProtocols holds the protocol from which an operation succeeds in stellar-core's tests, if that
// is not 1. They run successful buy offers only from protocol 18, although those exist from 11.
var firstProtocols = map[xdr.OperationType]uint32{
	xdr.OperationTypeManageData: 2, xdr.OperationTypeBumpSequence: 10, xdr.OperationTypeManageBuyOffer: 18, xdr.OperationTypePathPaymentStrictSend: 12,
	xdr.OperationTypeCreateClaimableBalance: 14, xdr.OperationTypeClaimClaimableBalance: 14, xdr.OperationTypeBeginSponsoringFutureReserves: 14,
	xdr.OperationTypeEndSponsoringFutureReserves: 14, xdr.OperationTypeRevokeSponsorship: 14,
	xdr.OperationTypeClawback: 17, xdr.OperationTypeClawbackClaimableBalance: 17, xdr.OperationTypeSetTrustLineFlags: 17,
	xdr.OperationTypeLiquidityPoolDeposit: 18, xdr.OperationTypeLiquidityPoolWithdraw: 18,
}

// TestCoreBaselines requires that the meta of every transaction in the scripts of the reference data has a hash that
// stellar-core published for the same test file and protocol, and that these cover every operation at every protocol.
// The cases, with their account names, amounts and codes, are those of the tests of stellar-core v19.14.0 (Apache-2.0).
func TestCoreBaselines(t *testing.T) {
	directory := filepath.Join(testutil.GetReferenceDirectory(t), "core-meta-baselines")
	paths := must(filepath.Glob(filepath.Join(directory, "scripts", "*.txt")))
	if len(paths) != 26 {
		t.Fatalf("expected 26 scripts, actual %d", len(paths))
	}
	var covered, distinct sync.Map
	t.Run("files", func(t *testing.T) {
		for _, path := range paths {
			name := strings.TrimSuffix(filepath.Base(path), ".txt")
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				script, baseline := parseScript(string(must(os.ReadFile(path)))), readBaseline(filepath.Join(directory, name+"Tests.json.zst"))
				for version := range uint32(apply.MaxProtocol + 1) {
					runSection(t, script, newTestNetwork(version), version, func(line *scriptLine, result *outcome) {
						if result.isHashed {
							hash := base64.StdEncoding.EncodeToString(hashMeta(result.meta))
							if distinct.Store(hash, true); !baseline[version][hash] {
								t.Fatalf("line %d at protocol %d: the baseline lacks hash %s of meta %x", line.number, version, hash, result.meta)
							}
						}
						for _, op := range result.tx.Operations {
							// stellar-core's tests apply sponsorships directly. The hashes of later transactions show their effects.
							isSponsorship := op.Type >= xdr.OperationTypeBeginSponsoringFutureReserves && op.Type <= xdr.OperationTypeRevokeSponsorship
							if line.expectedCodes == nil && (result.isHashed || isSponsorship) {
								covered.Store(fmt.Sprint(op.Type, version), true)
							}
						}
					})
				}
			})
		}
	})
	count := 0
	for range distinct.Range {
		count++
	}
	t.Logf("%d distinct hashes matched", count)
	for kind := range xdr.OperationTypeInvokeHostFunction {
		for version := max(1, firstProtocols[kind]); version <= apply.MaxProtocol; version++ {
			canSucceed := (kind != xdr.OperationTypeInflation || version < 12) && (kind != xdr.OperationTypeManageData || version != 3)
			if _, isCovered := covered.Load(fmt.Sprint(kind, version)); canSucceed && !isCovered {
				t.Errorf("no hash covers a successful %s at protocol %d", kind, version)
			}
		}
	}
}
