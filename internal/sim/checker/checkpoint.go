package checker

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// checkpointCheck compares the final data of one checkpoint, and the recorded claims about it, with the reference.
// It streams the ledgers of both and keeps their digests.
type checkpointCheck struct {
	*finalCheck
	checkpoint   chain.Sequence
	observations []observation
	// expected holds the reference's value of each fact, or else that of the final data.
	expected map[Fact]chain.Hash
	// transactionHashes has, in apply order, the hashes of each ledger from which a reply returned a transaction.
	transactionHashes map[chain.Sequence][]chain.Hash
	// lastLedger is the last stitched ledger of the reference with results, or empty.
	lastLedger ledgerRecords
	// lastMeta is that of the last ledger with transactions, if the node serves meta.
	lastMeta []byte
	// metaRecords is the buffer of addMeta.
	metaRecords ledgerRecords
}

func newCheckpointCheck(f *finalCheck, checkpoint chain.Sequence, observations []observation) *checkpointCheck {
	return &checkpointCheck{
		finalCheck: f, checkpoint: checkpoint, observations: observations,
		expected: map[Fact]chain.Hash{}, transactionHashes: map[chain.Sequence][]chain.Hash{},
	}
}

func (c *checkpointCheck) run(ctx context.Context) error {
	return c.runSteps(ctx, c.lookUpTransaction, c.readLedgers, c.checkParticipants, c.readArchive, c.deriveFilesAndAccounts)
}

// runSteps reads the reference, lets each step add expected values and observations, and compares them.
func (c *checkpointCheck) runSteps(ctx context.Context, steps ...func(context.Context) error) error {
	if err := c.readReference(ctx); err != nil {
		return err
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

// findObservedLedgers returns the ledgers about which a reply made a claim with one of subjects.
func (c *checkpointCheck) findObservedLedgers(subjects ...Subject) map[chain.Sequence]bool {
	sequences := map[chain.Sequence]bool{}
	for _, observation := range c.observations {
		if slices.Contains(subjects, observation.Subject) {
			sequences[observation.Ledger] = true
		}
	}
	return sequences
}

// readReference adds the facts of each ledger and record file, and of each transaction in the ledgers from which a reply returned one.
func (c *checkpointCheck) readReference(ctx context.Context) error {
	isObserved := c.findObservedLedgers(subjectEnvelope)
	fileClaims, err := c.Reference.visitLedgers(ctx, c.checkpoint, func(ledger *ledgerRecords) error {
		sequence := ledger.getSequence()
		c.addExpected(ledger.listClaims(sequence)...)
		if count := ledger.countResults(); count > 0 && sequence <= c.watermark {
			c.transactionCount.Add(uint64(count))
			c.lastLedger.copyFrom(ledger)
		}
		if isObserved[sequence] {
			if err := c.deriveTransactions(ledger); err != nil {
				return err
			}
		}
		return c.checkPaymentStreams(ledger)
	})
	c.addExpected(fileClaims...)
	return err
}

// deriveTransactions adds the facts of each transaction in a ledger of the reference.
func (c *checkpointCheck) deriveTransactions(ledger *ledgerRecords) error {
	claims, hashes, err := ledger.listTransactionClaims(c.Reference.Passphrase)
	c.addExpected(claims...)
	c.transactionHashes[ledger.getSequence()] = hashes
	return err
}

// lookUpTransaction checks that the index covers this checkpoint, by its last transaction.
func (c *checkpointCheck) lookUpTransaction(ctx context.Context) error {
	ledger := c.lastLedger
	c.lastLedger = ledgerRecords{}
	if ledger.countResults() == 0 {
		return nil
	}
	if err := c.deriveTransactions(&ledger); err != nil {
		return err
	}
	last := ledger.results.MustTxResultSet().MustResults().MustAt(ledger.countResults() - 1)
	sample := transactionSample{hash: chain.Hash(last.MustTransactionHash().MustRaw()), ledger: ledger.getSequence()}
	operation, err := c.request(ctx, func(c client, ctx context.Context) *Operation { return c.getTransaction(ctx, sample) })
	c.addObservations(operation)
	return err
}

// readLedgers reads each stitched ledger and recomputes its content digest from
// that of the previous checkpoint, which that checkpoint's check recomputes.
func (c *checkpointCheck) readLedgers(ctx context.Context) error {
	stitched, endpointIndex := c.getStitchedRange(), c.checkpoint.CheckpointIndex()
	var previousDigest, runningDigest chain.Hash
	var converter ledgermeta.Converter
	digestIsKnown, reply, isMetaObserved := true, &ledgerReply{}, c.findObservedLedgers(subjectMeta)
	for sequence := max(stitched.First-1, 1); sequence <= stitched.Last; sequence++ {
		operation, err := c.readLedger(ctx, endpointIndex, sequence, reply)
		if err != nil {
			return err
		}
		digestIsKnown = digestIsKnown && operation.Outcome == OutcomeOK
		if sequence < stitched.First {
			previousDigest = reply.ContentDigest
			continue
		}
		if operation.Outcome != OutcomeOK {
			continue
		}
		if digestIsKnown {
			// The digest covers the canonical form. Meta that has none gives another digest, and addMeta reports it.
			canonical, _ := converter.RevertToCanonicalForm(reply.Meta)
			runningDigest = chain.ComputeRunningDigest(runningDigest, &chain.Ledger{Sequence: sequence, Hash: reply.Hash, Meta: canonical})
			c.addExpected(Claim{Fact{subjectContentDigest, sequence, ""}, chain.ComputeContentDigest(previousDigest, runningDigest)})
		}
		if isMetaObserved[sequence] || c.Reference.HasNoMeta { // otherwise the claim would be compared only with itself
			operation.Claims = append(operation.Claims, newClaim(subjectMeta, sequence, "", reply.Meta))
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
		for _, hash := range c.transactionHashes[sequence] {
			c.addExpected(newClaim(subjectTransactionMeta, sequence, hash.String(), nil))
		}
		return
	}
	processing, err := c.metaRecords.extractFromMeta(encoded)
	if err != nil {
		c.violations.add(ViolationWrongBytes, "%s: meta_xdr is not a LedgerCloseMeta: %v", operation, err)
		return
	}
	if c.scan != nil {
		if c.scan.ledgers[sequence], err = c.scan.scanLedger(encoded); err != nil {
			c.violations.add(ViolationWrongBytes, "%s: scan meta_xdr: %v", operation, err)
		}
	}
	if len(processing) > 0 {
		c.lastMeta = append(c.lastMeta[:0], encoded...)
	}
	operation.Claims = append(operation.Claims, c.metaRecords.listClaims(sequence)...)
	if len(c.transactionHashes[sequence]) > 0 {
		for _, transaction := range processing {
			hash := chain.Hash(transaction.result.MustTransactionHash().MustRaw())
			c.addExpected(newClaim(subjectTransactionMeta, sequence, hash.String(), transaction.meta.MustRaw()))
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
