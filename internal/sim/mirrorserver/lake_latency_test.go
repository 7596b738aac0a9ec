package mirrorserver_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
)

func TestLakeHasItsOwnLatencyAndByteCount(t *testing.T) {
	generated := generatortest.GenerateFrom(t, generatortest.NewContractParameters(70, 1))
	description := &scenario.Scenario{Mirrors: []scenario.Mirror{{LatencyMilliseconds: 5}}, Lake: &scenario.Lake{LatencyMilliseconds: 50}}
	options := mirrorserver.NewOptions(description, 0, generated.ArchiveDirectory)
	options.LakeDirectory = generated.LakeDirectory
	synctest.Test(t, func(t *testing.T) {
		server, err := mirrorserver.New(options)
		if err != nil {
			t.Fatal(err)
		}
		defer server.Close()
		fetchSize := func(path string, expectedLatency time.Duration) int64 {
			start, reply := time.Now(), httptest.NewRecorder()
			server.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/"+path, nil))
			if actual := time.Since(start); reply.Code != http.StatusOK || actual != expectedLatency {
				t.Errorf("%s: expected status 200 after %s, actual %d after %s", path, expectedLatency, reply.Code, actual)
			}
			return int64(reply.Body.Len())
		}
		archiveBytes := fetchSize(archive.GetCheckpointPath(archive.CategoryLedger, 63), 5*time.Millisecond)
		lakeBytes := fetchSize(mirrorserver.LakePrefix+generator.GetContractLakeConfig("").GetPath(63), 50*time.Millisecond)
		if actual := server.GetCounters(); actual.LakeBytes != lakeBytes || actual.BodyBytes != archiveBytes+lakeBytes {
			t.Errorf("expected %d lake bytes of %d body bytes, actual %+v", lakeBytes, archiveBytes+lakeBytes, actual)
		}
		if actual := server.GetCounters(); actual.GzipRequests != 1 {
			t.Errorf("GzipRequests: expected 1 of 2 requests, actual %+v", actual)
		}
	})
}
