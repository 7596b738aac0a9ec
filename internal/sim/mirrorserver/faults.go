package mirrorserver

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
)

const htmlPage = "<!DOCTYPE html>\n<html><head><title>Maintenance</title></head><body><h1>This site is unavailable</h1><script>document.title = 'Retry later'</script></body></html>\n"

// noGoodCopyFaults are assigned to the mirrors in turn, so that their reasons differ.
var noGoodCopyFaults = []scenario.FaultKind{
	scenario.FaultBitFlip, scenario.FaultMissing, scenario.FaultTruncated, scenario.FaultHTML200, scenario.FaultEmpty,
}

// selectFault returns the kind whose fraction covers point, a number in [0, 1), or "".
func selectFault(fractions map[scenario.FaultKind]float64, kinds []scenario.FaultKind, point float64) scenario.FaultKind {
	for _, kind := range kinds {
		if point -= fractions[kind]; point < 0 {
			return kind
		}
	}
	return ""
}

// hashPath returns the number that decides the permanent fault of a file and its details.
func (s *Server) hashPath(path string) uint64 {
	return xxhash.Sum64String(fmt.Sprintf("%d/%d/%s", s.options.Seed, s.options.Index, path))
}

// getPermanentFault returns the fault of a file, or "", and the counter that it increments.
func (s *Server) getPermanentFault(path string) (fault, counter scenario.FaultKind) {
	shard := s.options.Mirror.MissingShard
	switch {
	case s.isRepaired.Load(), path == LakePrefix+sep54.ConfigPath: // A bad manifest would only remove the lake.
		return "", ""
	case slices.Contains(s.options.NoGoodCopy, path):
		return noGoodCopyFaults[s.options.Index%len(noGoodCopyFaults)], CounterNoGoodCopy
	case shard != nil && xxhash.Sum64String(path)%uint64(shard[1]) == uint64(shard[0]):
		return scenario.FaultMissing, CounterMissingShard
	}
	fault = selectFault(s.options.Mirror.Faults, scenario.PermanentFaults, float64(s.hashPath(path)>>11)/(1<<53))
	return fault, fault
}

// claimShadows returns file, with a pending merge if it is the state file before one of Options.NoGoodCopyCurrs. No hash covers that field.
func (s *Server) claimShadows(path string, file *content) (*content, error) {
	for _, position := range s.options.NoGoodCopyCurrs {
		if path != archive.GetCheckpointPath(archive.CategoryHistory, position.Checkpoint-chain.CheckpointLedgers) {
			continue
		}
		data, err := file.readAll()
		if err != nil {
			return nil, err
		}
		state, err := archive.ParseState(data)
		if err != nil {
			return nil, err
		}
		if next := &state.Levels[position.Level].Next; next.State == archive.NextClear {
			*next = archive.Next{State: archive.NextOutput, Output: state.Levels[position.Level].Curr}
		}
		file = newMemoryContent(state.Encode())
	}
	return file, nil
}

// serveFile sends an existing file with its permanent fault. If it returns an
// error, nothing was sent.
func (s *Server) serveFile(reply *response, file *content) error {
	file, err := s.claimShadows(reply.path, file)
	if err != nil {
		return err
	}
	fault, counter := s.getPermanentFault(reply.path)
	isCompressed := strings.HasSuffix(reply.path, ".gz")
	header := reply.Header()
	contentType := "application/json"
	if isCompressed {
		contentType = "application/x-gzip"
	}
	switch fault {
	case "":
	case scenario.FaultMissing:
		reply.recordFault(counter)
		return fs.ErrNotExist
	case scenario.FaultHTML200, scenario.FaultHTML403, scenario.FaultHTML500:
		reply.recordFault(counter)
		header.Set("Content-Type", "text/html")
		reply.WriteHeader(map[scenario.FaultKind]int{
			scenario.FaultHTML200: http.StatusOK, scenario.FaultHTML403: http.StatusForbidden, scenario.FaultHTML500: http.StatusInternalServerError,
		}[fault])
		_, _ = io.WriteString(reply, htmlPage) // fails only if the client is gone
		return nil
	case scenario.FaultRedirect:
		if !reply.isRedirected {
			reply.recordFault(counter)
			// The location is relative, so that it also works behind a path prefix.
			header.Set("Location", strings.Repeat("../", strings.Count(reply.path, "/"))+redirectPrefix+reply.path)
			reply.WriteHeader(http.StatusFound)
			return nil
		}
	case scenario.FaultContentEncoding:
		if isCompressed {
			reply.recordFault(counter)
			header.Set("Content-Encoding", "gzip")
		}
	case scenario.FaultGzipBomb:
		if isCompressed {
			reply.recordFault(counter)
			header.Set("Content-Type", contentType)
			for err := error(nil); err == nil && reply.request.Method == http.MethodGet; {
				_, err = reply.Write(getBombMember())
			}
			return nil
		}
	default:
		mutated, err := s.mutateFile(reply, file, fault)
		if err == nil {
			reply.recordFault(counter)
			file = mutated
		} else if !errors.Is(err, errNotApplicable) {
			return err
		}
	}
	header.Set("Content-Type", contentType)
	if reply.file.Category == "" {
		header.Set("Cache-Control", "no-cache") // the root state
	} else {
		header.Set("Etag", fmt.Sprintf(`"%x-%x"`, xxhash.Sum64String(string(fault)+reply.path), file.sizeBytes))
	}
	http.ServeContent(reply, reply.request, "", time.Time{}, file.reader)
	return nil
}
