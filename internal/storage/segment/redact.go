package segment

import (
	"bytes"
	"io"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/chain"
)

// redactSources hides the path of each ClonedFrom, in which an earlier release may have recorded a key.
func redactSources(provenance []chain.Provenance) (hasChanged bool) {
	for index, run := range provenance {
		if name := httpclient.GetDisplayName(run.ClonedFrom); name != run.ClonedFrom {
			provenance[index].ClonedFrom, hasChanged = name, true
		}
	}
	return hasChanged
}

// HasUnredactedSource reports whether the file has a part of a source URL that Info hides.
func (r *Reader) HasUnredactedSource() bool { return r.hasUnredactedSource }

// CopyRedacted is CopyValidated for the file of r with the provenance of Info. It calls start with the size of the copy first.
func (r *Reader) CopyRedacted(output io.Writer, start func(sizeBytes int64)) (err error) {
	var end bytes.Buffer
	keptBytes := r.pages.fileBytes
	if r.hasUnredactedSource {
		if keptBytes, err = r.CopyEndWithProvenance(&end, r.info.Engine, r.info.Receipt.Provenance); err != nil {
			return err
		}
	}
	start(keptBytes + int64(end.Len()))
	if err = r.CopyFile(&truncatingWriter{output, keptBytes}); err == nil {
		_, err = end.WriteTo(output)
	}
	return err
}

// truncatingWriter writes remainingBytes to output and discards the rest.
type truncatingWriter struct {
	output         io.Writer
	remainingBytes int64
}

func (w *truncatingWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data[:min(int64(len(data)), w.remainingBytes)])
	if w.remainingBytes -= int64(count); err != nil {
		return count, err
	}
	return len(data), nil
}
