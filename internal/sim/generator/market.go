package generator

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

// The accounts of the public mix beside the population. Their balances are so
// large that the planner need not model them, and none is ever merged. The offsets
// keep their keys apart from those of popular accounts in the key cache.
const (
	// oneTimeAccount is the first of the accounts that only the transaction which creates them uses.
	oneTimeAccount = 1<<29 + 1<<18
	// firstIssuer is the first of issuerCount accounts that issue the traded assets.
	firstIssuer = 1<<30 + 1<<17
	issuerCount = 4
	// regulatorAccount issues the assets that need authorization.
	regulatorAccount = firstIssuer + issuerCount
	// firstTrader keeps a large offer at a wide spread in every book, so that no book is empty.
	// The traders after it are makers, which keep offers, and takers in turn.
	firstTrader    = regulatorAccount + 1
	maxTraderCount = 257
)

// marketAssets is in the order of a pool's assets. value is in hundredths of a lumen.
var marketAssets = [...]struct {
	code  string
	value int64
}{{"", 100}, {"AQUA", 2}, {"ETH", 20_000}, {"EURT", 900}, {"SHX", 5}, {"USDC", 850}, {"yXLM", 100}, {"GOLDGRAM", 7_000}, {"TFTOKEN", 30}}

const (
	lumenAsset  = 0
	creditCount = len(marketAssets) - 1
	// bookCount covers both sides of each credit against the lumen and against the next credit.
	bookCount = 4 * creditCount
)

// book is one side of an asset pair, as indexes of marketAssets.
type book struct{ selling, buying int }

// getBook returns a book below bookCount. Book 2i+1 is the other side of book 2i, which sells the lower asset.
func getBook(index int) book {
	first, second := lumenAsset, 1+index/4
	if index&2 != 0 {
		first = getNextCredit(second)
	}
	if (first > second) != (index&1 != 0) {
		return book{second, first}
	}
	return book{first, second}
}

func getNextCredit(asset int) int { return asset%creditCount + 1 }

// getPrice returns the fair price of the book's selling asset, plus basisPoints.
func (k book) getPrice(basisPoints int64) xdr.Price {
	return xdr.Price{N: xdr.Int32(marketAssets[k.selling].value * (10_000 + basisPoints)), D: xdr.Int32(marketAssets[k.buying].value * 10_000)}
}

// convertValue returns the amount of an asset that is worth stroops.
func convertValue(stroops int64, asset int) xdr.Int64 {
	return xdr.Int64(stroops * marketAssets[lumenAsset].value / marketAssets[asset].value)
}

func getIssuer(asset int) uint32 { return firstIssuer + uint32(asset%issuerCount) }

// marketCatalog holds the XDR of the market. It is immutable.
type marketCatalog struct {
	assets  [len(marketAssets)]xdr.Asset
	traders map[[32]byte]uint32
}

func newMarketCatalog(keys *keyring) *marketCatalog {
	catalog := &marketCatalog{traders: map[[32]byte]uint32{}}
	for asset := 1; asset < len(marketAssets); asset++ {
		catalog.assets[asset] = keys.buildCredit(marketAssets[asset].code, getIssuer(asset))
	}
	for trader := range uint32(maxTraderCount) {
		catalog.traders[keys.getKey(firstTrader+trader, masterKey).public] = trader
	}
	return catalog
}

type restingOffer struct {
	id   int64
	book int
}

// makerOffers holds the offers of each trader, oldest first.
type makerOffers [][]restingOffer

// encode returns, for each trader, the number of its offers and then the step in ID and the book of each, as varints.
func (m makerOffers) encode() (encoded []byte) {
	for _, owned := range m {
		encoded = binary.AppendUvarint(encoded, uint64(len(owned)))
		var previousID int64
		for _, offer := range owned {
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(offer.id-previousID)), uint64(offer.book))
			previousID = offer.id
		}
	}
	return encoded
}

// decodeOffers reverses makerOffers.encode.
func decodeOffers(encoded []byte) (offers makerOffers, err error) {
	reader := bytes.NewReader(encoded)
	readNumber := func() uint64 {
		number, readErr := binary.ReadUvarint(reader)
		err = cmp.Or(err, readErr)
		return number
	}
	offers = make(makerOffers, maxTraderCount)
	for trader := range offers {
		var id int64
		for count := readNumber(); count > 0 && err == nil; count-- {
			id += int64(readNumber())
			offers[trader] = append(offers[trader], restingOffer{id, int(readNumber() % uint64(bookCount))})
		}
	}
	return offers, err
}

// offerSource is implemented by both closers.
type offerSource interface {
	VisitOffers(selling, buying []byte, visit func(seller [32]byte, id int64)) error
}

// listOffers returns the offers after the producer's last ledger.
func (c *marketCatalog) listOffers(producer offerSource) (makerOffers, error) {
	var encoded [len(marketAssets)][]byte
	for asset := range encoded {
		var err error
		if encoded[asset], err = c.assets[asset].MarshalBinary(); err != nil {
			return nil, fmt.Errorf("encode asset %s: %w", marketAssets[asset].code, err)
		}
	}
	offers := make(makerOffers, maxTraderCount)
	for index := range bookCount {
		current := getBook(index)
		err := producer.VisitOffers(encoded[current.selling], encoded[current.buying], func(seller [32]byte, id int64) {
			trader := c.traders[seller]
			offers[trader] = append(offers[trader], restingOffer{id, index})
		})
		if err != nil {
			return nil, err
		}
	}
	for _, owned := range offers {
		slices.SortFunc(owned, func(a, b restingOffer) int { return cmp.Compare(a.id, b.id) })
	}
	return offers, nil
}

// trader is the planner's model of an account from regulatorAccount on.
type trader struct {
	sequenceNumber int64
	// offerOperationCount counts a maker's operations in the present checkpoint.
	offerOperationCount int
}

// claimableBatch is the claimable balances of one transaction that nobody has claimed yet.
type claimableBatch struct {
	creator        uint32
	sequenceNumber int64
	ledger         chain.Sequence
	// recipient may claim the balances of a native batch. The creator may claim every balance.
	recipient uint32
	isNative  bool
	count     int
}

// market is the planner's model of the accounts beside the population.
type market struct {
	// accounts starts with regulatorAccount. The first usableCount existed before this ledger.
	accounts     []trader
	usableCount  int
	oneTimeCount uint32
	// poolLedger is where the pools were created, or 0.
	poolLedger      chain.Sequence
	inflationCount  uint64
	inflationLedger chain.Sequence
	claimable       [64]claimableBatch
}

func (m *market) startLedger(ledger chain.Sequence) {
	m.usableCount = len(m.accounts)
	for index := 0; (ledger - 1).IsCheckpoint() && index < len(m.accounts); index++ {
		m.accounts[index].offerOperationCount = (index + int(ledger)) % offerCycleLength
	}
}

// isOpen reports whether a maker and a taker can act.
func (m *market) isOpen() bool { return m.usableCount >= 4 }

func (m *market) countAccounts() int {
	if len(m.accounts) == 0 {
		return 0
	}
	return issuerCount + len(m.accounts) + int(m.oneTimeCount)
}
