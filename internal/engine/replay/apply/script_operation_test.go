package apply_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding"
	"encoding/hex"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/xdr"
)

const unitTestPassphrase = "(V) (;,,;) (V)"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func encode(value encoding.BinaryMarshaler) []byte { return must(value.MarshalBinary()) }

var privateKeys sync.Map

// derivePrivateKey follows stellar-core's tests: the seed is the name, padded with dots. A G... address stands for itself.
func derivePrivateKey(name string) ed25519.PrivateKey {
	if key, isCached := privateKeys.Load(name); isCached {
		return key.(ed25519.PrivateKey)
	}
	seed := [32]byte([]byte(unescape(name) + strings.Repeat(".", 32)))
	if name == "root" {
		seed = network.ID(unitTestPassphrase)
	}
	key := ed25519.NewKeyFromSeed(seed[:])
	if publicKey, err := strkey.Decode(strkey.VersionByteAccountID, name); err == nil {
		key = ed25519.PrivateKey(slices.Concat(key.Seed(), publicKey)) // Only the hint of its signatures is right.
	}
	privateKeys.Store(name, key)
	return key
}

func unescape(word string) string { return must(url.QueryUnescape(word)) }

func parseAccount(name string) xdr.AccountId {
	return xdr.AccountId{Ed25519: (*xdr.Uint256)(derivePrivateKey(name)[32:])}
}

func parseMuxed(name string) xdr.MuxedAccount {
	return xdr.MuxedAccount{Ed25519: parseAccount(name).Ed25519}
}

// parseInteger also takes "max" and "max-N", for distances from the largest amount.
func parseInteger(word string) int64 {
	if distance, isRelative := strings.CutPrefix(word, "max"); isRelative {
		return math.MaxInt64 - must(strconv.ParseInt("0"+strings.TrimPrefix(distance, "-"), 10, 64))
	}
	return must(strconv.ParseInt(word, 10, 64))
}

func parseAmount(word string) xdr.Int64 { return xdr.Int64(parseInteger(word)) }

func parsePrice(word string) xdr.Price {
	numerator, denominator, _ := strings.Cut(word, "/")
	return xdr.Price{N: xdr.Int32(parseInteger(numerator)), D: xdr.Int32(parseInteger(denominator))}
}

// parseAsset takes "XLM" or "CODE:issuer". A code of more than 4 bytes has the long type.
func parseAsset(word string) xdr.Asset {
	escaped, issuer, isCredit := strings.Cut(word, ":")
	var field [12]byte
	switch length := copy(field[:], unescape(escaped)); {
	case !isCredit:
		return xdr.Asset{}
	case length <= 4:
		return xdr.Asset{Type: xdr.AssetTypeAssetTypeCreditAlphanum4, AlphaNum4: &xdr.AlphaNum4{AssetCode: [4]byte(field[:]), Issuer: parseAccount(issuer)}}
	}
	return xdr.Asset{Type: xdr.AssetTypeAssetTypeCreditAlphanum12, AlphaNum12: &xdr.AlphaNum12{AssetCode: field, Issuer: parseAccount(issuer)}}
}

// parseTrustedAsset also takes a pool: "ASSET~ASSET", optionally followed by "~FEE".
func parseTrustedAsset(word string) xdr.ChangeTrustAsset {
	parts := append(strings.Split(word, "~"), "30")
	if len(parts) == 2 {
		return parseAsset(word).ToChangeTrustAsset()
	}
	return xdr.ChangeTrustAsset{Type: xdr.AssetTypeAssetTypePoolShare, LiquidityPool: &xdr.LiquidityPoolParameters{
		ConstantProduct: &xdr.LiquidityPoolConstantProductParameters{AssetA: parseAsset(parts[0]), AssetB: parseAsset(parts[1]), Fee: xdr.Int32(parseInteger(parts[2]))},
	}}
}

func parsePoolID(word string) xdr.PoolId {
	return sha256.Sum256(encode(parseTrustedAsset(word).LiquidityPool))
}

// parseBalanceID takes "source#sequence#operationIndex", followed by "#pool#asset" for a revocation.
func parseBalanceID(word string) xdr.ClaimableBalanceId {
	parts := strings.Split(word, "#")
	source, sequence, index := parseAccount(parts[0]), xdr.SequenceNumber(parseInteger(parts[1])), xdr.Uint32(parseInteger(parts[2]))
	preimage := xdr.HashIdPreimage{Type: xdr.EnvelopeTypeEnvelopeTypeOpId, OperationId: &xdr.HashIdPreimageOperationId{SourceAccount: source, SeqNum: sequence, OpNum: index}}
	if len(parts) > 3 {
		preimage = xdr.HashIdPreimage{Type: xdr.EnvelopeTypeEnvelopeTypePoolRevokeOpId, RevokeId: &xdr.HashIdPreimageRevokeId{
			SourceAccount: source, SeqNum: sequence, OpNum: index, LiquidityPoolId: parsePoolID(parts[3]), Asset: parseAsset(parts[4]),
		}}
	}
	return xdr.ClaimableBalanceId{V0: new(xdr.Hash(sha256.Sum256(encode(preimage))))}
}

// parseSignerKey takes an account's name, "transaction:HASH" or "preimage:TEXT".
func parseSignerKey(word string) xdr.SignerKey {
	switch kind, value, _ := strings.Cut(word, ":"); kind {
	case "transaction":
		return xdr.SignerKey{Type: xdr.SignerKeyTypeSignerKeyTypePreAuthTx, PreAuthTx: (*xdr.Uint256)(must(hex.DecodeString(value)))}
	case "preimage":
		return xdr.SignerKey{Type: xdr.SignerKeyTypeSignerKeyTypeHashX, HashX: new(xdr.Uint256(sha256.Sum256([]byte(unescape(value)))))}
	}
	return xdr.SignerKey{Ed25519: parseAccount(word).Ed25519}
}

// parsePredicate reads a predicate in prefix notation, such as "and not before 5 within 9", and returns the remaining words.
func parsePredicate(words []string) (predicate xdr.ClaimPredicate, rest []string) {
	switch rest = words[1:]; words[0] {
	case "and", "or":
		operands := make([]xdr.ClaimPredicate, 2)
		operands[0], rest = parsePredicate(rest)
		operands[1], rest = parsePredicate(rest)
		if words[0] == "or" {
			return xdr.ClaimPredicate{Type: xdr.ClaimPredicateTypeClaimPredicateOr, OrPredicates: &operands}, rest
		}
		return xdr.ClaimPredicate{Type: xdr.ClaimPredicateTypeClaimPredicateAnd, AndPredicates: &operands}, rest
	case "not":
		predicate, rest = parsePredicate(rest)
		return xdr.ClaimPredicate{Type: xdr.ClaimPredicateTypeClaimPredicateNot, NotPredicate: new(new(predicate))}, rest
	case "before":
		return xdr.ClaimPredicate{Type: xdr.ClaimPredicateTypeClaimPredicateBeforeAbsoluteTime, AbsBefore: new(parseAmount(rest[0]))}, rest[1:]
	case "within":
		return xdr.ClaimPredicate{Type: xdr.ClaimPredicateTypeClaimPredicateBeforeRelativeTime, RelBefore: new(parseAmount(rest[0]))}, rest[1:]
	}
	return predicate, rest
}

func parseClaimants(words []string) (claimants []xdr.Claimant) {
	for len(words) > 0 {
		claimant := &xdr.ClaimantV0{Destination: parseAccount(words[0])}
		claimant.Predicate, words = parsePredicate(words[1:])
		claimants = append(claimants, xdr.Claimant{V0: claimant})
	}
	return claimants
}

func parseOptions(words []string) (options xdr.SetOptionsOp) {
	numbers := map[string]**xdr.Uint32{
		"set": &options.SetFlags, "clear": &options.ClearFlags,
		"master": &options.MasterWeight, "low": &options.LowThreshold, "medium": &options.MedThreshold, "high": &options.HighThreshold,
	}
	for _, word := range words {
		switch name, value, _ := strings.Cut(word, "="); name {
		case "inflation":
			options.InflationDest = new(parseAccount(value))
		case "domain":
			options.HomeDomain = new(xdr.String32(unescape(value)))
		case "signer":
			key, weight, _ := strings.Cut(value, "*")
			options.Signer = &xdr.Signer{Key: parseSignerKey(key), Weight: xdr.Uint32(parseInteger(weight))}
		default:
			*numbers[name] = new(xdr.Uint32(parseInteger(value)))
		}
	}
	return options
}

func parseRevocation(words []string) xdr.RevokeSponsorshipOp {
	var key xdr.LedgerKey
	switch words[0] {
	case "signer":
		return xdr.RevokeSponsorshipOp{Type: xdr.RevokeSponsorshipTypeRevokeSponsorshipSigner, Signer: &xdr.RevokeSponsorshipOpSigner{
			AccountId: parseAccount(words[1]), SignerKey: parseSignerKey(words[2]),
		}}
	case "account":
		key = must(xdr.NewLedgerKey(xdr.LedgerEntryTypeAccount, xdr.LedgerKeyAccount{AccountId: parseAccount(words[1])}))
	case "line":
		line := xdr.LedgerKeyTrustLine{AccountId: parseAccount(words[1])}
		if strings.Contains(words[2], "~") {
			line.Asset = xdr.TrustLineAsset{Type: xdr.AssetTypeAssetTypePoolShare, LiquidityPoolId: new(parsePoolID(words[2]))}
		} else {
			line.Asset = parseAsset(words[2]).ToTrustLineAsset()
		}
		key = must(xdr.NewLedgerKey(xdr.LedgerEntryTypeTrustline, line))
	case "offer":
		key = must(xdr.NewLedgerKey(xdr.LedgerEntryTypeOffer, xdr.LedgerKeyOffer{SellerId: parseAccount(words[1]), OfferId: parseAmount(words[2])}))
	case "data":
		key = must(xdr.NewLedgerKey(xdr.LedgerEntryTypeData, xdr.LedgerKeyData{AccountId: parseAccount(words[1]), DataName: xdr.String64(unescape(words[2]))}))
	case "balance":
		key = must(xdr.NewLedgerKey(xdr.LedgerEntryTypeClaimableBalance, xdr.LedgerKeyClaimableBalance{BalanceId: parseBalanceID(words[1])}))
	default:
		key = must(xdr.NewLedgerKey(xdr.LedgerEntryTypeLiquidityPool, xdr.LedgerKeyLiquidityPool{LiquidityPoolId: parsePoolID(words[1])}))
	}
	return xdr.RevokeSponsorshipOp{LedgerKey: &key}
}

// parseOperationBody reads an operation's name and arguments. testdata/README.md lists them.
func parseOperationBody(name string, w []string) (xdr.OperationType, any) {
	var path []xdr.Asset
	if name == "receive" || name == "send" {
		for _, word := range w[5:] {
			path = append(path, parseAsset(word))
		}
	}
	switch name {
	case "create":
		return xdr.OperationTypeCreateAccount, xdr.CreateAccountOp{Destination: parseAccount(w[0]), StartingBalance: parseAmount(w[1])}
	case "pay":
		return xdr.OperationTypePayment, xdr.PaymentOp{Destination: parseMuxed(w[0]), Asset: parseAsset(w[1]), Amount: parseAmount(w[2])}
	case "receive":
		return xdr.OperationTypePathPaymentStrictReceive, xdr.PathPaymentStrictReceiveOp{
			Destination: parseMuxed(w[0]), SendAsset: parseAsset(w[1]), SendMax: parseAmount(w[2]), DestAsset: parseAsset(w[3]), DestAmount: parseAmount(w[4]), Path: path,
		}
	case "send":
		return xdr.OperationTypePathPaymentStrictSend, xdr.PathPaymentStrictSendOp{
			Destination: parseMuxed(w[0]), SendAsset: parseAsset(w[1]), SendAmount: parseAmount(w[2]), DestAsset: parseAsset(w[3]), DestMin: parseAmount(w[4]), Path: path,
		}
	case "sell":
		return xdr.OperationTypeManageSellOffer, xdr.ManageSellOfferOp{
			Selling: parseAsset(w[0]), Buying: parseAsset(w[1]), Price: parsePrice(w[2]), Amount: parseAmount(w[3]), OfferId: parseAmount(append(w, "0")[4]),
		}
	case "buy":
		return xdr.OperationTypeManageBuyOffer, xdr.ManageBuyOfferOp{
			Selling: parseAsset(w[0]), Buying: parseAsset(w[1]), Price: parsePrice(w[2]), BuyAmount: parseAmount(w[3]), OfferId: parseAmount(append(w, "0")[4]),
		}
	case "passive":
		return xdr.OperationTypeCreatePassiveSellOffer, xdr.CreatePassiveSellOfferOp{
			Selling: parseAsset(w[0]), Buying: parseAsset(w[1]), Price: parsePrice(w[2]), Amount: parseAmount(w[3]),
		}
	case "options":
		return xdr.OperationTypeSetOptions, parseOptions(w)
	case "trust":
		return xdr.OperationTypeChangeTrust, xdr.ChangeTrustOp{Line: parseTrustedAsset(w[0]), Limit: parseAmount(w[1])}
	case "allow":
		asset := parseAsset(w[1] + ":root")
		code := xdr.AssetCode{Type: asset.Type}
		if asset.AlphaNum4 != nil {
			code.AssetCode4 = &asset.AlphaNum4.AssetCode
		} else {
			code.AssetCode12 = &asset.AlphaNum12.AssetCode
		}
		return xdr.OperationTypeAllowTrust, xdr.AllowTrustOp{Trustor: parseAccount(w[0]), Asset: code, Authorize: xdr.Uint32(parseInteger(w[2]))}
	case "merge":
		return xdr.OperationTypeAccountMerge, parseMuxed(w[0])
	case "inflation":
		return xdr.OperationTypeInflation, nil
	case "data":
		data := xdr.ManageDataOp{DataName: xdr.String64(unescape(w[0]))}
		if len(w) > 1 {
			data.DataValue = new(xdr.DataValue(must(hex.DecodeString(strings.TrimPrefix(w[1], "-")))))
		}
		return xdr.OperationTypeManageData, data
	case "bump":
		return xdr.OperationTypeBumpSequence, xdr.BumpSequenceOp{BumpTo: xdr.SequenceNumber(parseInteger(w[0]))}
	case "balance":
		return xdr.OperationTypeCreateClaimableBalance, xdr.CreateClaimableBalanceOp{Asset: parseAsset(w[0]), Amount: parseAmount(w[1]), Claimants: parseClaimants(w[2:])}
	case "claim":
		return xdr.OperationTypeClaimClaimableBalance, xdr.ClaimClaimableBalanceOp{BalanceId: parseBalanceID(w[0])}
	case "begin":
		return xdr.OperationTypeBeginSponsoringFutureReserves, xdr.BeginSponsoringFutureReservesOp{SponsoredId: parseAccount(w[0])}
	case "end":
		return xdr.OperationTypeEndSponsoringFutureReserves, nil
	case "revoke":
		return xdr.OperationTypeRevokeSponsorship, parseRevocation(w)
	case "clawback":
		return xdr.OperationTypeClawback, xdr.ClawbackOp{From: parseMuxed(w[0]), Asset: parseAsset(w[1]), Amount: parseAmount(w[2])}
	case "clawback-balance":
		return xdr.OperationTypeClawbackClaimableBalance, xdr.ClawbackClaimableBalanceOp{BalanceId: parseBalanceID(w[0])}
	case "flags":
		return xdr.OperationTypeSetTrustLineFlags, xdr.SetTrustLineFlagsOp{
			Trustor: parseAccount(w[0]), Asset: parseAsset(w[1]), SetFlags: xdr.Uint32(parseInteger(w[2])), ClearFlags: xdr.Uint32(parseInteger(w[3])),
		}
	case "deposit":
		return xdr.OperationTypeLiquidityPoolDeposit, xdr.LiquidityPoolDepositOp{
			LiquidityPoolId: parsePoolID(w[0]), MaxAmountA: parseAmount(w[1]), MaxAmountB: parseAmount(w[2]), MinPrice: parsePrice(w[3]), MaxPrice: parsePrice(w[4]),
		}
	case "withdraw":
		return xdr.OperationTypeLiquidityPoolWithdraw, xdr.LiquidityPoolWithdrawOp{
			LiquidityPoolId: parsePoolID(w[0]), Amount: parseAmount(w[1]), MinAmountA: parseAmount(w[2]), MinAmountB: parseAmount(w[3]),
		}
	}
	panic("unknown operation " + name)
}

// parseOperation reads "[source>]name arguments".
func parseOperation(text string) (op xdr.Operation) {
	words := strings.Fields(text)
	if source, name, hasSource := strings.Cut(words[0], ">"); hasSource {
		op.SourceAccount, words[0] = new(parseMuxed(source)), name
	}
	op.Body = must(xdr.NewOperationBody(parseOperationBody(words[0], words[1:])))
	return op
}
