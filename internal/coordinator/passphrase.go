package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/stellar/go-stellar-sdk/network"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// passphraseTimeout bounds one attempt, so that a silent mirror does not prevent the next.
const passphraseTimeout = 5 * time.Second

// publicPassphrases are tried for archives whose state files name none.
var publicPassphrases = []string{network.PublicNetworkPassphrase, network.TestNetworkPassphrase, network.FutureNetworkPassphrase}

// awaitPassphrase returns the passphrase once findPassphrase has it.
func (s *surveyor) awaitPassphrase(ctx context.Context) (string, error) {
	select {
	case <-s.passphraseFound:
		return s.passphrase, nil
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

// findPassphrase tries until it has the passphrase or ctx ends.
func (s *surveyor) findPassphrase(ctx context.Context) {
	for delay := 100 * time.Millisecond; ctx.Err() == nil; delay = min(2*delay, 5*time.Second) {
		attemptContext, cancel := context.WithTimeout(ctx, passphraseTimeout)
		passphrase, err := s.fetchPassphrase(attemptContext)
		cancel()
		if err == nil {
			s.passphrase = passphrase
			close(s.passphraseFound)
			return
		}
		if ctx.Err() == nil {
			slog.Warn("the network passphrase is not known yet; set it with --network-passphrase if this persists", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}

// fetchPassphrase asks the trusted network, or else takes the candidate that
// yields the hash of ledger 1.
func (s *surveyor) fetchPassphrase(ctx context.Context) (string, error) {
	var networkError error
	if s.network != nil {
		passphrase, err := s.network.GetPassphrase(ctx)
		if _, isAnchored := s.anchors.GetHighestInCheckpoint(1); err == nil || !isAnchored {
			return passphrase, err
		}
		networkError = err
	}
	first, genesisError := s.fetchFirstCheckpoint(ctx)
	if genesisError != nil {
		return "", errors.Join(networkError, genesisError)
	}
	matches := func(passphrase string) bool { return replay.ComputeGenesisHash(passphrase) == first[0].Hash }
	if position := slices.IndexFunc(publicPassphrases, matches); position >= 0 {
		return publicPassphrases[position], nil
	}
	if data, err := s.pool.GetState(ctx, &first[len(first)-1]); err == nil {
		if state, err := archive.ParseState(data); err == nil && matches(state.NetworkPassphrase) {
			return state.NetworkPassphrase, nil
		}
	}
	for _, root := range s.pool.GetRootStates(ctx, false) {
		if root.State != nil && matches(root.State.NetworkPassphrase) {
			return root.State.NetworkPassphrase, nil
		}
	}
	return "", fmt.Errorf("no mirror names a passphrase that gives the genesis hash %s", first[0].Hash)
}

// fetchFirstCheckpoint returns the headers from genesis on. Without a trusted
// hash among them, every mirror that answers must have the same genesis. A false one
// that they share makes the sync fail; it cannot make it accept wrong ledgers.
func (s *surveyor) fetchFirstCheckpoint(ctx context.Context) ([]chain.Ledger, error) {
	first, mirrorURL, isProven, err := s.fetchHeaders(ctx, 1, nil)
	if err != nil || isProven {
		return first, err
	}
	compareContext, cancel := context.WithTimeout(ctx, passphraseTimeout/5)
	defer cancel()
	for asked := []string{mirrorURL}; len(asked) < len(s.options.Mirrors); {
		other, otherURL, _, err := s.fetchHeaders(compareContext, 1, asked)
		if err != nil || slices.Contains(asked, otherURL) {
			break
		}
		if other[0].Hash != first[0].Hash {
			return nil, fmt.Errorf("mirrors %s and %s hold different networks", mirrorURL, otherURL)
		}
		asked = append(asked, otherURL)
	}
	return first, nil
}
