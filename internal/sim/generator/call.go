package generator

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/contractsim"
	"ledgersync/internal/stellar/bucketlist"
)

// callBuilder turns the plan of a Soroban transaction into a signed contractsim.Call.
type callBuilder struct {
	*envelopeBuilder
	call *contractsim.Call
	// body is the arm of the xdr(OperationBody), without the authorization entries of an invocation.
	body           []byte
	authorizations [][]byte
	events         [][]byte
	// operationSource authorizes the operation by its signature.
	operationSource uint32
}

// buildCall returns the call of plan and the number of signatures of its envelope.
func (b *envelopeBuilder) buildCall(ledger *ledgerPlan, plan *transactionPlan) (call *contractsim.Call, signatureCount int) {
	b.startTransaction(ledger, plan)
	call = &contractsim.Call{
		Source: b.keys.getKey(plan.source.account, masterKey).public, FeeSource: b.keys.getKey(plan.feeSource.account, masterKey).public,
		Sequence: plan.sequenceNumber, Operation: xdr.OperationTypeInvokeHostFunction, Traps: plan.fails, ReturnValue: voidValue,
	}
	builder := callBuilder{envelopeBuilder: b, call: call, operationSource: plan.source.account}
	plan.call.build(&builder, &plan.call)
	call.Events = encodeArray(builder.events...)
	call.InvocationHash = sha256.Sum256(slices.Concat(call.ReturnValue, call.Events))
	// A simulation overestimates the resources, and the public network refunds about half of the fee.
	call.ResourceFee = 20_000 + 5_000*int64(len(call.Footprint)) + b.random.Int64N(maxCallFee/4)
	call.Refund = call.ResourceFee/4 + b.random.Int64N(call.ResourceFee/2)
	return call, builder.signEnvelope()
}

// signEnvelope sets the envelope and the hashes of the call, and returns the number of signatures.
func (b *callBuilder) signEnvelope() (signatureCount int) {
	call, bid := b.call, b.call.ResourceFee+int64(b.plan.feeRate)
	operationSource, signers := absent, []uint32{b.plan.source.account}
	if b.operationSource != b.plan.source.account {
		operationSource = slices.Concat(present, b.keys.encodeAccountID(b.operationSource))
		signers = append(signers, b.operationSource)
	}
	if call.Operation == xdr.OperationTypeInvokeHostFunction {
		b.body = append(b.body, encodeArray(b.authorizations...)...)
	}
	timeBounds := encodeUnion(xdr.PreconditionTypePrecondTime, encodeInt64(0), encodeInt64(int64(b.ledger.closeTime)+5+b.random.Int64N(30)))
	operation := slices.Concat(operationSource, encodeUnion(call.Operation, b.body))
	transaction := slices.Concat(b.keys.encodeAccountID(b.plan.source.account), encodeWords(int(bid)), encodeInt64(call.Sequence),
		timeBounds, encodeUnion(xdr.MemoTypeMemoNone), encodeArray(operation), b.encodeSorobanData())
	call.Envelope, call.InnerHash = b.signBody(xdr.EnvelopeTypeEnvelopeTypeTx, transaction, signers...)
	call.Hash = call.InnerHash
	if b.plan.isFeeBump {
		payer := b.plan.feeSource.account
		signers = append(signers, payer)
		transaction = slices.Concat(b.keys.encodeAccountID(payer), encodeInt64(bid+int64(b.plan.feeRate)), call.Envelope, emptyExtension)
		call.Envelope, call.Hash = b.signBody(xdr.EnvelopeTypeEnvelopeTypeTxFeeBump, transaction, payer)
	}
	call.FullHash = sha256.Sum256(call.Envelope)
	return len(signers)
}

// signBody returns the xdr(TransactionEnvelope) of an encoded transaction, signed by the master keys of signers, and its hash.
func (b *callBuilder) signBody(envelopeType xdr.EnvelopeType, transaction []byte, signers ...uint32) (envelope []byte, hash [32]byte) {
	hash = b.hashTransaction(envelopeType, transaction)
	signatures := make([][]byte, len(signers))
	for index, signer := range signers {
		signed := b.keys.getKey(signer, masterKey).sign(&hash)
		signatures[index] = append(signed.Hint[:], encodeOpaque(signed.Signature)...)
	}
	return encodeUnion(envelopeType, transaction, encodeArray(signatures...)), hash
}

// encodeSorobanData returns the extension of the transaction.
func (b *callBuilder) encodeSorobanData() []byte {
	footprint := b.call.Footprint
	slices.SortFunc(footprint, func(first, second contractsim.Access) int { return bucketlist.CompareKeys(first.Key, second.Key) })
	var readOnly, readWrite, restoredIndexes [][]byte
	for _, access := range footprint {
		if access.Action == contractsim.ActionRead {
			readOnly = append(readOnly, access.Key)
			continue
		}
		if access.Restores && b.call.Operation == xdr.OperationTypeInvokeHostFunction {
			restoredIndexes = append(restoredIndexes, encodeWords(len(readWrite)))
		}
		readWrite = append(readWrite, access.Key)
	}
	extension := emptyExtension
	if restoredIndexes != nil {
		extension = encodeUnion(1, encodeArray(restoredIndexes...))
	}
	limits := encodeWords(300_000*len(footprint)+b.random.IntN(100_000), 1000*len(footprint), 16_000)
	return encodeUnion(1, extension, encodeArray(readOnly...), encodeArray(readWrite...), limits, encodeInt64(b.call.ResourceFee))
}

// addAccess adds a key to the footprint. A further access of a key adds its amount to that of the first.
func (b *callBuilder) addAccess(access contractsim.Access) {
	index := slices.IndexFunc(b.call.Footprint, func(known contractsim.Access) bool { return bytes.Equal(known.Key, access.Key) })
	if index < 0 {
		b.call.Footprint = append(b.call.Footprint, access)
		return
	}
	known := &b.call.Footprint[index]
	access.Amount += known.Amount
	if access.Action >= known.Action {
		*known = access
	}
}

// useContract reads the instance and the code of a contract.
func (b *callBuilder) useContract(used *contract) {
	b.addAccess(used.instance)
	if used.code != nil {
		b.addAccess(*used.code)
	}
}

// writeEntry makes access write content as the last field of its entry.
func (b *callBuilder) writeEntry(access contractsim.Access, content []byte) {
	access.Action = contractsim.ActionWrite
	access.Entry = encodeContractEntry(access.Key, content)
	b.addAccess(access)
}

// newTemporaryAccess returns a read of temporary data, which nothing extends.
func (b *callBuilder) newTemporaryAccess(owner address, name value) contractsim.Access {
	key := owner.encodeDataKey(name, xdr.ContractDataDurabilityTemporary)
	return contractsim.Access{Key: key, TTLKey: contractsim.EncodeTTLKey(key), ExtendTo: uint32(b.contracts.archival.MinTemporaryTtl) - 1}
}

// newPersistentAccess returns a read of persistent data or code that renews the minimum TTL once half of it is over.
func (b *callBuilder) newPersistentAccess(key []byte, restores bool) contractsim.Access {
	ttl := uint32(b.contracts.archival.MinPersistentTtl)
	access := contractsim.Access{Key: key, TTLKey: contractsim.EncodeTTLKey(key), ExtendBelow: ttl / 2, ExtendTo: ttl - 1, Restores: restores}
	if restores {
		access.Action = contractsim.ActionKeep
	}
	return access
}

// encodeInvocation returns an xdr(InvokeContractArgs).
func encodeInvocation(target *contract, function string, arguments ...value) []byte {
	return slices.Concat(target.address, encodeOpaque(function), encodeArray(arguments...))
}

// encodeAuthorizedCall returns the xdr(SorobanAuthorizedInvocation) of an xdr(InvokeContractArgs) and of the calls below it.
func encodeAuthorizedCall(invocation []byte, innerCalls ...[]byte) []byte {
	return encodeUnion(xdr.SorobanAuthorizedFunctionTypeSorobanAuthorizedFunctionTypeContractFn, invocation, encodeArray(innerCalls...))
}

// invoke makes the operation call a function, and returns its xdr(InvokeContractArgs).
func (b *callBuilder) invoke(target *contract, function string, arguments ...value) []byte {
	b.useContract(target)
	invocation := encodeInvocation(target, function, arguments...)
	b.body = encodeUnion(xdr.HostFunctionTypeHostFunctionTypeInvokeContract, invocation)
	return invocation
}

// authorizeAsSource makes account the source of the operation, which authorizes an xdr(SorobanAuthorizedInvocation).
func (b *callBuilder) authorizeAsSource(account uint32, authorized []byte) {
	b.operationSource = account
	b.authorizations = append(b.authorizations, encodeUnion(xdr.SorobanCredentialsTypeSorobanCredentialsSourceAccount, authorized))
}

// authorizeAsAddress authorizes an xdr(SorobanAuthorizedInvocation) by a signature, and consumes a nonce of signer.
func (b *callBuilder) authorizeAsAddress(signer address, signature value, authorized []byte) {
	nonce := encodeInt64(b.random.Int64())
	access := b.newTemporaryAccess(signer, encodeUnion(xdr.ScValTypeScvLedgerKeyNonce, nonce))
	b.writeEntry(access, voidValue)
	expiration := encodeWords(uint32(b.ledger.sequence) + access.ExtendTo)
	credentials := encodeUnion(xdr.SorobanCredentialsTypeSorobanCredentialsAddress, signer, nonce, expiration, signature)
	b.authorizations = append(b.authorizations, append(credentials, authorized...))
}

// emitEvent adds a contract event. Topics that are nil are left out.
func (b *callBuilder) emitEvent(emitter *contract, data value, topics ...value) {
	const bodyVersion = 0
	topics = slices.DeleteFunc(topics, func(topic value) bool { return topic == nil })
	b.events = append(b.events, slices.Concat(emptyExtension, present, emitter.address[4:],
		encodeUnion(xdr.ContractEventTypeContract, encodeUnion(bodyVersion, encodeArray(topics...), data))))
}

// holder is an account or a contract that has a balance of a token.
type holder struct {
	address address
	// account is an xdr(AccountID), or nil for a contract.
	account []byte
	// isLasting keeps the balance entry alive, and restores restores it.
	isLasting, restores bool
}

func (b *callBuilder) newAccountHolder(account uint32) holder {
	return holder{address: b.keys.getAddress(account), account: b.keys.encodeAccountID(account), isLasting: true}
}

// addToBalance adds amount, which may be negative, to the account, the trust line or the contract data that holds a balance.
func (b *callBuilder) addToBalance(kind uint32, owner holder, amount int64) {
	held := &b.contracts.tokens[kind]
	b.useContract(held.contract)
	var access contractsim.Access
	switch {
	case owner.account != nil && kind == lumenToken:
		access.Key = encodeUnion(xdr.LedgerEntryTypeAccount, owner.account)
	case owner.account != nil && held.asset != nil:
		access.Key = encodeUnion(xdr.LedgerEntryTypeTrustline, owner.account, held.asset)
	default:
		access = b.newBalanceAccess(kind, owner)
	}
	access.Action = contractsim.ActionAdd
	access.Amount = amount
	access.AmountOffset = cmp.Or(access.AmountOffset, 4+len(access.Key)) // A classic balance is the first field after the key.
	b.addAccess(access)
}

// newBalanceAccess returns a read of a balance in contract data, with the entry of a zero balance.
func (b *callBuilder) newBalanceAccess(kind uint32, owner holder) contractsim.Access {
	name := newVector(newSymbol("Balance"), owner.address.toValue())
	key := b.contracts.tokens[kind].address.encodeDataKey(name, xdr.ContractDataDurabilityPersistent)
	access := b.newPersistentAccess(key, owner.restores)
	if owner.isLasting {
		access = newLastingAccess(key)
	}
	zero := newAmount(0)
	content := zero
	if kind != customToken {
		content = newMap(newField("amount", zero), newField("authorized", newBool(true)), newField("clawback", newBool(kind == regulatedToken)))
	}
	access.Entry = encodeContractEntry(key, content)
	access.AmountOffset = bytes.LastIndex(access.Entry, zero) + len(zero) - 8
	return access
}

// transfer moves an amount of a token, and returns the xdr(InvokeContractArgs) that from has to authorize.
func (b *callBuilder) transfer(kind uint32, from, to holder, amount int64) []byte {
	moved := &b.contracts.tokens[kind]
	b.addToBalance(kind, from, -amount)
	b.addToBalance(kind, to, amount)
	b.emitEvent(moved.contract, newAmount(amount), newSymbol("transfer"), from.address.toValue(), to.address.toValue(), moved.assetName)
	return encodeInvocation(moved.contract, "transfer", from.address.toValue(), to.address.toValue(), newAmount(amount))
}

// changeSupply applies "mint", "burn" or "clawback" to the balance of owner, and returns its xdr(InvokeContractArgs).
func (b *callBuilder) changeSupply(function string, kind uint32, owner holder, amount int64) []byte {
	changed := &b.contracts.tokens[kind]
	if function == "mint" {
		b.addToBalance(kind, owner, amount)
	} else {
		b.addToBalance(kind, owner, -amount)
	}
	var administrator value // CAP-67 removed this topic.
	if function != "burn" && b.ledger.protocol < contractsim.ProtocolHotArchive {
		administrator = b.keys.getAddress(changed.administrator).toValue()
	}
	b.emitEvent(changed.contract, newAmount(amount), newSymbol(function), administrator, owner.address.toValue(), changed.assetName)
	return encodeInvocation(changed.contract, function, owner.address.toValue(), newAmount(amount))
}
