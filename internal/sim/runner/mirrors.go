package runner

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/sim/mirrorserver"
)

// mirrorSet is the running mirrors of a scenario.
type mirrorSet struct {
	lakeDirectory string // empty without a lake
	urls          []string
}

// requestURL sends a request without a body on a connection of its own. It decodes the reply into reply unless that is nil.
func requestURL(ctx context.Context, method, url string, reply any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := (&http.Client{Timeout: time.Minute, Transport: httpclient.NewTransport()}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if reply == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(reply)
}

func (m *mirrorSet) readCounters(ctx context.Context) ([]mirrorserver.Counters, error) {
	counters := make([]mirrorserver.Counters, len(m.urls))
	for index, url := range m.urls {
		if err := requestURL(ctx, http.MethodGet, url+mirrorserver.ControlPrefix+"counters", &counters[index]); err != nil {
			return nil, fmt.Errorf("read the counters of mirror-%d: %w", index, err)
		}
	}
	return counters, nil
}

func (m *mirrorSet) repair(ctx context.Context, index int) error {
	if err := requestURL(ctx, http.MethodPost, m.urls[index]+mirrorserver.ControlPrefix+"repair", nil); err != nil {
		return fmt.Errorf("repair mirror-%d: %w", index, err)
	}
	return nil
}
