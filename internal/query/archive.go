package query

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path"
	"strconv"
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
	if remaining, isResumed := writer.resumePoint.(fileRange); isResumed {
		return h.resumeArchiveFile(ctx, writer, remaining)
	}
	requestedPath := request.PathValue("path")
	file, err := h.resolveArchivePath(ctx, requestedPath)
	if err != nil {
		return err
	}
	// A download may outlast the request timeout. Each read and each write is bounded.
	content, err := h.backend.OpenArchiveFile(removeTimeout(ctx), file, selectAccess(request))
	if err != nil {
		return err
	}
	isCacheable, lacksMerges, err := h.checkPendingMerges(ctx, request, file)
	if err != nil {
		return err
	}
	if lacksMerges && requestedPath == archive.RootStatePath {
		return h.serveRootWithoutMerges(ctx, writer, file)
	}
	if lacksMerges {
		return newArgumentError("the state file of checkpoint %d has pending merges from before protocol 12, which a node synced with "+
			"--engine none does not have; send the header %s: true to get it without them", file.Checkpoint, archive.AcceptClearedMergesHeader)
	}
	if content.UnprovenCause != "" {
		if isCacheable = false; request.Header.Get(archive.AcceptUnprovenMergesHeader) != "true" {
			return fmt.Errorf("%w: the pending merges of the state file of checkpoint %d have no proof yet: %s",
				reader.ErrUnavailable, file.Checkpoint, content.UnprovenCause)
		}
	}

	header := writer.Header()
	header.Set("Content-Type", "application/gzip")
	if file.Category == archive.CategoryHistory {
		header.Set("Content-Type", "application/json")
	}
	// A cache cannot detect the truncation of a reply that has neither a length nor chunks.
	if isCacheable && requestedPath != archive.RootStatePath && (content.ReadSeeker != nil || supportsChunks(request)) {
		scope := "public"
		if h.options.Guard.RequiresToken() {
			scope = "private"
		}
		header.Set("Cache-Control", scope+", max-age=31536000, immutable")
	}
	if content.ReadSeeker != nil {
		return serveSeekableFile(ctx, writer, request, file, content)
	}
	if request.Method == http.MethodHead {
		return nil
	}
	if err := writer.continueAsStream(ctx, scanBatchBytes+content.MemoryBytes); err != nil {
		return err
	}
	return content.WriteStream(writer)
}

// fileRange is the part of an archive file that remains to be sent.
type fileRange struct {
	file                     archive.File
	fileBytes                int64
	firstOffset, limitOffset int64
}

// serveSeekableFile lets http.ServeContent evaluate the conditions and the range, and writes the body itself, so that it can be resumed.
func serveSeekableFile(ctx context.Context, writer *replyWriter, request *http.Request, file archive.File, content *reader.File) error {
	writer.Header().Set("ETag", fmt.Sprintf(`"%s-%d"`, path.Base(file.Path()), content.SizeBytes))
	head := request.Clone(ctx)
	head.Method = http.MethodHead
	if strings.Contains(head.Header.Get("Range"), ",") {
		head.Header.Del("Range") // Each range may cost a call to another store. A server may answer with the whole file.
	}
	http.ServeContent(uncachedErrorWriter{writer}, head, "", time.Time{}, content)
	if request.Method == http.MethodHead || writer.statusCode >= http.StatusMultipleChoices {
		return nil
	}
	offset, seekErr := content.Seek(0, io.SeekCurrent)
	sizeBytes, parseErr := strconv.ParseInt(writer.Header().Get("Content-Length"), 10, 64)
	if err := cmp.Or(seekErr, parseErr); err != nil {
		return err
	}
	return writeFileRange(ctx, writer, content, fileRange{file, content.SizeBytes, offset, offset + sizeBytes})
}

func (h *Handler) resumeArchiveFile(ctx context.Context, writer *replyWriter, remaining fileRange) error {
	content, err := h.backend.OpenArchiveFile(removeTimeout(ctx), remaining.file, reader.AccessRandom)
	if err != nil {
		return err
	}
	if content.SizeBytes != remaining.fileBytes {
		return errReplyChanged
	}
	if _, err := content.Seek(remaining.firstOffset, io.SeekStart); err != nil {
		return err
	}
	return writeFileRange(ctx, writer, content, remaining)
}

func writeFileRange(ctx context.Context, writer *replyWriter, content *reader.File, remaining fileRange) error {
	if current := getAttempt(ctx); content.MemoryBytes > 0 {
		current.grant.Resize(scanBatchBytes + content.MemoryBytes)
	} else { // A file on the disk holds no memory, and to open it again could take another derivation.
		current.releaseGrant()
		writer.isUnbuffered = true
	}
	buffer := make([]byte, min(pageBytes, remaining.limitOffset-remaining.firstOffset))
	for remaining.firstOffset < remaining.limitOffset {
		writer.setResumePoint(remaining)
		block := buffer[:min(pageBytes, remaining.limitOffset-remaining.firstOffset)]
		if _, err := io.ReadFull(content, block); err != nil {
			return err
		}
		if err := writer.writeStored(block); err != nil {
			return err
		}
		remaining.firstOffset += int64(len(block))
	}
	return nil
}

// serveRootWithoutMerges serves the state file without the member "next" of each level, since a cleared one would be false.
// Archive clients read the root state file for the newest checkpoint.
func (h *Handler) serveRootWithoutMerges(ctx context.Context, writer *replyWriter, file archive.File) error {
	content, err := h.backend.OpenArchiveFile(ctx, file, reader.AccessRandom)
	if err != nil {
		return err
	}
	var state struct {
		Version    int            `json:"version"`
		Ledger     chain.Sequence `json:"currentLedger"`
		Passphrase string         `json:"networkPassphrase,omitempty"`
		Levels     []struct {
			Curr string `json:"curr"`
			Snap string `json:"snap"`
		} `json:"currentBuckets"`
	}
	if err := json.NewDecoder(content).Decode(&state); err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(writer).Encode(state)
}

// checkPendingMerges reports with lacksMerges a state file whose pending merges the engine has cleared, unless request accepts that.
func (h *Handler) checkPendingMerges(
	ctx context.Context, request *http.Request, file archive.File,
) (isCacheable, lacksMerges bool, _ error) {
	if file.Category != archive.CategoryHistory {
		return true, false, nil
	}
	if identity, err := h.backend.GetIdentity(); err != nil || engine.ComputesState(identity.Engine) {
		return true, false, err
	}
	if request.Header.Get(archive.AcceptClearedMergesHeader) == "true" {
		return false, false, nil
	}
	oldestInput := bucketlist.GetOldestPendingInputLedger(file.Checkpoint) // An archive names only the merges with shadows.
	hasShadows, err := h.getCaches().shadows.HasShadows(oldestInput, func(chain.Sequence) ([]chain.Ledger, error) {
		ledger, err := h.readLedger(ctx, oldestInput)
		if err != nil {
			return nil, err
		}
		return []chain.Ledger{ledger.Ledger}, nil
	})
	return true, hasShadows, err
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
