package runner

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/command/cluster"
)

// StartMirrors starts one "sim mirror" child for all mirrors with the same overlay. Most CPU
// time of a request is for waking idle threads, so a few busy ones are cheapest (journal/mirror-simulation.md).
func (localBackend) StartMirrors(_ context.Context, spec MirrorSpec) (urls []string, stop func(), err error) {
	urls = make([]string, len(spec.Overlays))
	stops := make([]func(), len(spec.Overlays))
	stop = func() {
		for _, stopChild := range stops {
			if stopChild != nil {
				stopChild()
			}
		}
	}
	description := *spec.Scenario
	description.Mirrors = slices.Clone(description.Mirrors)
	for index := range description.Mirrors {
		description.Mirrors[index].ForkFrom = nil // its overlay is the fork
	}
	scenarioPath := filepath.Join(spec.WorkDirectory, "mirrors.json")
	content, err := json.Marshal(description)
	if err == nil {
		err = os.WriteFile(scenarioPath, content, 0o644)
	}
	if err != nil {
		return nil, stop, err
	}
	indexesByOverlay := map[string][]int{}
	for index, overlay := range spec.Overlays {
		indexesByOverlay[overlay] = append(indexesByOverlay[overlay], index)
	}
	var group errgroup.Group
	for overlay, indexes := range indexesByOverlay {
		arguments := []string{"sim", "mirror", "--data", spec.ArchiveDirectory, "--overlay", overlay, "--lake", spec.LakeDirectory}
		arguments = append(arguments, "--scenario", scenarioPath)
		for _, index := range indexes {
			arguments = append(arguments, "--index", strconv.Itoa(index))
		}
		group.Go(func() (err error) {
			var line string
			line, stops[indexes[0]], err = cluster.StartServer(arguments...)
			for urlIndex, url := range strings.Fields(line) {
				urls[indexes[urlIndex]] = url
			}
			return err
		})
	}
	return urls, stop, group.Wait()
}
