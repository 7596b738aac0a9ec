package movement

import "github.com/stellar/go-stellar-sdk/xdr"

// FindOpenSponsor returns the sponsor of the future reserves of account at the start of the operation with operationIndex.
func (t *Transaction) FindOpenSponsor(operationIndex int, account [32]byte) (Address, bool) {
	operations := t.Envelope.Operations()
	for index := operationIndex - 1; index >= 0; index-- {
		body := &operations[index].Body
		if begin := body.BeginSponsoringFutureReservesOp; begin != nil && *begin.SponsoredId.Ed25519 == account {
			return t.GetOperationSource(index), true
		} else if body.Type == xdr.OperationTypeEndSponsoringFutureReserves && t.GetOperationSource(index).Key == account {
			break
		}
	}
	return Address{}, false
}

// FindSignerSponsor returns the sponsor of the signer of account with key, or nil.
func FindSignerSponsor(account *xdr.AccountEntry, key xdr.SignerKey) *xdr.AccountId {
	for index, sponsor := range account.SignerSponsoringIDs() {
		if index < len(account.Signers) && account.Signers[index].Key.Equals(key) {
			return sponsor
		}
	}
	return nil
}
