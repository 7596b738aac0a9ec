package query

import (
	"context"
	"maps"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"ledgersync/internal/query/statuspage"
	"ledgersync/internal/wire/nodemetrics"
	"ledgersync/internal/wire/protocol"
)

// costOfAudit is that of one page of the audit report's long lists.
var costOfAudit = memoryCost{sizeBytes: 16 << 20, isStream: true}

func (h *Handler) addReportRoutes() {
	h.handleAdmitted("GET /v1/audit", costOfAudit, h.serveAudit)
	h.handleJSON("GET /v1/timeline", costOfStatus, h.getTimeline)
	h.handle("GET /metrics", h.serveMetrics)
	h.mux.HandleFunc("GET /{$}", h.servePage)
}

// servePage allows any parameter: the page has no data, and mail and chat programs add their own to a shared link.
func (h *Handler) servePage(writer http.ResponseWriter, request *http.Request) {
	if err := h.admitParameters(request, slices.Collect(maps.Keys(request.URL.Query()))); err != nil {
		writeError(writer, err)
		return
	}
	statuspage.WritePage(writer, http.StatusOK)
}

func (h *Handler) serveAudit(_ context.Context, writer *replyWriter, request *http.Request) error {
	startJSON(writer, http.StatusOK)
	return h.backend.WriteAuditReport(request.Context(), writer)
}

func (h *Handler) getTimeline(ctx context.Context, _ *http.Request) (any, error) {
	return h.backend.GetTimeline(ctx)
}

// serveMetrics exports the metrics of the node and none of this process, because
// consecutive requests to one endpoint may reach different stores.
func (h *Handler) serveMetrics(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), h.options.RequestTimeout)
	defer cancel()
	registry := prometheus.NewRegistry()
	hasQuorum := promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "ledgersync_query_has_quorum", Help: "1 if a coordinator quorum confirmed the status. The node's metrics are absent otherwise.",
	})
	if status, err := h.backend.GetStatus(ctx); err == nil {
		hasQuorum.Set(1)
		registry.MustRegister(nodemetrics.NewCollector(func() *protocol.Status { return status }))
	}
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
}

// InstrumentHandler returns h with a histogram of its requests, which it registers.
func InstrumentHandler(h *Handler, registerer prometheus.Registerer) http.Handler {
	durations := promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name: "ledgersync_store_query_duration_seconds", Help: "Time to answer a request on the query port.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 4, 9),
	}, []string{"route", "code"})
	// The mux sets Pattern, so the label has one value per route.
	return promhttp.InstrumentHandlerDuration(durations, h, promhttp.WithLabelFromRequest("route", func(request *http.Request) string { return request.Pattern }))
}
