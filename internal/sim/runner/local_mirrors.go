package runner

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/scenario"
)

var controlClient = &http.Client{Timeout: time.Minute, Transport: &http.Transport{DisableKeepAlives: true}}

// mirrorProcesses is one "sim mirror" child for all mirrors with the same overlay. Most CPU
// time of a request is for waking idle threads, so a few busy ones are cheapest (journal/mirror-simulation.md).
type mirrorProcesses struct {
	lakeDirectory string // empty without a lake
	urls          []string
	stops         []func()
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
	indexesByOverlay := map[string][]int{}
	for index, overlay := range overlays {
		indexesByOverlay[overlay] = append(indexesByOverlay[overlay], index)
	}
	m.urls, m.stops = make([]string, len(overlays)), make([]func(), len(overlays))
	var group errgroup.Group
	for overlay, indexes := range indexesByOverlay {
		arguments := []string{"sim", "mirror", "--data", archiveDirectory, "--overlay", overlay, "--lake", m.lakeDirectory, "--scenario", scenarioPath}
		for _, index := range indexes {
			arguments = append(arguments, "--index", strconv.Itoa(index))
		}
		group.Go(func() (err error) {
			var line string
			line, m.stops[indexes[0]], err = cluster.StartServer(arguments...)
			for urlIndex, url := range strings.Fields(line) {
				m.urls[indexes[urlIndex]] = url
			}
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
