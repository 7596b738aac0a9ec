package ledgerview

import (
	"iter"

	"github.com/stellar/go-stellar-sdk/xdr"
)

func (visit accountVisitor) visitContractCall(operation xdr.InvokeHostFunctionOpView) {
	switch function := operation.MustHostFunction(); function.MustType() {
	case xdr.HostFunctionTypeHostFunctionTypeInvokeContract:
		visit.visitArguments(function.MustInvokeContract())
	case xdr.HostFunctionTypeHostFunctionTypeCreateContract:
		visit.visitDeployer(function.MustCreateContract().MustContractIdPreimage())
	case xdr.HostFunctionTypeHostFunctionTypeCreateContractV2:
		visit.visitConstructor(function.MustCreateContractV2())
	}
	for entry := range operation.MustAuth().MustIter() {
		switch credentials := entry.MustCredentials(); credentials.MustType() {
		case xdr.SorobanCredentialsTypeSorobanCredentialsAddress:
			visit.visitAddress(credentials.MustAddress().MustAddress())
		case xdr.SorobanCredentialsTypeSorobanCredentialsAddressV2:
			visit.visitAddress(credentials.MustAddressV2().MustAddress())
		case xdr.SorobanCredentialsTypeSorobanCredentialsAddressWithDelegates:
			delegated := credentials.MustAddressWithDelegates()
			visit.visitAddress(delegated.MustAddressCredentials().MustAddress())
			visit.visitDelegates(delegated.MustDelegates().MustIter())
		}
		visit.visitInvocation(entry.MustRootInvocation())
	}
}

func (visit accountVisitor) visitDelegates(delegates iter.Seq[xdr.SorobanDelegateSignatureView]) {
	for delegate := range delegates {
		visit.visitAddress(delegate.MustAddress())
		visit.visitDelegates(delegate.MustNestedDelegates().MustIter())
	}
}

func (visit accountVisitor) visitInvocation(invocation xdr.SorobanAuthorizedInvocationView) {
	switch function := invocation.MustFunction(); function.MustType() {
	case xdr.SorobanAuthorizedFunctionTypeSorobanAuthorizedFunctionTypeContractFn:
		visit.visitArguments(function.MustContractFn())
	case xdr.SorobanAuthorizedFunctionTypeSorobanAuthorizedFunctionTypeCreateContractHostFn:
		visit.visitDeployer(function.MustCreateContractHostFn().MustContractIdPreimage())
	case xdr.SorobanAuthorizedFunctionTypeSorobanAuthorizedFunctionTypeCreateContractV2HostFn:
		visit.visitConstructor(function.MustCreateContractV2HostFn())
	}
	for nested := range invocation.MustSubInvocations().MustIter() {
		visit.visitInvocation(nested)
	}
}

func (visit accountVisitor) visitArguments(call xdr.InvokeContractArgsView) {
	visit.visitValues(call.MustArgs().MustIter())
}

func (visit accountVisitor) visitConstructor(creation xdr.CreateContractArgsV2View) {
	visit.visitDeployer(creation.MustContractIdPreimage())
	visit.visitValues(creation.MustConstructorArgs().MustIter())
}

func (visit accountVisitor) visitDeployer(preimage xdr.ContractIdPreimageView) {
	if preimage.MustType() == xdr.ContractIdPreimageTypeContractIdPreimageFromAddress {
		visit.visitAddress(preimage.MustFromAddress().MustAddress())
	}
}

func (visit accountVisitor) visitValues(values iter.Seq[xdr.ScValView]) {
	for value := range values {
		visit.visitValue(value)
	}
}

func (visit accountVisitor) visitValue(value xdr.ScValView) {
	switch value.MustType() {
	case xdr.ScValTypeScvAddress:
		visit.visitAddress(value.MustAddress())
	case xdr.ScValTypeScvVec:
		if elements, isPresent := value.MustVec().MustUnwrap(); isPresent {
			visit.visitValues(elements.MustIter())
		}
	case xdr.ScValTypeScvMap:
		if entries, isPresent := value.MustMap().MustUnwrap(); isPresent {
			for entry := range entries.MustIter() {
				visit.visitValue(entry.MustKey())
				visit.visitValue(entry.MustVal())
			}
		}
	}
}

func (visit accountVisitor) visitAddress(address xdr.ScAddressView) {
	switch address.MustType() {
	case xdr.ScAddressTypeScAddressTypeAccount:
		visit(parseAccount(address.MustAccountId().MustRaw()))
	case xdr.ScAddressTypeScAddressTypeMuxedAccount:
		visit(parseAccount(address.MustRaw()))
	}
}

// GetMuxedRecipient returns the recipient of a CAP-67 transfer or mint event
// that has a muxed ID: the last topic but one, and to_muxed_id in the data.
// It uses Must accessors.
func GetMuxedRecipient(event xdr.ContractEventView) (recipient Account, isFound bool) {
	body := event.MustBody().MustV0()
	data, topicCount := body.MustData(), body.MustTopics().MustCount()
	if data.MustType() != xdr.ScValTypeScvMap || topicCount < 3 {
		return recipient, false
	}
	topic := body.MustTopics().MustAt(topicCount - 2)
	entries, isPresent := data.MustMap().MustUnwrap()
	if !isPresent || topic.MustType() != xdr.ScValTypeScvAddress || topic.MustAddress().MustType() != xdr.ScAddressTypeScAddressTypeAccount {
		return recipient, false
	}
	for entry := range entries.MustIter() {
		key, value := entry.MustKey(), entry.MustVal()
		if key.MustType() == xdr.ScValTypeScvSymbol && string(key.MustSym().MustValue()) == "to_muxed_id" && value.MustType() == xdr.ScValTypeScvU64 {
			return Account{Key: parseAccount(topic.MustAddress().MustAccountId().MustRaw()).Key, MuxedID: value.MustU64().MustValue(), IsMuxed: true}, true
		}
	}
	return recipient, false
}
