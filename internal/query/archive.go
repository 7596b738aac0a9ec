package query

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"strings"
	"time"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/reader"
)

// costOfArchiveFile is that of a file that is compressed on request.
var costOfArchiveFile = memoryCost{sizeBytes: reader.DerivedFileBytes}

func (h *Handler) serveArchive(ctx context.Context, writer *replyWriter, request *http.Request) error {
	err := h.serveArchiveFile(ctx, writer, request)
	// Archive clients expect 404 for a file that is not published yet.
	if err != nil && classifyError(err).statusCode == http.StatusConflict {
		return newNotFoundError("%v", err)
	}
	return err
}

func (h *Handler) serveArchiveFile(ctx context.Context, writer *replyWriter, request *http.Request) error {
	requestedPath := request.PathValue("path")
	file, err := h.resolveArchivePath(ctx, requestedPath)
	if err != nil {
		return err
	}
	// A download may outlast the request timeout. Each read and each write is bounded.
	content, err := h.backend.OpenArchiveFile(request.Context(), file, selectAccess(request))
	if err != nil {
		return err
	}
	isCacheable, err := h.checkPendingMerges(ctx, request, file)
	if err != nil {
		return err
	}
	if content.UnprovenCause != "" {
		if isCacheable = false; request.Header.Get(archive.AcceptUnprovenMergesHeader) != "true" {
			return fmt.Errorf("%w: the state file of checkpoint %d was cloned, and its pending merges have no proof yet: %s",
				reader.ErrUnavailable, file.Checkpoint, content.UnprovenCause)
		}
	}
	writer.Resize(scanBatchBytes + content.MemoryBytes)

	header := writer.Header()
	header.Set("Content-Type", "application/gzip")
	if file.Category == archive.CategoryHistory {
		header.Set("Content-Type", "application/json")
	}
	// A cache cannot detect the truncation of a reply that has neither a length nor chunks.
	if isCacheable && requestedPath != archive.RootStatePath && (content.ReadSeeker != nil || supportsChunks(request)) {
		scope := "public"
		if h.options.BearerToken != "" {
			scope = "private"
		}
		header.Set("Cache-Control", scope+", max-age=31536000, immutable")
	}
	if content.ReadSeeker == nil {
		if writer.WriteHeader(http.StatusOK); request.Method != http.MethodHead && content.WriteStream(writer) != nil {
			panic(http.ErrAbortHandler)
		}
		return nil
	}
	header.Set("ETag", fmt.Sprintf(`"%s-%d"`, path.Base(file.Path()), content.SizeBytes))
	if strings.Contains(request.Header.Get("Range"), ",") {
		// Each range may cost a call to another store. A server may answer with the whole file.
		request = request.Clone(request.Context())
		request.Header.Del("Range")
	}
	http.ServeContent(uncachedErrorWriter{writer}, request, "", time.Time{}, content)
	return nil
}

// checkPendingMerges refuses a state file whose pending merges the engine has cleared, unless request accepts that.
func (h *Handler) checkPendingMerges(ctx context.Context, request *http.Request, file archive.File) (isCacheable bool, _ error) {
	if file.Category != archive.CategoryHistory {
		return true, nil
	}
	if identity, err := h.backend.GetIdentity(); err != nil || engine.ComputesState(identity.Engine) {
		return true, err
	}
	if request.Header.Get(archive.AcceptClearedMergesHeader) == "true" {
		return false, nil
	}
	oldestInput := bucketlist.GetOldestPendingInputLedger(file.Checkpoint) // An archive names only the merges with shadows.
	hasShadows, err := h.shadows.HasShadows(oldestInput, func(chain.Sequence) ([]chain.Ledger, error) {
		ledger, err := h.readLedger(ctx, oldestInput)
		if err != nil {
			return nil, err
		}
		return []chain.Ledger{ledger.Ledger}, nil
	})
	if err == nil && hasShadows {
		err = newArgumentError("the state file of checkpoint %d has pending merges from before protocol 12, which a node synced with --engine none does not have; "+
			"send the header %s: true to get it without them", file.Checkpoint, archive.AcceptClearedMergesHeader)
	}
	return true, err
}

// selectAccess returns how request reads its file. Only a reply with the file's size can have a range or an ETag.
func selectAccess(request *http.Request) reader.Access {
	byteRange := request.Header.Get("Range")
	switch {
	case request.Header.Get("If-Match")+request.Header.Get("If-None-Match") != "":
		return reader.AccessRandom
	case request.Method == http.MethodHead:
		return reader.AccessSize
	case byteRange == "" || strings.Contains(byteRange, ",") || strings.HasPrefix(byteRange, "bytes=0-"):
		return reader.AccessSequential
	}
	return reader.AccessRandom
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

type uncachedErrorWriter struct{ http.ResponseWriter }

// WriteHeader keeps a shared cache from storing a failed precondition, to which
// http.ServeContent leaves the cache headers of the file.
func (w uncachedErrorWriter) WriteHeader(statusCode int) {
	if statusCode >= http.StatusBadRequest {
		w.Header().Set("Cache-Control", "no-store")
	}
	w.ResponseWriter.WriteHeader(statusCode)
}
