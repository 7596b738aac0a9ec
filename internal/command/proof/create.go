package proof

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/nodeclient"
)

// parallelFetchCount is the number of header files in flight.
const parallelFetchCount = 16

// ErrInvalidAnchor reports an anchor below the transaction's ledger.
var ErrInvalidAnchor = errors.New("invalid anchor")

// Summary describes a written proof.
type Summary struct {
	Ledger chain.Sequence // of the transaction
	Anchor chain.Anchor   // as the node states it
}

// Create writes the proof of a transaction up to ledger anchor or, if that is 0,
// to the next checkpoint. It checks what the node sends as Verify does.
func Create(ctx context.Context, client *nodeclient.Client, hash chain.Hash, anchor chain.Sequence, output io.Writer) (Summary, error) {
	claimed, err := fetchSubject(ctx, client, hash)
	if err != nil {
		return Summary{}, err
	}
	summary := Summary{claimed.ledger.Sequence, chain.Anchor{Ledger: claimed.ledger.Sequence, Hash: claimed.ledger.Hash}}
	if anchor == 0 {
		anchor = summary.Ledger.Checkpoint()
	} else if anchor < summary.Ledger {
		return summary, fmt.Errorf("%w: ledger %d is below the transaction's ledger %d", ErrInvalidAnchor, anchor, summary.Ledger)
	}
	if _, err := client.GetHeader(ctx, anchor); isStatus(err, http.StatusConflict) {
		return summary, fmt.Errorf("the anchor, ledger %d, is not synced yet; wait, or set --anchor to a synced ledger from %d: %w", anchor, summary.Ledger, err)
	} else if err != nil {
		return summary, err
	}
	buffered := bufio.NewWriterSize(output, 256<<10)
	_, err = buffered.Write(claimed.encode())
	for err == nil && summary.Anchor.Ledger < anchor {
		var headers []chain.Ledger
		headers, err = fetchHeaders(ctx, client, chain.Range{First: summary.Anchor.Ledger + 1, Last: anchor})
		for index := 0; err == nil && index < len(headers); index++ {
			if summary.Anchor, err = checkLink(summary.Anchor, &headers[index]); err == nil {
				_, err = buffered.Write(archive.AppendRecord(buffered.AvailableBuffer(), headers[index].Header))
			}
		}
	}
	if err != nil {
		return summary, err
	}
	return summary, buffered.Flush()
}

func isStatus(err error, statusCode int) bool {
	failure, isReply := errors.AsType[*nodeclient.StatusError](err)
	return isReply && failure.StatusCode == statusCode
}

func fetchSubject(ctx context.Context, client *nodeclient.Client, hash chain.Hash) (*subject, error) {
	var transaction struct {
		Ledger chain.Sequence `json:"ledger"`
	}
	var records struct {
		Header       []byte `json:"header_xdr"`
		Transactions []byte `json:"transactions_xdr"`
		Results      []byte `json:"results_xdr"`
	}
	if err := client.GetJSON(ctx, "/v1/transactions/"+hash.String(), &transaction); err != nil {
		return nil, err
	}
	if err := client.GetJSON(ctx, fmt.Sprintf("/v1/ledgers/%d", transaction.Ledger), &records); err != nil {
		return nil, err
	}
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	claimed := &subject{passphrase: status.Identity.Passphrase, hash: hash}
	if claimed.ledger, err = archive.NewLedger(records.Header); err == nil {
		claimed.ledger.Transactions, claimed.ledger.Results = records.Transactions, records.Results
		_, err = claimed.describe()
	}
	if err != nil {
		return nil, fmt.Errorf("ledger %d from the node: %w", transaction.Ledger, err)
	}
	return claimed, nil
}

// fetchHeaders returns the headers of the first few checkpoints of ledgers.
func fetchHeaders(ctx context.Context, client *nodeclient.Client, ledgers chain.Range) (headers []chain.Ledger, err error) {
	var parts [parallelFetchCount][]chain.Ledger
	group, ctx := errgroup.WithContext(ctx)
	for index := 0; index < len(parts) && ledgers.Count() > 0; index++ {
		part := chain.Range{First: ledgers.First, Last: min(ledgers.First.Checkpoint(), ledgers.Last)}
		ledgers.First = part.Last + 1
		group.Go(func() (err error) {
			parts[index], err = fetchCheckpointHeaders(ctx, client, part)
			return err
		})
	}
	err = group.Wait()
	return slices.Concat(parts[:]...), err
}

// fetchCheckpointHeaders reads the archive's header file or, for a checkpoint that is not complete, each ledger.
func fetchCheckpointHeaders(ctx context.Context, client *nodeclient.Client, ledgers chain.Range) (headers []chain.Ledger, err error) {
	checkpoint := ledgers.First.Checkpoint()
	err = client.Get(ctx, "/archive/"+archive.GetCheckpointPath(archive.CategoryLedger, checkpoint), func(body io.Reader) (err error) {
		content := archive.NewDecompressor(body)
		defer content.Close()
		headers, err = archive.ReadHeaders(content, checkpoint, nil)
		return err
	})
	if err == nil {
		return headers[ledgers.First-headers[0].Sequence:][:ledgers.Count()], nil
	} else if !isStatus(err, http.StatusNotFound) {
		return nil, err
	}
	for sequence := ledgers.First; sequence <= ledgers.Last; sequence++ {
		header, err := client.GetHeader(ctx, sequence)
		if err != nil {
			return nil, err
		}
		headers = append(headers, header.Ledger)
	}
	return headers, nil
}
