package query

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"runtime"
	"strings"
	"time"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/store/reader"
)

const (
	// maxOpenBytes is the memory of one file that is compressed on request: 32 MiB in a buffer that doubles.
	maxOpenBytes = 64 << 20
	// downloadBytesLimit caps Handler.maxDownloadBytes.
	downloadBytesLimit = 512 << 20
)

// limitArchiveMemory gives a quarter of memoryBytes to the files that are being
// compressed and an eighth to those that are being sent, but room for two of each.
func (h *Handler) limitArchiveMemory(memoryBytes int64) {
	slotCount := min(memoryBytes/4/maxOpenBytes, int64(max(32, 4*runtime.GOMAXPROCS(0))))
	h.openSlots = make(semaphore, max(slotCount, 2))
	h.maxDownloadBytes = min(max(memoryBytes/8, 2*maxOpenBytes), downloadBytesLimit)
}

func (h *Handler) serveArchive(writer http.ResponseWriter, request *http.Request) {
	if err := h.serveArchiveFile(writer, request); err != nil {
		// Archive clients expect 404 for a file that is not published yet.
		if failure := classifyError(err); failure.statusCode == http.StatusConflict {
			err = newNotFoundError("%s", failure.Message)
		}
		writeError(writer, err)
	}
}

// serveArchiveFile returns an error only if it has written nothing.
func (h *Handler) serveArchiveFile(writer http.ResponseWriter, request *http.Request) error {
	ctx, cancel := context.WithTimeout(request.Context(), h.options.RequestTimeout)
	defer cancel()
	requestedPath := request.PathValue("path")
	file, err := h.resolveArchivePath(ctx, requestedPath)
	if err != nil {
		return err
	}
	if err := h.downloadSlots.acquire(ctx); err != nil {
		return err
	}
	defer h.downloadSlots.release()
	if err := h.openSlots.acquire(ctx); err != nil {
		return err
	}
	// A download may outlast the request timeout. Each read and each write is bounded.
	content, err := h.backend.OpenArchiveFile(request.Context(), file)
	h.openSlots.release()
	if err != nil {
		return err
	}
	defer h.downloadBytes.Add(-content.MemoryBytes)
	if h.downloadBytes.Add(content.MemoryBytes) > h.maxDownloadBytes {
		return fmt.Errorf("%w: downloads in progress hold over %d bytes of memory", reader.ErrUnavailable, h.maxDownloadBytes)
	}

	header := writer.Header()
	header.Set("Content-Type", "application/gzip")
	if file.Category == archive.CategoryHistory {
		header.Set("Content-Type", "application/json")
	}
	header.Set("ETag", fmt.Sprintf(`"%s-%d"`, path.Base(file.Path()), content.SizeBytes))
	if requestedPath != archive.RootStatePath {
		scope := "public"
		if h.options.BearerToken != "" {
			scope = "private"
		}
		header.Set("Cache-Control", scope+", max-age=31536000, immutable")
	}
	if strings.Contains(request.Header.Get("Range"), ",") {
		// Each range may cost a call to another store. A server may answer with the whole file.
		request = request.Clone(request.Context())
		request.Header.Del("Range")
	}
	http.ServeContent(deadlineWriter{writer}, request, "", time.Time{}, content)
	return nil
}

func (h *Handler) resolveArchivePath(ctx context.Context, requestedPath string) (archive.File, error) {
	if requestedPath != archive.RootStatePath {
		file, isValid := archive.ParsePath(requestedPath)
		if !isValid {
			return file, newNotFoundError("the archive has no file %.200q", requestedPath)
		}
		return file, nil
	}
	reply, err := h.backend.GetWatermark(ctx)
	checkpoint := reply.Watermark.Ledger.LastCheckpoint()
	if err == nil && checkpoint == 0 {
		err = newNotFoundError("no checkpoint is synced yet; the watermark is %d", reply.Watermark.Ledger)
	}
	return archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint}, err
}

// deadlineWriter ends a download only when the client stops reading.
type deadlineWriter struct{ http.ResponseWriter }

func (w deadlineWriter) Write(data []byte) (int, error) {
	extendWriteDeadline(w.ResponseWriter)
	return w.ResponseWriter.Write(data)
}

// WriteHeader keeps a shared cache from storing a failed precondition, to which
// http.ServeContent leaves the cache headers of the file.
func (w deadlineWriter) WriteHeader(statusCode int) {
	if statusCode >= http.StatusBadRequest {
		w.Header().Set("Cache-Control", "no-store")
	}
	w.ResponseWriter.WriteHeader(statusCode)
}
