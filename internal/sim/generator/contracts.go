package generator

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/contractsim"
	"ledgersync/internal/sim/scenario"
)

// The programs, each of which has one code entry. All but walletProgram also have one instance.
const (
	farmProgram     = iota // a game whose players write temporary entries and one shared entry, as most calls of the public network do
	tokenProgram           // a SEP-41 token
	exchangeProgram        // swaps the tokens
	factoryProgram         // creates wallets
	walletProgram          // a contract account
	programCount
)

// The tokens. All but customToken are asset contracts.
const (
	lumenToken     = iota
	dollarToken    // marketAssets[dollarAsset], for which the traders have trust lines
	regulatedToken // has clawback
	customToken
	tokenKindCount
)

const (
	dollarAsset = 5
	// deployerAccount creates the instances of the programs and administers customToken.
	deployerAccount = firstIssuer
	// relayAccount pays the fee bumps of contract calls. It is the fee source of no classic transaction.
	relayAccount = firstIssuer + 2
	// maxEntryTTL is the public network's. The programs and tokens extend their own entries to it.
	maxEntryTTL = 3_110_400
)

// getArchivalSettings returns the public network's settings, with the TTLs and the eviction scan scaled down for a
// short chain, so that its entries expire, are evicted and are restored.
func getArchivalSettings(parameters *scenario.Chain) xdr.StateArchivalSettings {
	const scanBytesPerTransaction = 1000
	ledgerCount := xdr.Uint32(parameters.Ledgers - min(parameters.FindContractUpgrade(), parameters.Ledgers))
	level := xdr.Uint32(1)
	for level < 6 && 2<<(2*level) <= ledgerCount/64 {
		level++
	}
	return xdr.StateArchivalSettings{
		MaxEntryTtl:                   maxEntryTTL,
		MinTemporaryTtl:               min(max(ledgerCount/128, 16), 17_280),
		MinPersistentTtl:              min(max(ledgerCount/8, 24), 2_073_600),
		PersistentRentRateDenominator: 1215, TempRentRateDenominator: 2430, MaxEntriesToArchive: 1000,
		LiveSorobanStateSizeWindowSampleSize: 30, LiveSorobanStateSizeWindowSamplePeriod: 64,
		EvictionScanSize:          xdr.Uint32(min(max(scanBytesPerTransaction*parameters.GetMeanLoad(parameters.Ledgers), 4096), 100_000)),
		StartingEvictionScanLevel: level,
	}
}

// contract is the constant XDR of a deployed contract.
type contract struct {
	address address
	// preimage is an xdr(ContractIDPreimage) and executable an xdr(ContractExecutable).
	preimage, executable []byte
	instance             contractsim.Access
	// code is nil for an asset contract.
	code *contractsim.Access
	wasm []byte
	// constants is the part of the instance's storage that never changes.
	constants [][]byte
}

// token is a contract with the interface of SEP-41.
type token struct {
	*contract
	administrator uint32
	// asset is an xdr(Asset) and assetName its value in events. Both are nil for customToken.
	asset, assetName []byte
}

// contractCatalog holds the XDR of the contracts. It is immutable.
type contractCatalog struct {
	keys     *keyring
	archival xdr.StateArchivalSettings
	programs [programCount]contract
	tokens   [tokenKindCount]token
}

func newContractCatalog(keys *keyring, parameters *scenario.Chain) *contractCatalog {
	c := &contractCatalog{keys: keys, archival: getArchivalSettings(parameters)}
	for index := range c.programs {
		wasm := drawWasm(rand.New(rand.NewPCG(uint64(parameters.Seed), uint64(index))))
		hash := sha256.Sum256(wasm)
		program := c.newContract(encodeAddressPreimage(keys.getAddress(deployerAccount), uint32(index)))
		program.wasm = wasm
		program.executable = encodeUnion(xdr.ContractExecutableTypeContractExecutableWasm, hash[:])
		program.code = new(newLastingAccess(encodeUnion(xdr.LedgerEntryTypeContractCode, hash[:])))
		program.constants = [][]byte{newVariant("Admin", keys.getAddress(deployerAccount).toValue())}
		c.programs[index] = *program
	}
	// This brings the farm's instance, which most calls rewrite, to the size that gives their meta that of the public network.
	delegates := make([]value, 22)
	for index := range delegates {
		delegates[index] = c.computeWalletAddress(uint32(index)).toValue()
	}
	c.programs[farmProgram].constants = append(c.programs[farmProgram].constants, newVariant("Delegates", newVector(delegates...)))
	c.tokens = [...]token{
		lumenToken:     c.newAssetToken("", rootAccount),
		dollarToken:    c.newAssetToken(marketAssets[dollarAsset].code, getIssuer(dollarAsset)),
		regulatedToken: c.newAssetToken("FUND", regulatorAccount),
		customToken:    {contract: &c.programs[tokenProgram], administrator: deployerAccount},
	}
	c.tokens[customToken].constants = slices.Insert(c.tokens[customToken].constants, 0, newTokenMetadata("Simulated Token", "SIM"))
	return c
}

// newLastingAccess returns a read of contract data or code that keeps the entry alive.
func newLastingAccess(key []byte) contractsim.Access {
	return contractsim.Access{Key: key, TTLKey: contractsim.EncodeTTLKey(key), ExtendBelow: maxEntryTTL / 2, ExtendTo: maxEntryTTL - 1}
}

// drawWasm returns a WebAssembly module of 2 to 14 KB that has only a custom section. It compresses about as code does.
func drawWasm(random *rand.Rand) []byte {
	const header, sectionName = "\x00asm\x01\x00\x00\x00\x00", "\x03sim"
	sizeBytes := 2000 + random.IntN(12_000)
	wasm := append(binary.AppendUvarint([]byte(header), uint64(len(sectionName)+sizeBytes)), sectionName...)
	for range sizeBytes {
		wasm = append(wasm, byte(random.IntN(1<<random.IntN(8))))
	}
	return wasm
}

func encodeSalt(index uint32) []byte {
	salt := sha256.Sum256(encodeWords(index))
	return salt[:]
}

func encodeAddressPreimage(creator address, index uint32) []byte {
	return encodeUnion(xdr.ContractIdPreimageTypeContractIdPreimageFromAddress, creator, encodeSalt(index))
}

func (c *contractCatalog) computeAddress(preimage []byte) address {
	id := sha256.Sum256(encodeUnion(xdr.EnvelopeTypeEnvelopeTypeContractId, c.keys.networkID[:], preimage))
	return encodeUnion(xdr.ScAddressTypeScAddressTypeContract, id[:])
}

func (c *contractCatalog) computeWalletAddress(index uint32) address {
	return c.computeAddress(encodeAddressPreimage(c.programs[factoryProgram].address, index))
}

func (c *contractCatalog) newContract(preimage []byte) *contract {
	created := &contract{preimage: preimage, address: c.computeAddress(preimage)}
	created.instance = newLastingAccess(created.address.encodeInstanceKey())
	return created
}

func newTokenMetadata(name, symbol string) []byte {
	metadata := newMap(newField("decimal", newUint32(7)), newField("name", newString(name)), newField("symbol", newString(symbol)))
	return newField("METADATA", metadata)
}

// newAssetToken returns the contract of the asset with a code of four characters, or of the lumen if code is empty.
func (c *contractCatalog) newAssetToken(code string, issuer uint32) token {
	name, asset := "native", encodeUnion(xdr.AssetTypeAssetTypeNative)
	constants := [][]byte{newTokenMetadata(name, name), newVariant("AssetInfo", newVector(newSymbol("Native")))}
	if code != "" {
		id := c.keys.getAccountID(issuer)
		name = code + ":" + id.Address()
		asset = encodeUnion(xdr.AssetTypeAssetTypeCreditAlphanum4, []byte(code), c.keys.encodeAccountID(issuer))
		description := newMap(newField("asset_code", newString(code)), newField("issuer", newBytes(id.Ed25519[:])))
		constants = [][]byte{
			newTokenMetadata(name, code), newVariant("Admin", c.keys.getAddress(issuer).toValue()),
			newVariant("AssetInfo", newVector(newSymbol("AlphaNum4"), description)),
		}
	}
	created := c.newContract(encodeUnion(xdr.ContractIdPreimageTypeContractIdPreimageFromAsset, asset))
	created.executable = encodeUnion(xdr.ContractExecutableTypeContractExecutableStellarAsset)
	created.constants = constants
	return token{contract: created, administrator: issuer, asset: asset, assetName: newString(name)}
}
