package generator

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/engine/contractsim"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// The endpoints of a shard server. Each request names the passphrase and the shard that the client expects.
const (
	batchesPath = "/batches" // GET: a gob stream of the shard's signed batches, each a []wireLedger
	offersPath  = "/offers"  // PUT: a stream of the makerOffers at the start of each checkpoint, each after its size in 4 bytes
	filesPath   = "/files/"  // PUT: a file of the shard, by its path on a mirror
	summaryPath = "/summary" // PUT: the gob of a chainSummary, which completes the shard
)

const (
	// shardStartTimeout is how long GenerateWithShards waits for a shard server to listen.
	shardStartTimeout = 2 * time.Minute
	shardDialInterval = 100 * time.Millisecond
	// bufferedBatchCount is the number of parsed batches of each shard that wait for the closer.
	bufferedBatchCount = 32
	// bufferedOffersCount is the number of checkpoints whose offers may wait for each shard.
	bufferedOffersCount = 8
)

// wireLedger is a signedLedger between processes.
type wireLedger struct {
	Sequence                    chain.Sequence
	CloseTime                   uint64
	Upgrades, Envelopes         [][]byte
	Drafts                      []offerDraft
	ProtocolBefore, Protocol    uint32
	Calls                       contractsim.Stages
	FailedCount, SignatureCount int
}

func (l *signedLedger) toWire() wireLedger {
	envelopes := make([][]byte, len(l.proposal.Transactions))
	for index, transaction := range l.proposal.Transactions {
		envelopes[index] = transaction.Envelope
	}
	return wireLedger{
		Sequence: l.plan.sequence, CloseTime: l.plan.closeTime, Upgrades: l.proposal.Upgrades, Envelopes: envelopes, Drafts: l.drafts,
		ProtocolBefore: l.plan.protocol, Protocol: l.protocol, Calls: l.calls, FailedCount: l.failedCount, SignatureCount: l.signatureCount,
	}
}

func (w *wireLedger) parse(networkID chain.Hash) (ledger signedLedger, err error) {
	transactions := make([]*replay.Transaction, len(w.Envelopes), len(w.Envelopes)+len(w.Drafts))
	for index, envelope := range w.Envelopes {
		if transactions[index], err = replay.ParseTransaction(networkID, envelope); err != nil {
			return ledger, err
		}
	}
	return signedLedger{
		plan: ledgerPlan{sequence: w.Sequence, closeTime: w.CloseTime, protocol: w.ProtocolBefore}, drafts: w.Drafts,
		proposal: replay.Proposal{Transactions: transactions, CloseTime: w.CloseTime, Upgrades: w.Upgrades},
		protocol: w.Protocol, calls: w.Calls, failedCount: w.FailedCount, signatureCount: w.SignatureCount,
	}, nil
}

// remoteShards is the batchSource and the fileSink of the process that closes a chain for shard servers.
type remoteShards struct {
	// ctx ends with the cause of the first failure of a stream of batches.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	group      sync.WaitGroup
	urls       []string
	passphrase string
	// batches holds those of each shard. Batch i of the chain is from shard i modulo their number.
	batches    []chan []signedLedger
	batchIndex int
	// offers holds the messages for offersPath of each shard.
	offers []chan []byte
}

// GenerateWithShards is Generate for the shards that ServeShard serves at urls, in the order of their indexes.
// They sign the transactions and keep the files, and this process closes each ledger once.
// A new directory in workDirectory holds the large buckets until it returns. The manifest that it returns is that of the whole chain.
func GenerateWithShards(ctx context.Context, parameters scenario.Chain, urls []string, workDirectory string,
	progress func(Progress)) (*Manifest, error) {
	if err := parameters.Validate(); err != nil {
		return nil, err
	}
	if len(urls) == 0 || len(urls) > maxShardCount {
		return nil, fmt.Errorf("%d shard URLs are given, expected 1 to %d", len(urls), maxShardCount)
	}
	shards := &remoteShards{
		urls: urls, passphrase: GetPassphrase(parameters),
		batches: make([]chan []signedLedger, len(urls)), offers: make([]chan []byte, len(urls)),
	}
	shards.ctx, shards.cancel = context.WithCancelCause(ctx)
	defer shards.close()
	if err := shards.forEach(shards.connect); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(workDirectory, 0o777); err != nil {
		return nil, err
	}
	stateDirectory, err := os.MkdirTemp(workDirectory, "state-")
	if err != nil {
		return nil, err
	}
	summary, err := closeChain(ctx, StreamOptions{Chain: parameters, batches: sharedBatches{shards}}, stateDirectory, shards, progress)
	if err != nil {
		return nil, err
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(summary); err != nil {
		return nil, err
	}
	return summary.Manifest, shards.forEach(func(index int) error {
		return shards.put(index, summaryPath, bytes.NewReader(encoded.Bytes()))
	})
}

func (r *remoteShards) forEach(run func(index int) error) error {
	var group errgroup.Group
	for index := range r.urls {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}

// errShardRefusal marks a reply of a shard server, as opposed to a failure to reach it.
var errShardRefusal = errors.New("refused")

// send returns the body of a successful reply, which the caller closes.
func (r *remoteShards) send(index int, method, path string, body io.Reader) (io.ReadCloser, error) {
	query := url.Values{"passphrase": {r.passphrase}, "shard": {(&Shard{index, len(r.urls)}).String()}}
	request, err := http.NewRequestWithContext(r.ctx, method, strings.TrimSuffix(r.urls[index], "/")+path+"?"+query.Encode(), body)
	if err != nil {
		return nil, err
	}
	response, err := archiveClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("shard %d: %w", index, err)
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	message, _ := io.ReadAll(io.LimitReader(response.Body, 1000)) // The status suffices without it.
	return nil, fmt.Errorf("shard %d at %s %w %s with %s: %q",
		index, r.urls[index], errShardRefusal, path, response.Status, bytes.TrimSpace(message))
}

func (r *remoteShards) put(index int, path string, body io.Reader) error {
	reply, err := r.send(index, http.MethodPut, path, body)
	if err != nil {
		return err
	}
	return reply.Close()
}

// connect opens the stream of batches of a shard, whose server may start later than this process.
func (r *remoteShards) connect(index int) error {
	for deadline := time.Now().Add(shardStartTimeout); ; wait.Sleep(r.ctx, shardDialInterval) {
		stream, err := r.send(index, http.MethodGet, batchesPath, nil)
		if err == nil {
			r.batches[index] = make(chan []signedLedger, bufferedBatchCount)
			r.group.Go(func() {
				defer stream.Close()
				r.cancel(fmt.Errorf("read the signed transactions of shard %d: %w", index, r.readBatches(stream, r.batches[index])))
			})
			r.offers[index] = make(chan []byte, bufferedOffersCount)
			r.group.Go(func() {
				err := r.put(index, offersPath, &messageReader{ctx: r.ctx, messages: r.offers[index]})
				r.cancel(fmt.Errorf("send the offers to shard %d: %w", index, cmp.Or(err, io.ErrUnexpectedEOF)))
			})
			return nil
		}
		if errors.Is(err, errShardRefusal) || r.ctx.Err() != nil || time.Now().After(deadline) {
			r.cancel(err)
			return context.Cause(r.ctx)
		}
	}
}

// readBatches returns only with an error.
func (r *remoteShards) readBatches(stream io.Reader, batches chan<- []signedLedger) error {
	decoder, networkID := gob.NewDecoder(stream), archive.ComputeNetworkID(r.passphrase)
	for {
		var received []wireLedger
		err := decoder.Decode(&received)
		ledgers := make([]signedLedger, len(received))
		for index := 0; index < len(received) && err == nil; index++ {
			ledgers[index], err = received[index].parse(networkID)
		}
		if err != nil {
			return err
		}
		select {
		case batches <- ledgers:
		case <-r.ctx.Done():
			return r.ctx.Err()
		}
	}
}

// supplyOffers waits for no reply, since a round trip can take as long as the ledgers of a checkpoint.
func (r *remoteShards) supplyOffers(_ context.Context, offers makerOffers) error {
	encoded := offers.encode()
	message := append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
	for _, messages := range r.offers {
		sendUntilDone(r.ctx, messages, message)
	}
	return context.Cause(r.ctx)
}

// messageReader reads the concatenation of messages until ctx ends.
type messageReader struct {
	ctx      context.Context
	messages <-chan []byte
	unread   []byte
}

func (r *messageReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		select {
		case r.unread = <-r.messages:
		case <-r.ctx.Done():
			return 0, r.ctx.Err()
		}
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *remoteShards) receiveBatch(ctx context.Context) ([]signedLedger, error) {
	select {
	case ledgers := <-r.batches[r.batchIndex%len(r.urls)]:
		r.batchIndex++
		return ledgers, nil
	case <-r.ctx.Done():
		return nil, context.Cause(r.ctx)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (r *remoteShards) writeFile(path string, write func(io.Writer) error) (sizeBytes int64, err error) {
	if isHeldByEveryShard(path) {
		var content bytes.Buffer
		if err := write(&content); err != nil {
			return 0, err
		}
		return int64(content.Len()), r.forEach(func(index int) error {
			return r.put(index, filesPath+path, bytes.NewReader(content.Bytes()))
		})
	}
	reader, writer := io.Pipe()
	counter := &countingWriter{Writer: writer}
	written := make(chan struct{})
	go func() {
		defer close(written)
		buffer := fileBuffers.Get().(*bufio.Writer)
		defer fileBuffers.Put(buffer)
		buffer.Reset(counter)
		err := write(buffer)
		writer.CloseWithError(errors.Join(err, buffer.Flush()))
	}()
	err = r.put(Shard{Count: len(r.urls)}.FindOwner(path), filesPath+path, reader)
	reader.Close()
	<-written
	return counter.sizeBytes, err
}

type countingWriter struct {
	io.Writer
	sizeBytes int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.sizeBytes += int64(len(data))
	return w.Writer.Write(data)
}

// sharedBatches leaves the streams of batches open when the chain is closed, since the shards still need their summary.
type sharedBatches struct{ *remoteShards }

func (sharedBatches) close() {}

// close ends the streams of batches, which fails each shard that has no summary.
func (r *remoteShards) close() {
	r.cancel(nil)
	r.group.Wait()
}
