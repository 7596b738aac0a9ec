package worker

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestChunkTakesMetaFromTheNetworkWithoutAMetaSource(t *testing.T) {
	for retentionLedgers, expected := range map[int]protocol.Outcome{300: protocol.OutcomeDone, 64: protocol.OutcomeUnsupported} {
		t.Run(string(expected), func(t *testing.T) {
			f := newFixture(t, 300)
			f.settings.Identity.Engine = engine.NameMeta
			f.startNetwork(retentionLedgers)
			f.startWorker()
			f.waitForResult(f.assignLease(protocol.Lease{Kind: protocol.LeaseReplay, Range: chain.Range{First: 128, Last: 255}, Anchors: f.anchors}), expected)
		})
	}
}

func TestFollowerTakesMetaFromAnotherEndpointThanOneWithAWrongCopy(t *testing.T) {
	f := newFixture(t, 300)
	f.settings.Identity.Engine = engine.NameMeta
	live, field := f.startNetwork(300), regexp.MustCompile(`"metadataXdr":"([^"]*)"`)
	var changeCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		request.Header.Del("Accept-Encoding")
		recorder := httptest.NewRecorder()
		live.ServeHTTP(recorder, request)
		_, _ = response.Write(field.ReplaceAllFunc(recorder.Body.Bytes(), func(match []byte) []byte {
			var meta xdr.LedgerCloseMeta
			if xdr.SafeUnmarshalBase64(string(field.FindSubmatch(match)[1]), &meta) != nil || meta.CountTransactions() == 0 {
				return match
			}
			changes := meta.FeeProcessing(0)
			changes[len(changes)-1].Updated.Data.Account.Balance++
			changeCount.Add(1)
			encoded, _ := xdr.MarshalBase64(meta)
			return []byte(`"metadataXdr":"` + encoded + `"`)
		}))
	}))
	t.Cleanup(server.Close)
	f.settings.NetworkURLs = append([]string{server.URL}, f.settings.NetworkURLs...)
	f.startWorker()
	f.waitForUploaded(f.assignFollow(256), 300)
	requireEqual(t, "the first endpoint has served wrong meta", true, changeCount.Load() > 0)
}

// Only the read of the input reports a part. The engine would first wait for a second transient timeout.
func TestLakeOutageInTheUpgradeCheckpointFailsTheReadOfTheInput(t *testing.T) {
	f := newFixture(t, 63)
	f.chain = generatortest.GenerateFrom(t, generatortest.NewContractParameters(127, 1))
	anchors, err := archive.LoadAnchors(f.chain.TrustedHashesPath, nil)
	require.NoError(t, err)
	lake := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(lake.Close)
	f.settings.Identity.Passphrase, f.settings.TransientTimeout = f.chain.Manifest.Passphrase, time.Millisecond
	f.settings.MetaSources = []protocol.MirrorConfig{{URL: lake.URL}}
	f.startWorker()
	id := f.assignLease(protocol.Lease{Kind: protocol.LeaseReplay, Range: chain.Range{First: 1, Last: 63}, Anchors: anchors[:1]})
	result := f.waitForResult(id, protocol.OutcomeNoGoodCopy)
	requireEqual(t, "part", &protocol.Part{Kind: protocol.PartContent, Anchor: anchors[0]}, result.Part)
}
