package tip

import (
	"context"
	"errors"
	"fmt"
	"time"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/chain"
)

const (
	// passphraseRetryInterval separates the checks of an endpoint that does not offer getNetwork.
	passphraseRetryInterval = httpclient.LongStallTimeout
	// maxPassphraseFailures is the number of failures of getNetwork, while another method answers, after which it counts as not offered.
	maxPassphraseFailures = 8
	// maxLatestStep is the largest change of an endpoint's newest ledger that needs no new check of its passphrase.
	// The node soon reaches a foreign ledger within that distance, and its hash then refutes it.
	maxLatestStep = chain.CheckpointLedgers
	// siblingTimeout bounds the wait for the newest ledger of another endpoint in a comparison.
	siblingTimeout = relayDelay
)

// hashCheck is the comparison of an endpoint without getNetwork with its siblings. It is immutable.
type hashCheck struct {
	expiryTime time.Time
	// hasAgreed is true once a sibling has had the same hash. Otherwise err is the last disagreement, or nil.
	hasAgreed bool
	err       error
}

// checkNetwork returns an error unless e has the passphrase of the network, or offers none and no other endpoint contradicts it.
func (c *Client) checkNetwork(ctx context.Context, e *endpoint) error {
	if len(c.endpoints) == 1 && c.passphrase.Load() == nil {
		return nil
	}
	if last := e.hashCheck.Load(); last != nil && time.Now().Before(last.expiryTime) {
		return last.err
	}
	passphrase, err := e.findPassphrase(ctx)
	if err != nil {
		return err
	}
	if passphrase == "" {
		if mismatch := e.mismatch.Load(); mismatch != nil && e.hashCheck.Load() == nil {
			return mismatch // Only the right passphrase clears an endpoint that has always offered getNetwork.
		}
		return c.compareWithSiblings(ctx, e)
	}
	return e.comparePassphrase(passphrase)
}

// comparePassphrase returns a *MixedNetworksError unless passphrase is that of the network. The endpoint is then asked again at its next use.
func (c *endpoint) comparePassphrase(passphrase string) error {
	c.expectedPassphrase.CompareAndSwap(nil, &passphrase)
	if expected := *c.expectedPassphrase.Load(); passphrase != expected {
		c.passphrase.Store(nil)
		mismatch := &MixedNetworksError{c.name, passphrase, expected}
		c.mismatch.Store(mismatch)
		return mismatch
	}
	c.mismatch.Store(nil)
	return nil
}

// acceptLatest records the newest ledger that a reply names. After a step above maxLatestStep, the
// URL may lead to another network than before, so it first requests the passphrase again.
func (c *endpoint) acceptLatest(ctx context.Context, latest chain.Sequence) error {
	previous := chain.Sequence(c.latestSeen.Load())
	if previous > 0 && max(latest, previous)-min(latest, previous) > maxLatestStep && c.expectedPassphrase.Load() != nil {
		c.passphrase.Store(nil)
		passphrase, err := c.findPassphrase(ctx)
		if passphrase != "" {
			err = c.comparePassphrase(passphrase)
		}
		if err != nil {
			return err
		}
	}
	c.latestSeen.Store(uint32(latest))
	return nil
}

// findPassphrase is getPassphrase, but returns "" if the endpoint does not offer getNetwork.
func (c *endpoint) findPassphrase(ctx context.Context) (string, error) {
	for {
		if c.passphrase.Load() == nil {
			if err := c.waitForRetryTime(ctx, rpc.GetNetworkMethodName, time.Now().Add(maxRateLimitWait)); err != nil {
				return "", err
			}
		}
		passphrase, err := c.fetchPassphrase(ctx, c.attemptCall)
		if err == nil || ctx.Err() != nil {
			return passphrase, err
		}
		// A gateway may give any HTTP status for every method, during an outage.
		if _, isStatus := errors.AsType[statusError](err); isRefusal(err) && !isStatus || c.failsOnlyGetNetwork.Load() {
			return "", nil
		}
		failureCount, isRateLimited := &c.passphraseFailureCount, errors.Is(err, errRateLimited)
		if isRateLimited {
			failureCount = &c.passphraseRateLimitCount
		}
		// The runs of requests double, so that a load balancer with some failing servers cannot fail only those.
		if count := failureCount.Add(1); count&(count-1) == 0 || count > maxPassphraseFailures {
			if _, err := c.fetchLatestAnchor(ctx); err != nil {
				if ctx.Err() == nil && (isRateLimited || !errors.Is(err, errRateLimited)) {
					failureCount.Store(0)
				}
				return "", err
			}
			if count >= maxPassphraseFailures {
				c.failsOnlyGetNetwork.Store(true)
			}
		}
	}
}

// compareWithSiblings renews e.hashCheck and returns its error. If no sibling answers, the last result stands.
func (c *Client) compareWithSiblings(ctx context.Context, e *endpoint) error {
	var check hashCheck
	if last := e.hashCheck.Load(); last != nil {
		check = *last
	}
	for _, sibling := range c.endpoints {
		if sibling == e || check.hasAgreed {
			continue
		}
		siblingLatest, isUsable := c.getSiblingLatest(ctx, sibling)
		if !isUsable {
			continue
		}
		latest, err := e.getLatestAnchor(ctx)
		if err != nil {
			return err
		}
		isEqual, err := e.compareHashes(ctx, latest, sibling, siblingLatest)
		if _, isOutside := errors.AsType[*OutOfWindowError](err); err != nil && !isOutside {
			continue
		}
		if check.hasAgreed, check.err = isEqual, nil; !isEqual {
			check.err = fmt.Errorf("network %s may be another chain: it does not offer getNetwork, and has no ledger hash in common with %s", e.name, sibling.name)
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if check.expiryTime = time.Now().Add(passphraseRetryInterval); check.err != nil {
		check.expiryTime = time.Now().Add(staleTimeout)
	}
	e.hashCheck.Store(&check)
	return check.err
}

// getSiblingLatest returns the newest ledger of sibling, and false if it does not answer or has another passphrase.
func (c *Client) getSiblingLatest(ctx context.Context, sibling *endpoint) (latest chain.Anchor, isUsable bool) {
	ctx, cancel := context.WithTimeout(ctx, siblingTimeout)
	defer cancel()
	latest, err := sibling.getLatestAnchor(ctx)
	if err != nil {
		return latest, false
	}
	passphrase, _ := sibling.getPassphrase(ctx) // It may not offer the method either.
	expected := c.passphrase.Load()
	return latest, passphrase == "" || expected == nil || passphrase == *expected
}

// compareHashes reports whether c and sibling agree on the newest ledger that both have closed.
func (c *endpoint) compareHashes(ctx context.Context, latest chain.Anchor, sibling *endpoint, siblingLatest chain.Anchor) (isEqual bool, err error) {
	switch {
	case latest.Ledger > siblingLatest.Ledger:
		latest, err = c.getAnchor(ctx, siblingLatest.Ledger)
	case latest.Ledger < siblingLatest.Ledger:
		siblingLatest, err = sibling.getAnchor(ctx, latest.Ledger)
	}
	return err == nil && latest == siblingLatest, err
}
