package generator

import (
	"crypto/sha256"
	"math"
	"slices"
	"strconv"

	"github.com/stellar/go-stellar-sdk/xdr"
)

const (
	// A trade is small against an offer, so that few offers are gone before their maker names them again.
	minTradeStroops = stroopsPerLumen
	maxTradeStroops = 100 * stroopsPerLumen
	minOfferStroops = 2_000 * stroopsPerLumen
	// maxSpread is the spread of firstTrader, in basis points. The makers are closer to the fair price.
	maxSpread = 550
	// offerCycleLength is the period of a maker's operations: 5 updates, 2 creations and 2 deletions.
	offerCycleLength = 9
	// tokenCount is the number of assets that only standing offers name.
	tokenCount = 1000
)

// addOperation appends an operation of a single-key account, or of the transaction's source.
func (b *envelopeBuilder) addOperation(source uint32, body xdr.OperationBody) {
	if source == b.plan.source.account {
		b.addOperationBy(b.plan.source, body)
	} else {
		b.addOperationBy(party{account: source}, body)
	}
}

func (b *envelopeBuilder) drawTradeStroops() int64 {
	return minTradeStroops + b.random.Int64N((maxTradeStroops-minTradeStroops)>>b.random.UintN(6))
}

func (b *envelopeBuilder) drawToken() xdr.Asset {
	return b.keys.buildCredit("TOKEN"+strconv.Itoa(b.random.IntN(tokenCount)), firstIssuer)
}

// addOffer creates or updates an offer that is worth stroops, or deletes it if that is 0.
func (b *envelopeBuilder) addOffer(source uint32, id int64, side book, stroops, spread int64) {
	selling, buying, price := b.catalog.assets[side.selling], b.catalog.assets[side.buying], side.getPrice(spread)
	switch choice := b.random.IntN(100); {
	case choice < 46 && b.ledger.protocol >= protocolBuyOffers:
		b.addOperation(source, xdr.OperationBody{Type: xdr.OperationTypeManageBuyOffer, ManageBuyOfferOp: &xdr.ManageBuyOfferOp{
			Selling: selling, Buying: buying, BuyAmount: convertValue(stroops, side.buying), Price: xdr.Price{N: price.D, D: price.N}, OfferId: xdr.Int64(id),
		}})
	case choice == 99 && id == 0:
		b.addOperation(source, xdr.OperationBody{Type: xdr.OperationTypeCreatePassiveSellOffer, CreatePassiveSellOfferOp: &xdr.CreatePassiveSellOfferOp{
			Selling: selling, Buying: buying, Amount: convertValue(stroops, side.selling), Price: price,
		}})
	default:
		b.addSellOffer(source, xdr.ManageSellOfferOp{Selling: selling, Buying: buying, Amount: convertValue(stroops, side.selling), Price: price, OfferId: xdr.Int64(id)})
	}
}

func (b *envelopeBuilder) addSellOffer(source uint32, offer xdr.ManageSellOfferOp) {
	b.addOperation(source, xdr.OperationBody{Type: xdr.OperationTypeManageSellOffer, ManageSellOfferOp: &offer})
}

// buildOfferUpdates builds a maker's operations index to index+count of this checkpoint. It deletes each offer
// of the older half at most once and updates only the newer half, so an offer is missing only if it was taken.
func (b *envelopeBuilder) buildOfferUpdates(script *scriptPlan) {
	const maxOwnedCount, maxCreatingCycles = 400, 100 // together below the limit of 1,000 subentries
	maker := b.plan.source.account
	owned := b.offers[maker-firstTrader]
	minOwnedCount := 8 + int(maker-firstTrader)/2
	for index := script.index; index < script.index+script.count; index++ {
		cycle, step := index/offerCycleLength, index%offerCycleLength
		stroops, spread := minOfferStroops+b.random.Int64N(4*minOfferStroops), 25+b.random.Int64N(maxSpread-50)
		switch deleted := 2*cycle + step/4; {
		case len(owned) == 0 || step%4 == 1 && len(owned) < maxOwnedCount && cycle < maxCreatingCycles:
			b.addOffer(maker, 0, getBook(b.random.IntN(bookCount)), stroops, spread)
		case step%4 == 3 && len(owned) > minOwnedCount && deleted < len(owned)/2:
			b.addOffer(maker, owned[deleted].id, getBook(owned[deleted].book), 0, spread)
		default:
			offer := owned[len(owned)-1-b.random.IntN((len(owned)+1)/2)]
			b.addOffer(maker, offer.id, getBook(offer.book), stroops, spread)
		}
	}
}

// buildTrades builds count offers that are filled at once.
func (b *envelopeBuilder) buildTrades(script *scriptPlan) {
	for range script.count {
		b.addOffer(b.plan.source.account, 0, getBook(b.random.IntN(bookCount)), b.drawTradeStroops(), -maxSpread-100)
	}
}

// buildFailedOffer updates an offer that does not exist, or sells an asset without a trust line.
func (b *envelopeBuilder) buildFailedOffer(*scriptPlan) {
	if source := b.plan.source.account; b.random.IntN(2) == 0 {
		b.addOffer(source, math.MaxInt64-b.random.Int64N(1000), getBook(b.random.IntN(bookCount)), minOfferStroops, maxSpread)
	} else {
		b.addSellOffer(source, xdr.ManageSellOfferOp{Selling: b.drawToken(), Amount: maxTradeStroops, Price: xdr.Price{N: 1, D: 1}})
	}
}

// drawRoute returns creditLength credits, of which each trades against the next.
func (b *envelopeBuilder) drawRoute(creditLength int) []int {
	route := []int{1 + b.random.IntN(creditCount)}
	for len(route) < creditLength {
		route = append(route, getNextCredit(route[len(route)-1]))
	}
	if b.random.IntN(2) == 0 {
		slices.Reverse(route)
	}
	return route
}

func (b *envelopeBuilder) listAssets(route []int) []xdr.Asset {
	assets := make([]xdr.Asset, len(route))
	for index, asset := range route {
		assets[index] = b.catalog.assets[asset]
	}
	return assets
}

// drawStrictSend reports whether a path payment fixes the amount sent.
func (b *envelopeBuilder) drawStrictSend() bool {
	return b.random.IntN(100) < 58 && b.ledger.protocol >= protocolStrictSend
}

// addPathPayment converts along assets. One of the amounts is a limit.
func (b *envelopeBuilder) addPathPayment(source, destination uint32, isStrictSend bool, assets []xdr.Asset, sent, received xdr.Int64) {
	first, path, last, address := assets[0], assets[1:len(assets)-1], assets[len(assets)-1], b.drawDestination(destination)
	if isStrictSend {
		b.addOperation(source, xdr.OperationBody{Type: xdr.OperationTypePathPaymentStrictSend, PathPaymentStrictSendOp: &xdr.PathPaymentStrictSendOp{
			SendAsset: first, SendAmount: sent, Destination: address, DestAsset: last, DestMin: received, Path: path,
		}})
		return
	}
	b.addOperation(source, xdr.OperationBody{Type: xdr.OperationTypePathPaymentStrictReceive, PathPaymentStrictReceiveOp: &xdr.PathPaymentStrictReceiveOp{
		SendAsset: first, SendMax: sent, Destination: address, DestAsset: last, DestAmount: received, Path: path,
	}})
}

// buildArbitrage makes account trade lumens in a cycle, for a profit that the spreads do not allow.
// Some cycles have a hop without offers.
func (b *envelopeBuilder) buildArbitrage(script *scriptPlan) {
	length, _ := slices.BinarySearch([]int{0, 13, 48, 82, 98}, 1+b.random.IntN(100))
	assets := b.listAssets(slices.Concat([]int{lumenAsset}, b.drawRoute(length), []int{lumenAsset}))
	isStrictSend, choice := b.drawStrictSend(), b.random.IntN(100)
	if choice < 7 || isStrictSend && choice < 45 {
		assets[1+b.random.IntN(length)] = b.drawToken()
	}
	amount := xdr.Int64(b.drawTradeStroops())
	b.addPathPayment(script.account, script.account, isStrictSend, assets, amount, amount+amount/100)
}

// buildConversion pays account along a path, with room for the widest spreads.
func (b *envelopeBuilder) buildConversion(script *scriptPlan) {
	source, route := b.plan.source.account, b.drawRoute(2+b.random.IntN(3))
	if source < oneTimeAccount || script.account >= firstTrader && b.random.IntN(2) == 0 {
		route = slices.Insert(route, 0, lumenAsset)
	} else {
		route = append(route, lumenAsset)
	}
	isStrictSend, stroops := b.drawStrictSend(), b.drawTradeStroops()
	b.addPathPayment(source, script.account, isStrictSend, b.listAssets(route), convertValue(stroops*4/3, route[0]), convertValue(stroops, route[len(route)-1]))
}

// buildStandingOffers creates account with offers that nobody takes. Before liabilities
// exist, half of such accounts offer more than they have, and the upgrade deletes their offers.
func (b *envelopeBuilder) buildStandingOffers(script *scriptPlan) {
	const balance = 100 * stroopsPerLumen
	token, amount := b.drawToken(), xdr.Int64(balance/10)
	if b.ledger.protocol < protocolLiabilities && b.random.IntN(2) == 0 {
		amount *= 6
	}
	b.addCreation(script.account, balance)
	b.addTrustLine(script.account, token.ToChangeTrustAsset())
	for range 2 + b.random.IntN(3) {
		price := xdr.Price{N: 1 + xdr.Int32(b.random.IntN(1000)), D: 1 + xdr.Int32(b.random.IntN(1000))}
		b.addSellOffer(script.account, xdr.ManageSellOfferOp{Buying: token, Amount: amount - xdr.Int64(b.random.IntN(1000)), Price: price})
	}
}

// addPoolDeposit trusts the pool of the pair with the given index and deposits into it.
func (b *envelopeBuilder) addPoolDeposit(pairIndex int, stroops int64) (id xdr.PoolId) {
	source, pair := b.plan.source.account, getBook(2*pairIndex)
	parameters := &xdr.LiquidityPoolParameters{ConstantProduct: &xdr.LiquidityPoolConstantProductParameters{
		AssetA: b.catalog.assets[pair.selling], AssetB: b.catalog.assets[pair.buying], Fee: xdr.LiquidityPoolFeeV18,
	}}
	id = b.computeHash(parameters)
	b.addTrustLine(source, xdr.ChangeTrustAsset{Type: xdr.AssetTypeAssetTypePoolShare, LiquidityPool: parameters})
	b.addOperation(source, xdr.OperationBody{Type: xdr.OperationTypeLiquidityPoolDeposit, LiquidityPoolDepositOp: &xdr.LiquidityPoolDepositOp{
		LiquidityPoolId: id, MaxAmountA: convertValue(stroops, pair.selling), MaxAmountB: convertValue(stroops, pair.buying),
		MinPrice: book{pair.buying, pair.selling}.getPrice(-5000), MaxPrice: book{pair.buying, pair.selling}.getPrice(5000),
	}})
	return id
}

// computeHash returns the SHA-256 of a value that a script built, whose encoding cannot fail.
func (b *envelopeBuilder) computeHash(value xdr.EncoderTo) [sha256.Size]byte {
	encoded, err := b.encoder.UnsafeMarshalBinary(value)
	if err != nil {
		panic(err)
	}
	return sha256.Sum256(encoded)
}

func (b *envelopeBuilder) buildPools(*scriptPlan) {
	for pairIndex := range bookCount / 2 {
		b.addPoolDeposit(pairIndex, 1000*maxTradeStroops)
	}
}

// buildPoolDeposit deposits into a pool, and sometimes withdraws a part again.
func (b *envelopeBuilder) buildPoolDeposit(*scriptPlan) {
	id := b.addPoolDeposit(b.random.IntN(bookCount/2), maxTradeStroops)
	if b.random.IntN(2) == 0 {
		b.addOperation(b.plan.source.account, xdr.OperationBody{Type: xdr.OperationTypeLiquidityPoolWithdraw, LiquidityPoolWithdrawOp: &xdr.LiquidityPoolWithdrawOp{
			LiquidityPoolId: id, Amount: maxTradeStroops / 100,
		}})
	}
}
