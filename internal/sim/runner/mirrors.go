package runner

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/cluster"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/scenario"
)

var controlClient = &http.Client{Timeout: time.Minute, Transport: &http.Transport{DisableKeepAlives: true}}

// mirrorProcesses is one "sim mirror" child for each mirror of a scenario. A
// child with few threads needs a quarter of the CPU time per request that a server in this process would.
type mirrorProcesses struct {
	urls  []string
	stops []func()
}

// start starts the mirrors. overlays has the directory of each one's fork or live checkpoints, or "".
func (m *mirrorProcesses) start(description scenario.Scenario, workDirectory, archiveDirectory string, overlays []string) error {
	description.Mirrors = slices.Clone(description.Mirrors)
	for index := range description.Mirrors {
		description.Mirrors[index].ForkFrom = nil // its overlay is the fork
	}
	scenarioPath := filepath.Join(workDirectory, "mirrors.json")
	content, err := json.Marshal(description)
	if err == nil {
		err = os.WriteFile(scenarioPath, content, 0o644)
	}
	if err != nil {
		return err
	}
	m.urls, m.stops = make([]string, len(overlays)), make([]func(), len(overlays))
	var group errgroup.Group
	for index, overlay := range overlays {
		group.Go(func() (err error) {
			m.urls[index], m.stops[index], err = cluster.StartServer("sim", "mirror",
				"--data", archiveDirectory, "--overlay", overlay, "--scenario", scenarioPath, "--index", strconv.Itoa(index))
			return err
		})
	}
	return group.Wait()
}

func (m *mirrorProcesses) stop() {
	for _, stop := range m.stops {
		if stop != nil {
			stop()
		}
	}
}

func (m *mirrorProcesses) readCounters() ([]mirrorserver.Counters, error) {
	counters := make([]mirrorserver.Counters, len(m.urls))
	for index, url := range m.urls {
		response, err := controlClient.Get(url + mirrorserver.ControlPrefix + "counters")
		if err == nil {
			err = json.NewDecoder(response.Body).Decode(&counters[index])
			response.Body.Close()
		}
		if err != nil {
			return nil, fmt.Errorf("read the counters of mirror-%d: %w", index, err)
		}
	}
	return counters, nil
}

func (m *mirrorProcesses) repair(index int) error {
	response, err := controlClient.Post(m.urls[index]+mirrorserver.ControlPrefix+"repair", "", nil)
	if err != nil {
		return fmt.Errorf("repair mirror-%d: %w", index, err)
	}
	return response.Body.Close()
}
