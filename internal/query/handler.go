// Package query serves the public, read-only HTTP API of a node: /v1/, Stellar
// RPC at /rpc, Horizon's API at /horizon, the history archive at /archive/, the status page, metrics and the
// probes. docs/api.md is its reference. Stored XDR is copied into replies without being decoded.
package query

import (
	"cmp"
	"context"
	_ "embed" // openapi.json
	"io"
	"iter"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/engine"
	"ledgersync/internal/platform/admission"
	"ledgersync/internal/query/access"
	"ledgersync/internal/query/verifyapi"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

const (
	defaultRequestTimeout = 10 * time.Second
	defaultMaxPageBytes   = 16 << 20
	// maxReadyLagLedgers is how far a following node may be behind the tip for /readyz to succeed.
	maxReadyLagLedgers = 12
	// maxRepairLagLedgers, a day, replaces it while a gap stops the watermark. It tells a repair from a first sync.
	maxRepairLagLedgers = 17_280

	maxRequestBodyBytes = 512 << 10
	maxRequestURIBytes  = 4 << 10
	defaultPageSize     = 50
	maxPageSize         = 200

	maxParallelReads = 16 // within one request
)

//go:embed openapi.json
var openAPIDescription []byte

// Backend reads the data of the whole cluster. Its methods have the contracts
// of *reader.Reader, which implements it.
type Backend interface {
	verifyapi.Checker
	GetIdentity() (protocol.Identity, error)
	GetStatus(ctx context.Context) (*protocol.Status, error)
	GetTimeline(ctx context.Context) (*protocol.Timeline, error)
	WriteAuditReport(ctx context.Context, output io.Writer) error
	GetWatermark(ctx context.Context) (protocol.WatermarkReply, error)
	FindHistoryEnd(ctx context.Context) (reader.HistoryEnd, error)
	GetCondition(ctx context.Context) (protocol.WatermarkReply, error)
	GetReportedLedger() chain.Sequence
	GetContentGeneration() uint64
	GetLargestLedgerBytes() int64
	CheckSynced(ctx context.Context, sequence chain.Sequence) error
	ReadLedger(ctx context.Context, sequence chain.Sequence) (*reader.Ledger, error)
	ReadExcerpt(ctx context.Context, sequence chain.Sequence, selection ledgerview.Selection) (*reader.Excerpt, error)
	ReadLedgers(ctx context.Context, ledgers chain.Range) iter.Seq2[*reader.Ledger, error]
	ReadAllLedgers(ctx context.Context, ledgers chain.Range) iter.Seq2[*reader.Ledger, error]
	GetContentDigest(ctx context.Context, ledger *reader.Ledger) (chain.Hash, error)
	FindLedgerByTime(ctx context.Context, unixSeconds int64, last chain.Sequence) (chain.Sequence, error)
	FindTransaction(ctx context.Context, hash chain.Hash) (*reader.Transaction, error)
	FindTransactionUpTo(ctx context.Context, hash chain.Hash, last chain.Sequence) (*reader.Transaction, error)
	SearchLedgers(ctx context.Context, key index.Key, within chain.Range, order index.Order, batchSize int) iter.Seq2[chain.Sequence, error]
	SearchUnion(ctx context.Context, keys []index.Key, within chain.Range, order index.Order, batchSize int) iter.Seq2[chain.Sequence, error]
	SearchMembers(ctx context.Context, list index.List, after uint64, asOf chain.Sequence, limit int) ([]index.Candidate, uint64, error)
	CountMembers(ctx context.Context, list index.List, within chain.Range) (int, error)
	ReadMembers(ctx context.Context, list index.List, after uint64, asOf chain.Sequence,
		limit, parallelCount int) ([]reader.EntryVersion, uint64, error)
	SearchNewestAfterGap(ctx context.Context, keys []index.KeySet, asOf chain.Sequence) (map[index.Key]chain.Sequence, chain.Sequence, error)
	SearchNewest(ctx context.Context, keySets []index.KeySet, asOf chain.Sequence) (map[index.Key]chain.Sequence, error)
	ReadBalances(ctx context.Context, selections []reader.BalanceSelection) ([]reader.EntryVersion, error)
	SearchHolders(ctx context.Context, asset ledgerview.Asset, after index.Holder, asOf chain.Sequence, limit int) ([]index.Holder, error)
	SelectHeldAssets(ctx context.Context, assets []ledgerview.Asset, asOf chain.Sequence) ([]ledgerview.Asset, error)
	OpenArchiveFile(ctx context.Context, file archive.File, access reader.Access) (*reader.File, error)
}

// Options configures a Handler. A zero field selects its default.
type Options struct {
	// Guard has the tokens and the access log.
	Guard access.Guard
	// CloneHandler, if not nil, serves the stored files to clones and backups.
	CloneHandler http.Handler
	// RequestTimeout bounds the time to compute a reply. The default is 10 s.
	RequestTimeout time.Duration
	// MaxPageBytes ends a page once its XDR reaches this size. The default is 16 MiB.
	MaxPageBytes int
	// MemoryBytes is the budget of all requests in progress. The default is GetDefaultMemoryBytes.
	MemoryBytes int64
	// MinConcurrentRequests of each class are never refused for load. The default is 16 for each core, and at least 64.
	MinConcurrentRequests int
	// CORSOrigins lists the origins, or "*", that may call /rpc and /horizon from a browser.
	CORSOrigins []string
}

// Handler is the public API. It is safe for concurrent use. The server that
// runs it limits the size of request headers and the time to read them.
type Handler struct {
	backend Backend
	options Options
	mux     router
	// rpcMethods is a field because one of the methods lists them, which the variable's initializer may not do.
	rpcMethods map[string]rpcMethod
	// pageDuration is the time after which a scan ends its page.
	pageDuration time.Duration

	genesisEntry atomic.Pointer[[]byte] // computed on first use
	caches       *reader.GenerationCache[derivedCaches]
	feed         ledgerFeed

	// limiters has an *admission.Limiter for each class of requests, so that costly ones do not exclude cheap ones.
	limiters                                       sync.Map
	memory, streamMemory, bodyMemory, parserMemory *admission.Budget
}

// NewHandler returns the API over backend.
func NewHandler(backend Backend, options Options) *Handler {
	options.RequestTimeout = cmp.Or(options.RequestTimeout, defaultRequestTimeout)
	options.MaxPageBytes = cmp.Or(options.MaxPageBytes, defaultMaxPageBytes)
	options.MinConcurrentRequests = cmp.Or(options.MinConcurrentRequests, getDefaultMinConcurrentRequests())
	options.MemoryBytes = cmp.Or(options.MemoryBytes, GetDefaultMemoryBytes())
	h := &Handler{
		backend: backend, options: options, pageDuration: options.RequestTimeout / 2, rpcMethods: rpcMethods,
		memory: admission.NewBudget(options.MemoryBytes), streamMemory: admission.NewBudget(options.MemoryBytes),
		bodyMemory: admission.NewBudget(bodyMemoryBytes), parserMemory: admission.NewBudget(bodyMemoryBytes),
	}
	h.caches = reader.NewGenerationCache(func() *derivedCaches { return newDerivedCaches(options.MemoryBytes) })
	h.handleJSON("GET /v1/status", costOfStatus, h.getStatus)
	h.handleJSON("GET /v1/watermark", costOfStatus, h.getWatermark)
	h.handleJSON("GET /v1/ledgers/{sequence}", costOfLedger, h.getLedger)
	h.handleJSON("GET /v1/transactions/{hash}", costOfLedger, h.getTransaction, "account")
	h.handleJSON("GET /v1/accounts/{id}", costOfParallelReads, h.getAccount, "ledger", "at")
	h.handleJSON("GET /v1/accounts/{id}/transactions", costOfParallelReads, h.getAccountTransactions,
		"from", "to", "from_time", "to_time", "order", "limit", "cursor", "movements")
	h.handleJSON("GET /readyz", costOfStatus, h.getReadiness)
	h.handle("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, probeReply{"ok"})
	})
	h.handle("GET /v1/openapi.json", func(writer http.ResponseWriter, _ *http.Request) {
		startJSON(writer, http.StatusOK)
		_, _ = writer.Write(openAPIDescription) // fails only if the client has gone
	})
	h.handle("POST /rpc", acceptClassicEvents(h.serveRPC), classicEventsParameter)
	h.handle("POST /rpc/{$}", acceptClassicEvents(h.serveRPC), classicEventsParameter)
	h.handleAdmitted("GET /v1/meta", costOfScan, h.serveMeta, "from", "to")
	h.handleAdmitted("GET /archive/{path...}", costOfArchiveFile, h.serveArchive, archive.CacheBypassParameter)
	checks := verifyapi.NewHandler(backend)
	h.handle("GET "+verifyapi.SegmentsPath, checks.ServeHTTP, "from", "to")
	h.handle("GET "+verifyapi.PathPrefix, checks.ServeHTTP)
	h.addReportRoutes()
	h.addAuditRoutes()
	h.addCloneRoutes()
	h.addHorizonRoutes()
	h.mux.HandleFunc("/", serveUnknownRoute)
	return h
}

func (h *Handler) ServeHTTP(output http.ResponseWriter, request *http.Request) {
	writer, isComplete := h.beginExchange(output, request), false
	defer func() { writer.End(isComplete) }()
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	switch {
	case len(request.RequestURI) > maxRequestURIBytes:
		failure := newArgumentError("request URI has %d bytes, the limit is %d", len(request.RequestURI), maxRequestURIBytes)
		writeRefusal(writer, request, failure)
	case h.applyCORS(writer, request):
	default:
		h.mux.serveExchange(writer, request)
	}
	isComplete = true
}

func serveUnknownRoute(writer http.ResponseWriter, request *http.Request) {
	allowed := "GET, HEAD"
	if request.URL.Path == "/rpc" || request.URL.Path == "/v1/balances" {
		allowed = http.MethodPost
	} else if request.Method == http.MethodGet || request.Method == http.MethodHead {
		writeError(writer, newNotFoundError("path %.200q does not exist", request.URL.Path))
		return
	}
	writer.Header().Set("Allow", allowed)
	failure := newArgumentError("method %.20q is not allowed for path %.200q, expected %s", request.Method, request.URL.Path, allowed)
	failure.statusCode = http.StatusMethodNotAllowed
	writeError(writer, failure)
}

func (h *Handler) getNetworkID() (chain.Hash, error) {
	identity, err := h.backend.GetIdentity()
	return archive.ComputeNetworkID(identity.Passphrase), err
}

// requireMeta refuses a query that the node's engine cannot answer.
func (h *Handler) requireMeta(query string) error {
	identity, err := h.backend.GetIdentity()
	if err == nil && !engine.GetCapabilities(identity.Engine).Has(chain.CapabilityMeta) {
		return newArgumentError("%s needs ledger meta, which a node synced with --engine none does not have", query)
	}
	return err
}
