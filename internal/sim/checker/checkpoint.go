package checker

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strconv"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

// checkpointCheck compares the final data of one checkpoint, and the recorded claims about it, with the reference.
type checkpointCheck struct {
	*finalCheck
	checkpoint   chain.Sequence
	observations []observation
	ledgers      map[chain.Sequence]*referenceLedger
	// expected holds the reference's value of each fact, or else that of the final data.
	expected map[Fact]chain.Hash
	// lastMeta is that of the last ledger with transactions, if the node serves meta.
	lastMeta *xdr.LedgerCloseMetaV0
}

func (c *checkpointCheck) run(ctx context.Context) error {
	return c.runSteps(ctx, c.lookUpTransaction, c.deriveTransactions, c.readLedgers, c.checkParticipants, c.readArchive, c.deriveFilesAndAccounts)
}

// runSteps reads the reference, lets each step add expected values and observations, and compares them.
func (c *checkpointCheck) runSteps(ctx context.Context, steps ...func(context.Context) error) (err error) {
	if c.ledgers, err = c.Reference.readLedgers(ctx, c.checkpoint); err != nil {
		return err
	}
	for sequence, ledger := range c.ledgers {
		c.addExpected(ledger.listClaims(sequence)...)
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	for _, observation := range c.observations {
		c.compare(observation)
	}
	return nil
}

// addExpected sets the value of each fact that has none.
func (c *checkpointCheck) addExpected(claims ...Claim) {
	for _, claim := range claims {
		if _, known := c.expected[claim.Fact]; !known {
			c.expected[claim.Fact] = claim.Digest
		}
	}
}

func (c *checkpointCheck) addObservations(operation *Operation) {
	for _, claim := range operation.Claims {
		if claim.Ledger.Checkpoint() != c.checkpoint {
			c.violations.add(ViolationWrongBytes, "%s: the %s belongs to checkpoint %d", operation, claim.Fact, c.checkpoint)
		} else if operation.Defect == nil {
			c.observations = append(c.observations, observation{claim, operation})
		}
	}
}

func (c *checkpointCheck) compare(actual observation) {
	kind := ViolationWrongBytes
	switch actual.Subject {
	case subjectStateHash:
		kind = ViolationWrongStateHash
	case subjectContentDigest:
		kind = ViolationWrongDigest
	}
	if expected, known := c.expected[actual.Fact]; !known {
		c.violations.add(kind, "%s: neither the reference nor the final data has the %s", actual.operation, actual.Fact)
	} else if expected != actual.Digest {
		c.violations.add(kind, "%s: SHA-256 of the %s: expected %s, actual %s", actual.operation, actual.Fact, expected, actual.Digest)
	}
}

func (c *checkpointCheck) getStitchedRange() chain.Range {
	return chain.Range{First: c.checkpoint.CheckpointRange().First, Last: min(c.checkpoint, c.watermark)}
}

func (c *checkpointCheck) request(ctx context.Context, request request) (*Operation, error) {
	return c.requestUntilAnswered(ctx, c.checkpoint.CheckpointIndex(), request)
}

// lookUpTransaction checks that the index covers this checkpoint, by its last transaction.
func (c *checkpointCheck) lookUpTransaction(ctx context.Context) error {
	stitched := c.getStitchedRange()
	for sequence := stitched.Last; sequence >= stitched.First; sequence-- {
		if ledger := c.ledgers[sequence]; ledger != nil && len(ledger.listResults()) > 0 {
			sample := transactionSample{hash: chain.Hash(ledger.listResults()[len(ledger.listResults())-1].TransactionHash), ledger: sequence}
			operation, err := c.request(ctx, func(c client, ctx context.Context) *Operation { return c.getTransaction(ctx, sample) })
			c.addObservations(operation)
			return err
		}
	}
	return nil
}

// hasTransactionClaims reports whether any reply returned a transaction of the ledger.
func (c *checkpointCheck) hasTransactionClaims(sequence chain.Sequence) bool {
	_, derived := c.expected[Fact{subjectTransaction, sequence, "1"}]
	return derived
}

// deriveTransactions adds the facts of each transaction in the ledgers from which a reply returned one.
func (c *checkpointCheck) deriveTransactions(context.Context) error {
	for _, observation := range c.observations {
		sequence, ledger := observation.Ledger, c.ledgers[observation.Ledger]
		if observation.Subject != subjectEnvelope || ledger == nil || ledger.transactions == nil || c.hasTransactionClaims(sequence) {
			continue
		}
		for _, envelope := range ledger.transactions.TxSet.Txs {
			hash, err := network.HashTransactionInEnvelope(envelope, c.Reference.Passphrase)
			if err != nil {
				return err
			}
			c.addExpected(newClaim(subjectEnvelope, sequence, chain.Hash(hash).String(), encodeXDR(&envelope)))
		}
		results := ledger.listResults()
		for index, pair := range results {
			c.addExpected(Claim{Fact{subjectTransaction, sequence, strconv.Itoa(index + 1)}, chain.Hash(pair.TransactionHash)},
				newClaim(subjectResult, sequence, pair.TransactionHash.HexString(), encodeXDR(&pair.Result)))
		}
		c.addExpected(Claim{Fact: Fact{subjectTransaction, sequence, strconv.Itoa(len(results) + 1)}})
	}
	return nil
}

// readLedgers reads each stitched ledger and recomputes its content digest from
// that of the previous checkpoint, which that checkpoint's check recomputes.
func (c *checkpointCheck) readLedgers(ctx context.Context) error {
	stitched, endpointIndex := c.getStitchedRange(), c.checkpoint.CheckpointIndex()
	var previousDigest, runningDigest chain.Hash
	digestIsKnown := true
	for sequence := max(stitched.First-1, 1); sequence <= stitched.Last; sequence++ {
		operation, reply, err := c.readLedger(ctx, endpointIndex, sequence)
		if err != nil {
			return err
		}
		digestIsKnown = digestIsKnown && operation.Outcome == OutcomeOK
		if sequence < stitched.First {
			previousDigest = reply.ContentDigest
			continue
		}
		if ledger := c.ledgers[sequence]; ledger != nil {
			c.transactionCount.Add(uint64(len(ledger.listResults())))
		}
		if operation.Outcome != OutcomeOK {
			continue
		}
		if digestIsKnown {
			runningDigest = chain.ComputeRunningDigest(runningDigest, &chain.Ledger{Sequence: sequence, Hash: reply.Hash, Meta: reply.Meta})
			c.addExpected(Claim{Fact{subjectContentDigest, sequence, ""}, chain.ComputeContentDigest(previousDigest, runningDigest)})
		}
		c.addMeta(operation, sequence, reply.Meta)
		c.addObservations(operation)
		for _, claim := range operation.Claims {
			if claim.Subject == subjectMeta || claim.Subject == subjectContentDigest {
				c.addExpected(claim)
			}
		}
	}
	return nil
}

// addMeta adds the header, transactions and results inside meta to the claims of operation.
func (c *checkpointCheck) addMeta(operation *Operation, sequence chain.Sequence, encoded []byte) {
	if c.Reference.HasNoMeta {
		c.addExpected(newClaim(subjectMeta, sequence, "", nil))
		if c.hasTransactionClaims(sequence) {
			for _, pair := range c.ledgers[sequence].listResults() {
				c.addExpected(newClaim(subjectTransactionMeta, sequence, pair.TransactionHash.HexString(), nil))
			}
		}
		return
	}
	var meta xdr.LedgerCloseMeta
	if count, err := xdr.NewBytesDecoder().DecodeBytes(&meta, encoded); err != nil || count != len(encoded) || meta.V0 == nil {
		c.violations.add(ViolationWrongBytes, "%s: meta_xdr is not a LedgerCloseMeta of version 0", operation)
		return
	}
	if len(meta.V0.TxProcessing) > 0 {
		c.lastMeta = meta.V0
	}
	operation.Claims = append(operation.Claims, extractRecords(meta.V0).listClaims(sequence)...)
	if c.hasTransactionClaims(sequence) {
		for _, processing := range meta.V0.TxProcessing {
			c.addExpected(newClaim(subjectTransactionMeta, sequence, processing.Result.TransactionHash.HexString(), encodeXDR(&processing.TxApplyProcessing)))
		}
	}
}

// readArchive reads the files of a stitched checkpoint and the buckets that it introduces.
func (c *checkpointCheck) readArchive(ctx context.Context) error {
	if c.checkpoint > c.watermark {
		return nil
	}
	paths, err := c.Reference.listBuckets(ctx, c.checkpoint)
	var previous []string
	if err == nil && c.checkpoint.CheckpointIndex() > 0 {
		previous, err = c.Reference.listBuckets(ctx, c.checkpoint-chain.CheckpointLedgers)
	}
	if errors.Is(err, fs.ErrNotExist) {
		c.violations.add(ViolationWrongBytes, "the watermark %d covers checkpoint %d, which the reference lacks", c.watermark, c.checkpoint)
		return nil
	} else if err != nil {
		return err
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return path == "" || slices.Contains(previous, path) })
	for _, category := range checkpointCategories {
		paths = append(paths, getCheckpointPath(category, c.checkpoint))
	}
	checkpoint := c.checkpoint
	for _, path := range paths {
		operation, err := c.request(ctx, func(c client, ctx context.Context) *Operation { return c.getArchiveFile(ctx, path, checkpoint) })
		if err != nil {
			return err
		}
		c.addObservations(operation)
	}
	return nil
}

// deriveFilesAndAccounts adds the value of each file and account that a reply returned.
func (c *checkpointCheck) deriveFilesAndAccounts(ctx context.Context) error {
	if slices.ContainsFunc(c.observations, func(o observation) bool { return o.Subject == subjectAccount && o.Ledger == c.checkpoint }) {
		accounts, err := c.Reference.readRecentAccounts(ctx, c.checkpoint)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for address, entry := range accounts {
			c.addExpected(newAccountClaim(c.checkpoint, address, encodeXDR(&entry.Data), uint32(entry.LastModifiedLedgerSeq)))
		}
	}
	for _, observation := range c.observations {
		fact := observation.Fact
		if _, known := c.expected[fact]; known {
			continue
		}
		switch {
		case fact.Subject == subjectFile:
			digest, err := c.Reference.computeServedDigest(ctx, fact.Key, observation.Digest)
			if err == nil {
				c.expected[fact] = digest
			} else if !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		case fact.Subject == subjectAccount && fact.Ledger <= c.watermark:
			operation, err := c.request(ctx, func(c client, ctx context.Context) *Operation { return c.getAccount(ctx, fact.Key, fact.Ledger) })
			if err != nil {
				return err
			}
			c.addExpected(operation.Claims...)
		}
	}
	return nil
}
