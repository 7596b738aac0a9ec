package generator

import (
	"crypto/sha256"
	"encoding/base64"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/contractsim"
)

// farmBlockLedgers is the length of a round of the farm.
const farmBlockLedgers = 60

func (b *callBuilder) drawTokenAmount() int64 { return 1 + b.random.Int64N(maxTokenAmount) }

// invokeEncoded makes the operation the call that an xdr(InvokeContractArgs) describes, and returns its authorized form.
func (b *callBuilder) invokeEncoded(invocation []byte) []byte {
	b.body = encodeUnion(xdr.HostFunctionTypeHostFunctionTypeInvokeContract, invocation)
	return encodeAuthorizedCall(invocation)
}

func (b *callBuilder) uploadWasm(access contractsim.Access, wasm []byte) {
	b.body = encodeUnion(xdr.HostFunctionTypeHostFunctionTypeUploadContractWasm, encodeOpaque(wasm))
	b.writeEntry(access, encodeOpaque(wasm))
	b.call.ReturnValue = newBytes(access.Key[4:])
}

// buildProgramUpload uploads the code of program index.
func (b *callBuilder) buildProgramUpload(plan *callPlan) {
	b.uploadWasm(*b.contracts.programs[plan.index].code, b.contracts.programs[plan.index].wasm)
}

// buildCodeUpload uploads code that nobody uses.
func (b *callBuilder) buildCodeUpload(*callPlan) {
	wasm := drawWasm(b.random)
	hash := sha256.Sum256(wasm)
	b.uploadWasm(b.newPersistentAccess(encodeUnion(xdr.LedgerEntryTypeContractCode, hash[:]), false), wasm)
}

func (b *callBuilder) createContract(created *contract) {
	b.body = encodeUnion(xdr.HostFunctionTypeHostFunctionTypeCreateContract, created.preimage, created.executable)
	b.useContract(created)
	b.writeEntry(created.instance, newInstance(created.executable, created.constants...))
	b.call.ReturnValue = created.address.toValue()
}

// buildAssetContract creates the contract of token index.
func (b *callBuilder) buildAssetContract(plan *callPlan) {
	b.createContract(b.contracts.tokens[plan.index].contract)
}

// buildProgramInstance creates the instance of program index.
func (b *callBuilder) buildProgramInstance(plan *callPlan) {
	program := &b.contracts.programs[plan.index]
	b.createContract(program)
	const kind = xdr.SorobanAuthorizedFunctionTypeSorobanAuthorizedFunctionTypeCreateContractHostFn
	b.authorizeAsSource(deployerAccount, encodeUnion(kind, program.preimage, program.executable, emptyArray))
}

// newPlotAccess returns the access of the plot that farmer planted in a ledger.
func (b *callBuilder) newPlotAccess(farmer, plantedIn uint32) contractsim.Access {
	name := newVector(newSymbol("Plot"), b.keys.getAddress(farmer).toValue(), newUint32(plantedIn))
	return b.newTemporaryAccess(b.contracts.programs[farmProgram].address, name)
}

func (b *callBuilder) writePlot(farmer, plantedIn uint32, gap, zeroCount value) {
	b.writeEntry(b.newPlotAccess(farmer, plantedIn), newMap(
		newField("gap", gap), newField("sequence", newUint32(plantedIn)), newField("stake", newAmount(0)), newField("zeros", zeroCount)))
}

// writeFarm rewrites the farm's instance and the entry of its present round, as each move does.
func (b *callBuilder) writeFarm() {
	farm, round := &b.contracts.programs[farmProgram], uint32(b.ledger.sequence)/farmBlockLedgers
	block := newMap(
		newField("entropy", newBytes(b.drawBytes(sha256.Size))), newField("max_gap", newUint32(farmBlockLedgers)),
		newField("max_stake", newAmount(walletFunding)), newField("max_zeros", newUint32(9)), newField("min_gap", newUint32(1)),
		newField("min_stake", newAmount(0)), newField("min_zeros", newUint32(4)), newField("normalized_total", newAmount(b.random.Int64N(1<<40))),
		newField("staked_total", newAmount(int64(round))), newField("timestamp", newUint64(b.ledger.closeTime)))
	b.writeEntry(b.newTemporaryAccess(farm.address, newVector(newSymbol("Block"), newUint32(round))), block)
	b.writeEntry(farm.instance, newInstance(farm.executable, slices.Concat(farm.constants, [][]byte{
		newVariant("FarmAsset", b.contracts.tokens[dollarToken].address.toValue()), newVariant("FarmBlock", block),
		newVariant("FarmIndex", newUint32(round)),
	})...))
}

// buildPlant creates a plot of the source.
func (b *callBuilder) buildPlant(*callPlan) {
	farmer := b.plan.source.account
	invocation := b.invoke(&b.contracts.programs[farmProgram], "plant", b.keys.getAddress(farmer).toValue(), newAmount(0))
	b.authorizeAsSource(farmer, encodeAuthorizedCall(invocation))
	b.useContract(b.contracts.tokens[dollarToken].contract)
	b.writePlot(farmer, uint32(b.ledger.sequence), voidValue, voidValue)
	b.writeFarm()
}

// buildWork submits a proof of work for the plot that account planted in ledger index.
func (b *callBuilder) buildWork(plan *callPlan) {
	proof := append(make([]byte, 3), b.drawBytes(sha256.Size-3)...)
	b.invoke(&b.contracts.programs[farmProgram], "work",
		b.keys.getAddress(plan.account).toValue(), newBytes(proof), newUint64(b.random.Uint64N(1<<32)))
	b.call.ReturnValue = newUint32(uint32(b.ledger.sequence) - plan.index)
	b.writePlot(plan.account, plan.index, b.call.ReturnValue, newUint32(6))
	b.writeFarm()
}

// buildHarvest removes the plot that account planted in ledger index, and mints its reward to the trust line of trader.
func (b *callBuilder) buildHarvest(plan *callPlan) {
	b.invoke(&b.contracts.programs[farmProgram], "harvest", b.keys.getAddress(plan.account).toValue(), newUint32(plan.index))
	harvested, reward := b.newPlotAccess(plan.account, plan.index), b.drawTokenAmount()
	harvested.Action = contractsim.ActionRemove
	b.addAccess(harvested)
	b.changeSupply("mint", dollarToken, b.newAccountHolder(plan.trader), reward)
	b.call.ReturnValue = newAmount(reward)
}

func (use walletUse) getTokenKind() uint32 { return use.index % tokenKindCount }

// useWallet adds the instance of a wallet to the footprint. The caller adds its balance.
func (b *callBuilder) useWallet(use walletUse) holder {
	owner := holder{address: b.contracts.computeWalletAddress(use.index), restores: use.hasExpired}
	b.addAccess(b.newPersistentAccess(owner.address.encodeInstanceKey(), use.hasExpired))
	return owner
}

// authorizeAsWallet authorizes an xdr(SorobanAuthorizedInvocation) by random bytes in the form of a passkey's signature.
func (b *callBuilder) authorizeAsWallet(owner holder, authorized []byte) {
	challenge := base64.RawURLEncoding.EncodeToString(b.drawBytes(sha256.Size))
	clientData := `{"type":"webauthn.get","challenge":"` + challenge + `","origin":"https://wallet.example","crossOrigin":false}`
	b.addAccess(*b.contracts.programs[walletProgram].code)
	b.authorizeAsAddress(owner.address, newMap(
		newField("authenticator_data", newBytes(append(encodeSalt(0), 0x1d, 0, 0, 0, 0))),
		newField("client_data_json", newBytes([]byte(clientData))), newField("signature", newBytes(b.drawBytes(64)))), authorized)
}

// buildWallet creates a wallet. The source pays its first lumens, and other tokens are minted.
func (b *callBuilder) buildWallet(plan *callPlan) {
	use, program, passkey := plan.wallets[0], &b.contracts.programs[walletProgram], newBytes(b.drawBytes(65))
	owner, kind := b.useWallet(use), use.getTokenKind()
	invocation := b.invoke(&b.contracts.programs[factoryProgram], "deploy", newBytes(encodeSalt(use.index)), passkey)
	b.addAccess(*program.code)
	b.writeEntry(b.newPersistentAccess(owner.address.encodeInstanceKey(), false), newInstance(program.executable, newField("signer", passkey)))
	if kind == lumenToken {
		funding := b.transfer(kind, b.newAccountHolder(b.plan.source.account), owner, walletFunding)
		b.authorizeAsSource(b.plan.source.account, encodeAuthorizedCall(invocation, encodeAuthorizedCall(funding)))
	} else {
		b.authorizeAsSource(b.contracts.tokens[kind].administrator, encodeAuthorizedCall(b.changeSupply("mint", kind, owner, walletFunding)))
	}
	b.call.ReturnValue = owner.address.toValue()
}

func (b *callBuilder) buildWalletTransfer(plan *callPlan) {
	from, to := b.useWallet(plan.wallets[0]), b.useWallet(plan.wallets[1])
	b.authorizeAsWallet(from, b.invokeEncoded(b.transfer(plan.wallets[0].getTokenKind(), from, to, b.drawTokenAmount())))
}

// buildWithdrawal pays the account or the trust line of trader from a wallet.
func (b *callBuilder) buildWithdrawal(plan *callPlan) {
	from, to := b.useWallet(plan.wallets[0]), b.newAccountHolder(plan.trader)
	b.authorizeAsWallet(from, b.invokeEncoded(b.transfer(plan.wallets[0].getTokenKind(), from, to, b.drawTokenAmount())))
}

func (b *callBuilder) buildBurn(plan *callPlan) {
	owner := b.useWallet(plan.wallets[0])
	b.authorizeAsWallet(owner, b.invokeEncoded(b.changeSupply("burn", plan.wallets[0].getTokenKind(), owner, b.drawTokenAmount())))
}

func (b *callBuilder) administerWallet(function string, use walletUse) {
	invocation := b.changeSupply(function, use.getTokenKind(), b.useWallet(use), b.drawTokenAmount())
	b.authorizeAsSource(b.contracts.tokens[use.getTokenKind()].administrator, b.invokeEncoded(invocation))
}

func (b *callBuilder) buildMint(plan *callPlan)     { b.administerWallet("mint", plan.wallets[0]) }
func (b *callBuilder) buildClawback(plan *callPlan) { b.administerWallet("clawback", plan.wallets[0]) }

// buildAccountTransfer pays the account or the trust line of account from that of trader, through an asset contract.
func (b *callBuilder) buildAccountTransfer(plan *callPlan) {
	from, to := b.newAccountHolder(plan.trader), b.newAccountHolder(plan.account)
	b.authorizeAsSource(plan.trader, b.invokeEncoded(b.transfer(b.random.Uint32N(regulatedToken), from, to, b.drawTokenAmount())))
}

// buildSwap pays lumens and dollars of trader into the exchange, which pays back a part of each and mints customToken for the rest.
func (b *callBuilder) buildSwap(plan *callPlan) {
	exchange, trader := &b.contracts.programs[exchangeProgram], b.newAccountHolder(plan.trader)
	pool := holder{address: exchange.address, isLasting: true}
	var path []value
	var deposits [][]byte
	for _, kind := range []uint32{lumenToken, dollarToken} {
		amount := 2 * b.drawTokenAmount()
		deposits = append(deposits, encodeAuthorizedCall(b.transfer(kind, trader, pool, amount)))
		b.transfer(kind, pool, trader, amount/2)
		path = append(path, newVector(b.contracts.tokens[kind].address.toValue(), newBytes(encodeSalt(kind)), newAmount(amount)))
	}
	shares := b.drawTokenAmount()
	b.changeSupply("mint", customToken, trader, shares)
	invocation := b.invoke(exchange, "swap", trader.address.toValue(), newVector(path...), newAmount(shares), newUint64(b.ledger.closeTime+60))
	b.authorizeAsSource(plan.trader, encodeAuthorizedCall(invocation, deposits...))
	b.emitEvent(exchange, newMap(newField("path", newVector(path...)), newField("shares", newAmount(shares))),
		newSymbol("swap"), trader.address.toValue())
	b.call.ReturnValue = newAmount(shares)
}

// addWalletEntries puts the instance and the balance of a wallet into the footprint, without an effect on their values.
func (b *callBuilder) addWalletEntries(use walletUse) {
	b.addAccess(b.newBalanceAccess(use.getTokenKind(), b.useWallet(use)))
}

// buildRestoration is a RestoreFootprint of an expired wallet.
func (b *callBuilder) buildRestoration(plan *callPlan) {
	b.call.Operation = xdr.OperationTypeRestoreFootprint
	b.body = emptyExtension
	b.addWalletEntries(plan.wallets[0])
}

// buildExtension is an ExtendFootprintTTL that gives a wallet the TTL of getExtendedTTL.
func (b *callBuilder) buildExtension(plan *callPlan) {
	extendTo := getExtendedTTL(uint32(b.contracts.archival.MinPersistentTtl))
	b.call.Operation = xdr.OperationTypeExtendFootprintTtl
	b.body = slices.Concat(emptyExtension, encodeWords(extendTo))
	b.addWalletEntries(plan.wallets[0])
	for index := range b.call.Footprint {
		b.call.Footprint[index].ExtendBelow = extendTo
		b.call.Footprint[index].ExtendTo = extendTo
	}
}

// getExtendedTTL returns a TTL above minPersistentTTL and below maxEntryTTL.
func getExtendedTTL(minPersistentTTL uint32) uint32 { return minPersistentTTL*3/2 - 1 }
