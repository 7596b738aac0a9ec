package query_test

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/meta"
	"ledgersync/internal/engine/meta/effects"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/source/datalake"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/testutil"
)

var forgerySeedCount = flag.Uint64("forgery-seeds", 1, "the number of seeds of TestAcceptedForgeriesChangeNoReply")

// transientAttemptsPerKey is the number of further attempts for each absent entry that a call can write.
const transientAttemptsPerKey = 5

// acceptedForgery names an entry whose changes in one ledger are false.
type acceptedForgery struct {
	ledger chain.Sequence
	key    []byte
}

func newGenesisProver(t *testing.T, source *testChain) *meta.Prover {
	root, err := replay.ComputeGenesisEntry(source.passphrase)
	require.NoError(t, err)
	prover, err := meta.NewProver(source.NetworkID, 0, [][]byte{root})
	require.NoError(t, err)
	t.Cleanup(prover.Close)
	return prover
}

// proveChain returns source as the prover stores it, after attemptCount attempts to forge each ledger.
func proveChain(t *testing.T, source *testChain, seed uint64, attemptCount int) (proven *testChain, accepted []acceptedForgery) {
	prover := newGenesisProver(t, source)
	forger := &randomForger{t: t, random: rand.New(rand.NewPCG(seed, 2))}
	for _, ledger := range source.Ledgers[1:] {
		forger.parseMeta(ledger.Meta)
		forger.samples = append(forger.samples, forger.listWrites()...)
	}
	proven = new(*source)
	proven.Ledgers, proven.Snapshots = slices.Clone(source.Ledgers), map[chain.Sequence]*chain.Snapshot{}
	for index := 1; index < len(proven.Ledgers); index++ {
		ledger := &proven.Ledgers[index]
		copies, keys := forger.listCopies(*ledger, source.NetworkID, attemptCount)
		for ; ; copies, keys = copies[:len(copies)-1], keys[:len(keys)-1] {
			ledger.Meta = copies[len(copies)-1]
			err := prover.Prove(ledger)
			if _, isRefused := errors.AsType[*engine.InvalidMetaError](err); !isRefused || len(keys) == 0 {
				require.NoError(t, err)
				break
			}
		}
		if snapshot, err := prover.GetSnapshot(source.passphrase); snapshot != nil || err != nil {
			require.NoError(t, err)
			proven.Snapshots[ledger.Sequence] = snapshot
		}
		for _, key := range keys {
			accepted = append(accepted, acceptedForgery{ledger.Sequence, key})
		}
		forger.parseMeta(ledger.Meta)
		forger.previous = forger.listWrites()
	}
	return proven, accepted
}

// verifyChain returns source, which has one checkpoint, as --engine meta stores it. The engine executes with verifierPassphrase.
func verifyChain(t *testing.T, source *testChain, verifierPassphrase string) (verified *testChain, warnings []error) {
	noSources := datalake.NewSource(source.passphrase)
	defer noSources.Close()
	session, err := meta.New(meta.Options{
		Passphrase: source.passphrase, Meta: noSources, Verifier: replay.NewEngine(replay.Options{Passphrase: verifierPassphrase}, nil),
		Warn: func(warning error) { warnings = append(warnings, warning) },
	}).Open(t.Context(), nil)
	require.NoError(t, err)
	defer session.Close()
	batch, err := session.Advance(t.Context(), source.Ledgers, source.GetRange().Last)
	require.NoError(t, err)
	batch.Snapshot.Release()
	verified = new(*source)
	verified.Ledgers = batch.Ledgers
	return verified, warnings
}

// listCopies returns the true meta of ledger, and then copies that each have one more forgery, of the entry in keys.
// It keeps those that pass the part of the proof which needs no state, since a prover accepts only one copy.
func (f *randomForger) listCopies(ledger chain.Ledger, networkID chain.Hash, attemptCount int) (copies, keys [][]byte) {
	header, err := archive.ParseHeader(ledger.Header)
	require.NoError(f.t, err)
	copies, parser := [][]byte{ledger.Meta}, movement.NewParser(networkID)
	options := effects.Options{Version: header.GetApplyVersion(), HasUpgrades: true}
	trueRefunds := listUnprovableRefunds(f.t, &ledger, networkID, options.Version)
	f.parseMeta(ledger.Meta)
	absentKeys := f.listAbsentKeys(&ledger, networkID)
	for attempt := range attemptCount + len(absentKeys)*min(attemptCount, transientAttemptsPerKey) {
		last := copies[len(copies)-1]
		if f.parseMeta(last); len(f.listWrites()) == 0 {
			break
		}
		var key []byte
		if attempt < attemptCount {
			key = f.forgeEntry()
		} else {
			key = pickElement(f.random, absentKeys)
			f.forgeTransientEntry(key)
		}
		if ledger.Meta = f.ledger.Encode(); slices.Equal(ledger.Meta, last) || effects.Check(&ledger, parser, options) != nil {
			continue
		}
		if slices.Equal(listUnprovableRefunds(f.t, &ledger, networkID, options.Version), trueRefunds) {
			copies, keys = append(copies, ledger.Meta), append(keys, key)
		}
	}
	return copies, keys
}

// listUnprovableRefunds returns the refunds of fee bumps at protocol 20. Their results omit them, so only the execution of contracts
// could prove how they are divided. testdata/bugs/sources/forged_refunds_at_protocol_20.py shows that known issue.
func listUnprovableRefunds(t *testing.T, ledger *chain.Ledger, networkID chain.Hash, version uint32) (refunds []string) {
	if version != 20 {
		return nil
	}
	require.NoError(t, movement.NewParser(networkID).VisitSummaries(ledger, nil, func(transaction *movement.Transaction) error {
		for _, current := range transaction.Movements {
			if current.Type == movement.TypeFeeRefund && transaction.Envelope.IsFeeBump() {
				refunds = append(refunds, fmt.Sprint(transaction.Stored.Index, current.To, current.Amount))
			}
		}
		return nil
	}))
	return refunds
}

// removeRawMeta empties the values of the members of a reply that hold meta as XDR.
func removeRawMeta(reply string) string {
	for _, nameEnd := range []string{`meta_xdr":"`, `changes_xdr":"`} {
		parts := strings.Split(reply, nameEnd)
		for index := 1; index < len(parts); index++ {
			parts[index] = parts[index][strings.IndexByte(parts[index], '"'):]
		}
		reply = strings.Join(parts, nameEnd)
	}
	return reply
}

// readPages returns the status and the body of each page of a reply, without the raw meta. A body makes the request a POST.
func (n *testNode) readPages(path, body string) (pages []string) {
	for next := n.url + path; next != ""; {
		method := map[bool]string{false: http.MethodGet, true: http.MethodPost}[body != ""]
		request, err := http.NewRequestWithContext(n.t.Context(), method, next, strings.NewReader(body))
		require.NoError(n.t, err)
		response, err := n.client.Do(request)
		require.NoError(n.t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(n.t, errors.Join(err, response.Body.Close()))
		require.Contains(n.t, []int{http.StatusOK, http.StatusNotFound}, response.StatusCode, "%s: %.300s", path, content)
		pages = append(pages, response.Status+removeRawMeta(strings.ReplaceAll(string(content), n.url, "")))
		var page struct {
			horizonPage
			NextCursor string `json:"next_cursor"`
		}
		require.NoError(n.t, json.Unmarshal(content, &page))
		if next = ""; page.NextCursor != "" {
			next = n.url + path + "&cursor=" + url.QueryEscape(page.NextCursor)
		} else if len(page.Embedded.Records) > 0 {
			next = page.Links.Next.Href
		}
	}
	return pages
}

// listHolderPaths returns the requests about an account or a contract, up to ledger last.
func listHolderPaths(holder movement.Address, last chain.Sequence) []string {
	prefix := "/v1/accounts/" + holder.String()
	paths := []string{prefix, prefix + "/transactions?limit=200", fmt.Sprintf("%s/statement?from=2&to=%d", prefix, last)}
	if holder.IsContract() {
		return paths
	}
	prefix = "/horizon/accounts/" + holder.String()
	for _, collection := range []string{"/transactions", "/operations", "/payments"} {
		paths = append(paths, prefix+collection+"?limit=200")
	}
	return append(paths, prefix)
}

// listEntryPaths returns the requests whose replies one value of a forged entry could reach. Lists are read after that ledger and the last.
func listEntryPaths(change *ledgerview.Change, ledger, last chain.Sequence) (paths []string) {
	var holders []movement.Address
	var listPaths []string
	addAsset := func(asset string) {
		listPaths = append(listPaths, "/v1/assets/"+asset+"/holders?limit=200&kinds=contracts,liquidity_pools,claimable_balances&")
		if asset != ledgerview.NativeAsset.String() {
			listPaths = append(listPaths, "/v1/assets/"+asset+"/supply?")
		}
	}
	owner, hasOwner := ledgerview.GetOwner(change.Key)
	if hasOwner {
		holders = append(holders, movement.NewAccountAddress(owner))
	}
	switch entryType := change.GetEntryType(); entryType {
	case xdr.LedgerEntryTypeOffer:
		listPaths = append(listPaths, "/v1/accounts/"+holders[0].String()+"/offers?limit=200&")
	case xdr.LedgerEntryTypeData:
		listPaths = append(listPaths, "/v1/accounts/"+holders[0].String()+"/data?limit=200&")
	case xdr.LedgerEntryTypeClaimableBalance:
		for claimant := range xdr.LedgerEntryView(change.After).MustData().MustClaimableBalance().MustClaimants().MustIter() {
			address := movement.NewAccountAddress([32]byte(claimant.MustV0().MustDestination().MustEd25519().MustRaw()))
			listPaths = append(listPaths, "/v1/accounts/"+address.String()+"/claimable_balances?limit=200&")
		}
		fallthrough
	case xdr.LedgerEntryTypeLiquidityPool:
		change.VisitAssets(func(asset []byte) { addAsset(ledgerview.Asset(asset).String()) })
	case xdr.LedgerEntryTypeContractData:
		contractID, _ := ledgerview.GetDataContract(change.Key)
		if holders = append(holders, movement.NewContractAddress(contractID)); ledgerview.IsContractBalanceKey(change.Key) {
			holders = append(holders, movement.NewContractAddress(*ledgerview.GetBalanceHolder(change.Key)))
			listPaths = append(listPaths, "/v1/contracts/"+holders[1].String()+"/balances?")
		}
	case xdr.LedgerEntryTypeTtl, xdr.LedgerEntryTypeConfigSetting:
		return nil
	}
	for _, path := range append(listPaths, "/v1/entries?key="+url.QueryEscape(base64.StdEncoding.EncodeToString(change.Key))+"&") {
		paths = append(paths, fmt.Sprint(path, "ledger=", ledger), fmt.Sprint(path, "ledger=", last))
	}
	for _, holder := range holders {
		paths = append(paths, listHolderPaths(holder, last)...)
	}
	return paths
}

// requireEqualReplies compares a node with the true meta of source with one whose meta has every forgery that the prover accepts.
func requireEqualReplies(t *testing.T, source *testChain, seed uint64, attemptCount int) {
	last := source.GetRange().Last
	honest, _ := proveChain(t, source, seed, 0)
	forged, accepted := proveChain(t, source, seed, attemptCount/testutil.TimeoutFactor) // fewer with the race detector
	require.Greater(t, len(accepted), int(last), "accepted forgeries")
	requests := map[[2]string]bool{{"/horizon/operations?limit=200"}: true, {"/horizon/transactions?limit=200"}: true}
	for _, forgery := range accepted {
		for _, copied := range []*testChain{honest, forged} {
			require.NoError(t, ledgerview.VisitLedgerMeta(copied.GetLedger(forgery.ledger).Meta, ledgerview.MetaVisitor{
				VisitChange: func(change *ledgerview.Change) {
					if change.After != nil && slices.Equal(change.Key, forgery.key) {
						for _, path := range listEntryPaths(change, forgery.ledger, last) {
							requests[[2]string{path}] = true
						}
					}
				},
			}))
		}
		const call = `{"jsonrpc":"2.0","id":1,"method":"getEvents","params":{"startLedger":%d,"endLedger":%d,"pagination":{"limit":10000}}}`
		requests[[2]string{"/rpc", fmt.Sprintf(call, forgery.ledger, forgery.ledger+1)}] = true
	}
	t.Logf("%d accepted forgeries, %d requests", len(accepted), len(requests))
	header, err := archive.ParseHeader(source.GetLedger(last).Header)
	if require.NoError(t, err); header.Version < effects.VersionWithExactBalances {
		forged, _ = verifyChain(t, forged, source.passphrase)
	}
	var nodes [2]*testNode
	for index, copied := range []*testChain{honest, forged} {
		nodes[index] = startNode(t, nodeOptions{source: copied, watermark: last, Options: untimedOptions})
	}
	for _, request := range slices.SortedFunc(maps.Keys(requests), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		expected := strings.Join(nodes[0].readPages(request[0], request[1]), "")
		actual := strings.Join(nodes[1].readPages(request[0], request[1]), "")
		if expected != actual {
			offset := 0
			for offset < min(len(expected), len(actual)) && expected[offset] == actual[offset] {
				offset++
			}
			offset = max(0, offset-200)
			t.Fatalf("%s: expected ...%.400s, actual ...%.400s", request, expected[offset:], actual[offset:])
		}
	}
}

// For every forgery that the prover accepts, each reply but the raw meta equals that of a node with the true meta.
func TestAcceptedForgeriesChangeNoReply(t *testing.T) {
	t.Parallel()
	for seed := range *forgerySeedCount {
		t.Run(fmt.Sprint("contracts-", seed), func(t *testing.T) {
			t.Parallel()
			parameters := generatortest.NewContractParameters(127, 12)
			parameters.Seed, parameters.Accounts = 1+int64(seed), 40
			requireEqualReplies(t, generateChainFrom(t, parameters), seed, 60)
		})
		t.Run(fmt.Sprint("dense-", seed), func(t *testing.T) {
			t.Parallel()
			requireEqualReplies(t, generateDenseChain(t, seed), seed, 150)
		})
		t.Run(fmt.Sprint("absent-keys-", seed), func(t *testing.T) {
			t.Parallel()
			requireEqualReplies(t, generateAbsentKeysChain(t, seed), seed, 60)
		})
		for _, protocolVersion := range []uint32{4, 13} {
			t.Run(fmt.Sprintf("protocol-%d-%d", protocolVersion, seed), func(t *testing.T) {
				t.Parallel()
				requireEqualReplies(t, generateAllowTrustChain(t, protocolVersion, seed), seed, 60)
			})
		}
	}
}
