package query

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"ledgersync/internal/platform/buildinfo"
	"ledgersync/internal/query/horizon"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/store/reader"
)

// maxSubentries is the protocol's limit for an account's trust lines, offers, signers and data entries together.
const maxSubentries = 1000

func writeRecord(writer *replyWriter, request *http.Request, record *horizon.Record) error {
	return writer.writeStored(append(record.AppendJSON(nil, horizon.GetBaseURL(request)), '\n'))
}

// serveOneRecord writes the record of selection, which has one ID.
func (h *Handler) serveOneRecord(ctx context.Context, writer *replyWriter, request *http.Request, selection horizon.Selection) error {
	sequence := selection.IDs.First.GetLedger()
	if err := h.requireHorizonLedger(ctx, sequence); err != nil {
		return err
	}
	ledger, err := h.readHorizonLedger(ctx, &selection, sequence)
	if err != nil {
		return err
	}
	for record, err := range ledger.ListRecords(selection) {
		if err != nil {
			return err
		}
		return writeRecord(writer, request, record)
	}
	return horizon.ErrNotFound
}

func (h *Handler) serveHorizonLedger(ctx context.Context, writer *replyWriter, request *http.Request) error {
	sequence, err := horizon.ParseLedgerID(request)
	if err != nil {
		return err
	}
	if sequence < horizon.FirstLedger {
		return horizon.ErrBeforeHistory
	}
	id := horizon.NewLedgerID(sequence)
	return h.serveOneRecord(ctx, writer, request, horizon.Selection{Collection: horizon.Ledgers, IDs: horizon.IDRange{First: id, Last: id}})
}

func (h *Handler) serveHorizonOperation(ctx context.Context, writer *replyWriter, request *http.Request) error {
	selection, err := horizon.ParseOperationRequest(request)
	if err != nil {
		return err
	}
	return h.serveOneRecord(ctx, writer, request, selection)
}

// findHorizonTransaction is Backend.FindTransaction, except that it fails if a ledger that the node lacks could change the answer.
func (h *Handler) findHorizonTransaction(ctx context.Context, hash chain.Hash) (*reader.Transaction, error) {
	known := h.backend.GetReportedLedger()
	found, err := h.backend.FindTransactionUpTo(ctx, hash, known)
	if !reader.DependsOnWatermark(found, err) {
		return found, err
	}
	end, lagError := h.confirmEndOfHistory(ctx)
	if end.Watermark.Ledger > known {
		found, err = h.backend.FindTransactionUpTo(ctx, hash, end.Watermark.Ledger)
	}
	switch {
	case lagError != nil && reader.DependsOnWatermark(found, err):
		return nil, lagError
	case errors.Is(err, reader.ErrNotFound):
		return nil, horizon.ErrNotFound
	default:
		return found, err
	}
}

func (h *Handler) serveHorizonTransaction(ctx context.Context, writer *replyWriter, request *http.Request) error {
	hash, err := horizon.ParseTransactionHash(request)
	if err != nil {
		return err
	}
	found, err := h.findHorizonTransaction(ctx, hash)
	if err != nil {
		return err
	}
	ledger, err := h.convertTransactions(found.Ledger, *found)
	if err != nil {
		return err
	}
	record, err := ledger.EncodeTransaction(hash)
	if err != nil {
		return err
	}
	return writeRecord(writer, request, record)
}

func (h *Handler) readHeader(ctx context.Context, sequence chain.Sequence) (archive.Header, error) {
	excerpt, err := h.backend.ReadExcerpt(ctx, sequence, ledgerview.Selection{})
	if err != nil {
		return archive.Header{}, err
	}
	return archive.ParseHeader(excerpt.Header)
}

// serveHorizonRoot also answers while the node is behind, since its fields say by how much.
func (h *Handler) serveHorizonRoot(ctx context.Context, writer *replyWriter, request *http.Request) error {
	identity, err := h.backend.GetIdentity()
	if err != nil {
		return err
	}
	end, err := h.backend.FindHistoryEnd(ctx)
	if err != nil {
		return err
	}
	root, latest := horizon.NewRoot(horizon.GetBaseURL(request)), end.Watermark.Ledger
	root.HorizonVersion = "ledgersync " + buildinfo.GetInfo().Version
	root.NetworkPassphrase = identity.Passphrase
	root.IngestSequence = uint32(latest)
	root.HorizonSequence = int32(latest)
	root.HorizonLatestClosedAt = time.Unix(end.Watermark.CloseTime, 0).UTC()
	root.HistoryElderSequence = int32(horizon.FirstLedger)
	root.CoreSequence = int32(max(latest, end.Target))
	if latest > 0 {
		header, err := h.readHeader(ctx, latest)
		if err != nil {
			return err
		}
		root.CurrentProtocolVersion = int32(header.Version)
	}
	return json.NewEncoder(writer).Encode(root)
}

// serveHorizonHealth gives the quorum as Horizon's database, and the coordinator as its stellar-core.
func (h *Handler) serveHorizonHealth(ctx context.Context, writer *replyWriter, _ *http.Request) error {
	end, err := h.backend.FindHistoryEnd(ctx)
	health := struct {
		HasQuorum      bool `json:"database_connected"`
		HasCoordinator bool `json:"core_up"`
		IsCurrent      bool `json:"core_synced"`
	}{err == nil, end.HasLeader, err == nil && end.Doubt == ""}
	if !health.IsCurrent {
		writer.Header().Set("Retry-After", "1")
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	return json.NewEncoder(writer).Encode(health)
}

// serveFeeStats computes the statistics once for each watermark, since wallets poll them.
func (h *Handler) serveFeeStats(ctx context.Context, writer *replyWriter, _ *http.Request) error {
	end, err := h.confirmEndOfHistory(ctx)
	if err != nil {
		return err
	}
	last := end.Watermark.Ledger
	caches := h.getCaches()
	if cached := caches.feeStats.Load(); cached != nil && cached.LastLedger == uint32(last) {
		return json.NewEncoder(writer).Encode(cached)
	}
	var stats horizon.FeeStats
	first := min(max(last+1, horizon.FirstLedger+horizon.FeeStatsLedgerCount)-horizon.FeeStatsLedgerCount, last)
	for sequence := first; sequence <= last; sequence++ {
		ledger, err := h.readHorizonLedger(ctx, &horizon.Selection{Collection: horizon.Ledgers}, sequence)
		if err == nil {
			err = stats.AddLedger(ledger)
		}
		if err != nil {
			return err
		}
	}
	resource := stats.Describe()
	caches.feeStats.Store(resource)
	return json.NewEncoder(writer).Encode(resource)
}

// describeStateFunc returns a resource of the account of request, as it is after ledger asOf.
type describeStateFunc func(ctx context.Context, request *http.Request, account [32]byte, asOf chain.Sequence) (any, error)

func (h *Handler) newStateRoute(describe describeStateFunc) horizonRoute {
	return horizonRoute{
		cost: costOfParallelReads,
		serveJSON: func(ctx context.Context, writer *replyWriter, request *http.Request) error {
			account, asOf, err := h.startStateReply(ctx, writer, request)
			if err != nil {
				return err
			}
			resource, err := describe(ctx, request, account, asOf)
			if err != nil {
				return err
			}
			return json.NewEncoder(writer).Encode(resource)
		},
		newEventSource: func(request *http.Request) (eventSource, error) { return h.newStateSource(request, describe) },
	}
}

// startStateReply returns the account of request and the latest ledger, which is the same in each attempt.
func (h *Handler) startStateReply(ctx context.Context, writer *replyWriter, request *http.Request) ([32]byte, chain.Sequence, error) {
	account, err := horizon.ParseAccountID(request)
	if asOf, isResumed := writer.resumePoint.(chain.Sequence); isResumed || err != nil {
		return account, asOf, err
	}
	end, err := h.confirmEndOfHistory(ctx)
	if err != nil {
		return account, 0, err
	}
	writer.Header().Set("Latest-Ledger", fmt.Sprint(end.Watermark.Ledger))
	writer.setResumePoint(end.Watermark.Ledger)
	return account, end.Watermark.Ledger, nil
}

func (h *Handler) describeHorizonAccount(ctx context.Context, request *http.Request, account [32]byte, asOf chain.Sequence) (any, error) {
	found, err := h.findBalanceEntries(ctx, [][32]byte{account}, asOf)
	if err != nil {
		return nil, err
	}
	entry, versions := found[account][0].Entry, found[account][1:]
	if entry == nil {
		return nil, horizon.ErrNotFound
	}
	for after, isFirst := uint64(0), true; isFirst || after != 0; isFirst = false {
		var data []entryVersion
		if data, after, err = h.readMembers(ctx, index.NewDataList(account), after, asOf, maxSubentries); err != nil {
			return nil, err
		}
		versions = append(versions, data...)
	}
	var subentries [][]byte
	for _, version := range versions {
		if version.Entry != nil {
			subentries = append(subentries, version.Entry)
		}
	}
	var modifiedAt *time.Time
	if sequence := getLastModified(entry); sequence >= horizon.FirstLedger {
		header, err := h.readHeader(ctx, sequence)
		if err != nil {
			return nil, err
		}
		modifiedAt = new(time.Unix(header.CloseTime, 0).UTC())
	}
	return horizon.DescribeAccount(horizon.GetBaseURL(request), entry, subentries, modifiedAt)
}

func (h *Handler) findDataEntry(ctx context.Context, request *http.Request, account [32]byte, asOf chain.Sequence) ([]byte, error) {
	name, err := horizon.ParseDataName(request)
	if err != nil {
		return nil, err
	}
	key, err := horizon.EncodeDataKey(account, name)
	if err != nil {
		return nil, err
	}
	entry, err := h.findEntry(ctx, key, asOf)
	if err == nil && entry == nil {
		err = horizon.ErrNotFound
	}
	return entry, err
}

func (h *Handler) describeHorizonData(ctx context.Context, request *http.Request, account [32]byte, asOf chain.Sequence) (any, error) {
	entry, err := h.findDataEntry(ctx, request, account, asOf)
	if err != nil {
		return nil, err
	}
	resource, _, err := horizon.DescribeData(entry)
	return resource, err
}

func (h *Handler) serveRawData(ctx context.Context, writer *replyWriter, request *http.Request) error {
	account, asOf, err := h.startStateReply(ctx, writer, request)
	if err != nil {
		return err
	}
	entry, err := h.findDataEntry(ctx, request, account, asOf)
	if err != nil {
		return err
	}
	_, value, err := horizon.DescribeData(entry)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", horizon.MediaRaw)
	return writer.writeStored(value)
}
