package apply

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/engine/replay/state"
)

// verification is the remembered outcome of one signature of the transaction hash under one key.
type verification struct {
	signatureIndex int
	key            [32]byte
	isValid        bool
}

// signatureChecker matches the signatures of one transaction with signers, and
// tracks which signatures were used.
type signatureChecker struct {
	verifier      signature.Verifier
	rules         *rules
	tx            *envelope.Transaction
	usedMask      uint32 // bit i is set once signature i counted towards a threshold
	verifications []verification
	signers       []state.Signer
	masterKey     [4 + 32]byte // an xdr(SignerKey) of type Ed25519
}

func (c *signatureChecker) reset(tx *envelope.Transaction) {
	c.tx, c.usedMask, c.verifications = tx, 0, c.verifications[:0]
}

func (c *signatureChecker) areAllUsed() bool {
	return c.usedMask == 1<<len(c.tx.Signatures)-1 || c.rules.acceptsAnySignature
}

// checkAccount reports whether the signatures reach a threshold of the account.
// An account that does not exist needs the signature of its master key.
func (c *signatureChecker) checkAccount(id *envelope.AccountID, account state.Account, level xdr.ThresholdIndexes) bool {
	copy(c.masterKey[4:], id[:])
	c.signers = append(c.signers[:0], state.Signer{Key: c.masterKey[:], Weight: 1})
	if !account.Exists() {
		return c.checkSigners(0)
	}
	if c.signers[0].Weight = uint32(account.Threshold(xdr.ThresholdIndexesThresholdMasterWeight)); c.signers[0].Weight == 0 {
		c.signers = c.signers[:0]
	}
	c.signers = account.AppendSigners(c.signers)
	return c.checkSigners(int32(account.Threshold(level)))
}

// checkExtraSigners reports whether each of keys signed.
func (c *signatureChecker) checkExtraSigners(keys []envelope.SignerKey) bool {
	c.signers = c.signers[:0]
	for _, key := range keys {
		c.signers = append(c.signers, state.Signer{Key: key, Weight: 1})
	}
	return len(keys) == 0 || c.checkSigners(int32(len(keys)))
}

// checkSigners adds the weights of c.signers, by key type and then in signature
// order, and stops at the first match that reaches threshold.
func (c *signatureChecker) checkSigners(threshold int32) bool {
	if c.rules.acceptsAnySignature {
		return true
	}
	var weight int32 // unlimited weights wrap around, as in stellar-core
	var typeMask, countedMask uint32
	for _, signer := range c.signers {
		typeMask |= 1 << signer.Key.Type()
		if signer.Key.Type() == xdr.SignerKeyTypeSignerKeyTypePreAuthTx && *signer.Key.Key() == c.tx.InnerHash {
			if weight += int32(min(signer.Weight, c.rules.maxSignerWeight)); weight >= threshold {
				return true
			}
		}
	}
	for _, keyType := range [...]xdr.SignerKeyType{
		xdr.SignerKeyTypeSignerKeyTypeHashX,
		xdr.SignerKeyTypeSignerKeyTypeEd25519,
		xdr.SignerKeyTypeSignerKeyTypeEd25519SignedPayload,
	} {
		if typeMask&(1<<keyType) == 0 {
			continue
		}
		for signatureIndex := range c.tx.Signatures {
			for signerIndex, signer := range c.signers {
				if countedMask&(1<<signerIndex) != 0 || signer.Key.Type() != keyType || !c.isSignedBy(signatureIndex, signer.Key) {
					continue
				}
				c.usedMask |= 1 << signatureIndex
				countedMask |= 1 << signerIndex
				if weight += int32(min(signer.Weight, c.rules.maxSignerWeight)); weight >= threshold {
					return true
				}
				break
			}
		}
	}
	return false
}

func (c *signatureChecker) isSignedBy(signatureIndex int, signer envelope.SignerKey) bool {
	candidate, key, payload := c.tx.Signatures[signatureIndex], signer.Key(), signer.Payload()
	if candidate.Hint != getHint(key[:])^getHint(payload) {
		return false
	}
	if signer.Type() == xdr.SignerKeyTypeSignerKeyTypeHashX {
		return sha256.Sum256(candidate.Bytes) == *key
	}
	if len(candidate.Bytes) != ed25519.SignatureSize {
		return false
	}
	signatureBytes := (*[ed25519.SignatureSize]byte)(candidate.Bytes)
	if payload != nil {
		return c.verifier.Verify(key, payload, signatureBytes)
	}
	for index := range c.verifications {
		if known := &c.verifications[index]; known.signatureIndex == signatureIndex && known.key == *key {
			return known.isValid
		}
	}
	isValid := c.verifier.Verify(key, c.tx.InnerHash[:], signatureBytes)
	c.verifications = append(c.verifications, verification{signatureIndex: signatureIndex, key: *key, isValid: isValid})
	return isValid
}

// getHint returns the last 4 bytes of data, or shorter data followed by zeros.
func getHint(data []byte) uint32 {
	var hint [4]byte
	copy(hint[:], data[max(0, len(data)-len(hint)):])
	return binary.BigEndian.Uint32(hint[:])
}
