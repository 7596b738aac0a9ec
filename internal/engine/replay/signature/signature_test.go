package signature

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"ledgersync/internal/engine/replay/signature/signaturetest"
)

type signedMessage struct {
	key       [32]byte
	message   []byte
	signature [64]byte
}

// signMessages returns valid signatures by keys that are Zipf distributed over keyCount.
func signMessages(count int, keyCount uint64) []signedMessage {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, keyCount-1)
	keys := map[uint64]ed25519.PrivateKey{}
	messages := make([]signedMessage, count)
	for index := range messages {
		keyIndex := zipf.Uint64()
		if keys[keyIndex] == nil {
			seed := sha256.Sum256(fmt.Append(nil, keyIndex))
			keys[keyIndex] = ed25519.NewKeyFromSeed(seed[:])
		}
		message := fmt.Appendf(nil, "%032d", index)
		messages[index] = signedMessage{[32]byte(keys[keyIndex][32:]), message, [64]byte(ed25519.Sign(keys[keyIndex], message))}
	}
	return messages
}

func verifyDeferred(pool *Pool, messages []signedMessage) bool {
	deferred := pool.NewDeferred(len(messages))
	for index := range messages {
		deferred.Verify(&messages[index].key, messages[index].message, &messages[index].signature)
	}
	return deferred.Wait()
}

func TestCraftedSignatures(t *testing.T) {
	valid := signMessages(200, 50)
	for _, crafted := range signaturetest.ListCases() {
		t.Run(crafted.Name, func(t *testing.T) {
			pool := NewPool(2, 1<<20)
			for _, messageBytes := range []int{1, 32, 64} {
				message := make([]byte, messageBytes)
				signed := signedMessage{crafted.Key, message, crafted.Sign(message)}
				if actual := (Exact{}).Verify(&signed.key, message, &signed.signature); actual != crafted.IsValid {
					t.Errorf("exact rule: expected %t, actual %t", crafted.IsValid, actual)
				}
				for _, validCount := range []int{0, len(valid)} {
					if actual := verifyDeferred(pool, append(valid[:validCount:validCount], signed)); actual != crafted.PassesBatch {
						t.Errorf("batch with %d others: expected %t, actual %t", validCount, crafted.PassesBatch, actual)
					}
				}
			}
		})
	}
}

func TestDeferredLargestBatch(t *testing.T) {
	messages, pool := signMessages(maxBatchSignatures+1, 500), NewPool(1, 1<<20)
	if !verifyDeferred(pool, messages) {
		t.Error("valid signatures were rejected")
	}
	if messages[maxBatchSignatures-1].message[0]++; verifyDeferred(pool, messages) {
		t.Error("an invalid signature was accepted")
	}
}

func TestDeferredChecksEveryIndex(t *testing.T) {
	const batchSize, count = 2 * minBatchSignatures, 6*minBatchSignatures + 2
	messages := signMessages(count, 500)
	pool := NewPool(3*threadsPerBatch, 8*keySetBytes) // small enough to evict keys
	var group sync.WaitGroup
	for range 2 {
		group.Go(func() {
			if !verifyDeferred(pool, messages) {
				t.Error("valid signatures were rejected")
			}
		})
	}
	group.Wait()
	for _, index := range []int{0, batchSize - 1, batchSize, 3*batchSize - 1, 3 * batchSize, count - 1} {
		messages[index].message[0]++
		if verifyDeferred(pool, messages) {
			t.Errorf("the invalid signature at index %d was accepted", index)
		}
		messages[index].message[0]--
	}
}

// Two errors that cancel in a plain sum must not cancel in the batch, although both have one key.
func TestDeferredRejectsCancellingErrors(t *testing.T) {
	messages := signMessages(2, 1)
	messages[0].signature[32], messages[1].signature[32] = messages[0].signature[32]+1, messages[1].signature[32]-1
	if verifyDeferred(NewPool(1, 1<<20), messages) {
		t.Error("two invalid signatures were accepted")
	}
}

// BenchmarkVerify reports the time for one signature. Keys are Zipf distributed over 500,000.
func BenchmarkVerify(b *testing.B) {
	messages := signMessages(1<<17, 500_000)
	run := func(name string, size int, verify func([]signedMessage) bool) {
		b.Run(name, func(b *testing.B) {
			for count := 0; count < b.N; count += size {
				if offset := count % len(messages); !verify(messages[offset : offset+size]) {
					b.Fatal("valid signatures were rejected")
				}
			}
		})
	}
	run("exact", 1, func(m []signedMessage) bool { return Exact{}.Verify(&m[0].key, m[0].message, &m[0].signature) })
	library, options := ed25519.NewBatchVerifier(), &ed25519.Options{Verify: &ed25519.VerifyOptions{}}
	run("library batch of 1024", 1024, func(batch []signedMessage) bool {
		library.Reset().ForceNoPublicKeyExpansion()
		for index := range batch {
			library.AddWithOptions(batch[index].key[:], batch[index].message, batch[index].signature[:], options)
		}
		return library.VerifyBatchOnly(nil)
	})
	uncached := NewPool(1, 0)
	run("no key cache, 1024", 1024, func(batch []signedMessage) bool { return verifyDeferred(uncached, batch) })
	for _, size := range []int{4, 64, 256, 512, 1024, 2048, 4096} {
		// A budget below the 25,000 distinct keys keeps misses when the benchmark repeats the messages.
		pool := NewPool(1, 2<<20)
		run(fmt.Sprint("deferred, ", size), size, func(batch []signedMessage) bool { return verifyDeferred(pool, batch) })
	}
}
