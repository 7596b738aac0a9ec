package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"ledgersync/internal/platform/textfile"
	"ledgersync/internal/storage/vfs"
)

const (
	secretBytes = 32
	// maxSecretCount is the old and the new secret of a rotation.
	maxSecretCount = 2
	// workerPrefix starts the line of a worker's secret. The seed of the workers' key and the members' public key follow in hex.
	workerPrefix = "worker:"
)

// keySet is the keys that one line of a secret file determines.
type keySet struct {
	// memberKey is that of stores, coordinators and operators. It is nil for a worker's secret, from which it cannot be computed.
	memberKey       ed25519.PrivateKey
	memberPublicKey ed25519.PublicKey
	workerKey       ed25519.PrivateKey
}

// getID returns a name of the secret that reveals nothing about it.
func (k *keySet) getID() string {
	hash := sha256.Sum256(k.memberPublicKey)
	return hex.EncodeToString(hash[:6])
}

// GenerateSecret returns the content of a new secret file.
func GenerateSecret() []byte {
	secret := make([]byte, secretBytes)
	_, _ = rand.Read(secret) // never fails
	return append(hex.AppendEncode(nil, secret), '\n')
}

// CreateSecretFile durably writes a new secret to path with mode 0600. After a
// crash, path is complete or absent. It fails with fs.ErrExist if path exists.
func CreateSecretFile(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return &fs.PathError{Op: "create secret", Path: path, Err: fs.ErrExist}
	}
	return vfs.WritePrivateFile(path, GenerateSecret())
}

// SplitSecrets returns the secrets in the content of a secret file, the oldest first.
func SplitSecrets(content []byte) ([][]byte, error) {
	content, err := textfile.Decode(content)
	if err != nil {
		return nil, err
	}
	lines := bytes.Fields(content)
	if len(lines) == 0 {
		return nil, errMalformedSecret
	}
	if len(lines) > maxSecretCount {
		return nil, fmt.Errorf("it has %d words, expected one secret, or %d during a rotation", len(lines), maxSecretCount)
	}
	return lines, nil
}

var errMalformedSecret = fmt.Errorf("expected %d hex digits or a worker's secret, as written by ledgersync init", 2*secretBytes)

func parseSecretFile(content []byte) (keySets []keySet, err error) {
	lines, err := SplitSecrets(content)
	if err != nil {
		return nil, err
	}
	for _, line := range lines {
		keys, err := parseSecret(line)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(keySets, func(other keySet) bool { return (other.memberKey == nil) != (keys.memberKey == nil) }) {
			return nil, errors.New("it has both a cluster secret and a worker's secret, expected one kind")
		}
		keySets = append(keySets, keys)
	}
	return keySets, nil
}

func parseSecret(line []byte) (keySet, error) {
	digits, isWorker := bytes.CutPrefix(bytes.ToLower(line), []byte(workerPrefix))
	secret, err := hex.AppendDecode(nil, digits)
	switch {
	case err != nil:
	case isWorker && len(secret) == ed25519.SeedSize+ed25519.PublicKeySize:
		return keySet{workerKey: ed25519.NewKeyFromSeed(secret[:ed25519.SeedSize]), memberPublicKey: secret[ed25519.SeedSize:]}, nil
	case !isWorker && len(secret) == secretBytes:
		return deriveKeys(secret)
	}
	return keySet{}, errMalformedSecret
}

func deriveKeys(secret []byte) (keySet, error) {
	memberSeed, memberError := hkdf.Key(sha256.New, secret, nil, "ledgersync tls key", ed25519.SeedSize)
	workerSeed, workerError := hkdf.Key(sha256.New, secret, nil, "ledgersync worker tls key", ed25519.SeedSize)
	if err := errors.Join(memberError, workerError); err != nil {
		return keySet{}, err
	}
	memberKey := ed25519.NewKeyFromSeed(memberSeed)
	return keySet{memberKey, memberKey.Public().(ed25519.PublicKey), ed25519.NewKeyFromSeed(workerSeed)}, nil
}

// FormatWorkerSecret returns the content of the file that gives a worker its part of c.
func (c *Credentials) FormatWorkerSecret() (content []byte) {
	for _, identity := range c.identities {
		content = fmt.Appendf(content, "%s%x%x\n", workerPrefix, identity.workerKey.Seed(), []byte(identity.memberPublicKey))
	}
	return content
}
