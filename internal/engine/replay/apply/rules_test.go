package apply_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// These tests cover the rules that a script cannot state. Their expectations follow from stellar-core's source.

// mustRun runs commands, whose transactions must succeed, and returns the outcome of the last.
func (n *testNetwork) mustRun(t *testing.T, commands ...string) (last outcome) {
	t.Helper()
	for _, command := range commands {
		if last = n.runCommand(command); last.tx != nil && last.formatCodes()[0] != "TxSuccess" {
			t.Fatalf("%s: expected success, actual %v", command, last.formatCodes())
		}
	}
	return last
}

func TestInflationPaysEqualVotesByDescendingAddress(t *testing.T) {
	for _, version := range []uint32{1, 11} {
		n := newTestNetwork(version)
		var expected []xdr.AccountId
		for index := range 40 {
			name := fmt.Sprint("winner", index)
			n.mustRun(t, "root: create "+name+" 500000000000000", "!vote "+name+" "+name)
			expected = append(expected, parseAccount(name))
		}
		slices.SortFunc(expected, func(a, b xdr.AccountId) int { return strings.Compare(b.Address(), a.Address()) })
		if slices.IsSortedFunc(expected, func(a, b xdr.AccountId) int { return slices.Compare(b.Ed25519[:], a.Ed25519[:]) }) {
			t.Fatal("the order of the addresses is also that of the keys")
		}
		var result xdr.TransactionResult
		must(0, result.UnmarshalBinary(n.mustRun(t, "!close 1404172800 | root: inflation").result))
		payouts := (*result.Result.Results)[0].Tr.InflationResult.MustPayouts()
		if !slices.EqualFunc(payouts, expected, func(payout xdr.InflationPayout, id xdr.AccountId) bool { return payout.Destination.Equals(id) }) {
			t.Errorf("protocol %d: the %d payouts are not those of the %d winners by descending address", version, len(payouts), len(expected))
		}
	}
}

// The sum of weights is a signed 32-bit number, so a weight of 2^31 meets no threshold until it is clamped.
func TestWeightOfAPreAuthorizedTransactionIsClampedFromProtocol10(t *testing.T) {
	for version, expected := range map[uint32]string{9: "TxBadAuth", 10: "TxSuccess"} {
		n := newTestNetwork(9)
		n.mustRun(t, "root: create A 1000000000")
		transaction := fmt.Sprintf("A signers= sequence=%d: data name 01", n.loadAccount("A").Sequence()+2)
		n.mustRun(t, fmt.Sprintf("A: options signer=transaction:%s*2147483648", n.parseTransaction(transaction).Hash), fmt.Sprint("!upgrade protocol ", version))
		if actual := n.runCommand(transaction); actual.formatCodes()[0] != expected {
			t.Errorf("protocol %d: expected %s, actual %v", version, expected, actual.formatCodes())
		}
	}
}

func TestPublicNetworkOfferIsCorruptedAndRepaired(t *testing.T) {
	const seller, sponsor = "GBGP52VDS2U3F4VZHEMD4MDDM7YIODXLYVGOZLYSTAD6PZK45JXILTAX", "GAS3CQSW3HE27IF5KDWKCM7K6FG6AHRHWOUVBUWIRV4ZGTJMPBXNGATF"
	for _, test := range []struct {
		isPublicNetwork bool
		ledger          uint32
		offerID         int64
		isCorrupted     bool
	}{
		{true, 34793621, 289733046, true}, {false, 34793621, 289733046, false},
		{true, 34793620, 289733046, false}, {true, 34793622, 289733046, false}, {true, 34793621, 289733047, false},
	} {
		n := newTestNetwork(15)
		n.ledger.IsPublicNetwork = test.isPublicNetwork
		n.state.IDPool = uint64(test.offerID) - 1
		n.mustRun(t, "root: create "+seller+" 1000000000", seller+": sell USD:"+seller+" XLM 1/1 100", "root: trust USD:"+seller+" 1000")
		readOffer := func() (offer xdr.LedgerEntry) {
			must(0, offer.UnmarshalBinary(n.entries[string(encode(parseRevocation([]string{"offer", seller, fmt.Sprint(test.offerID)}).LedgerKey))]))
			return offer
		}
		n.ledger.Sequence = test.ledger - 1
		n.mustRun(t, "root: receive root XLM 10 USD:"+seller+" 10")
		offer := readOffer()
		if actual := offer.SponsoringID(); (actual != nil && xdr.MustAddressPtr(sponsor).Equals(*actual)) != test.isCorrupted || offer.Data.Offer.Amount != 90 {
			t.Errorf("%+v: the crossed offer has the extension %+v and the amount %d", test, offer.Ext, offer.Data.Offer.Amount)
		}
		// The upgrade rewrites that offer of the public network even if it has no sponsor.
		n.mustRun(t, "!upgrade protocol 16")
		isRewritten := test.isPublicNetwork && test.offerID == 289733046
		if offer = readOffer(); offer.Ext.V != 0 || (uint32(offer.LastModifiedLedgerSeq) == n.ledger.Sequence) != isRewritten {
			t.Errorf("%+v: after the upgrade in ledger %d the offer has the extension %+v and ledger %d", test, n.ledger.Sequence, offer.Ext, offer.LastModifiedLedgerSeq)
		}
	}
}
