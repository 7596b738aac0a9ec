package main

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/sim/scenario"
)

const signatureSampleCount = 4096

var errSignatureRejected = errors.New("a valid signature was rejected")

type signedMessage struct {
	key                ed25519.PublicKey
	expandedKey        *ed25519.ExpandedPublicKey
	message, signature []byte
}

// listSignatureCases returns true batch verification at two batch sizes, with
// every key already expanded, and ledgersync's own verifier.
func listSignatureCases(rates *machineRates, description *scenario.Scenario) []rateCase {
	accounts := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), max(description.Chain.Zipf, 1.001), 1, uint64(description.Chain.Accounts))
	messages := make([]signedMessage, signatureSampleCount)
	for index := range messages {
		seed := sha256.Sum256(binary.BigEndian.AppendUint64(nil, accounts.Uint64()))
		message := sha256.Sum256(binary.BigEndian.AppendUint64(seed[:], uint64(index)))
		privateKey := ed25519.NewKeyFromSeed(seed[:])
		key := privateKey.Public().(ed25519.PublicKey)
		expandedKey, _ := ed25519.NewExpandedPublicKey(key) // The key is valid.
		messages[index] = signedMessage{key, expandedKey, message[:], ed25519.Sign(privateKey, message[:])}
	}
	cases := []rateCase{{&rates.OwnSignatures, func() step {
		pool := signature.NewPool(1, 16<<20)
		return func() (int, error) {
			deferred := pool.NewDeferred(len(messages))
			for _, signed := range messages {
				deferred.Verify((*[32]byte)(signed.key), signed.message, (*[64]byte)(signed.signature))
			}
			if !deferred.Wait() {
				return 0, errSignatureRejected
			}
			return len(messages), nil
		}
	}}}
	for _, batchSize := range []int{1024, signatureSampleCount} {
		cases = append(cases, rateCase{&rates.Signatures, func() step {
			verifier := ed25519.NewBatchVerifierWithCapacity(batchSize)
			return func() (int, error) {
				for batch := range slices.Chunk(messages, batchSize) {
					verifier.Reset()
					for _, signed := range batch {
						verifier.AddExpanded(signed.expandedKey, signed.message, signed.signature)
					}
					if !verifier.VerifyBatchOnly(nil) {
						return 0, errSignatureRejected
					}
				}
				return len(messages), nil
			}
		}})
	}
	return cases
}
