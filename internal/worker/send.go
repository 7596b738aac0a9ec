package worker

import "context"

// sendSegment makes one attempt to store content on the store at address. It
// passes onGranted, which is idempotent, to each upload of storeclient.
func (l *lease) sendSegment(ctx context.Context, address string, content *spool, onGranted func()) error {
	return l.worker.storeClient.UploadSegment(ctx, address, content, content.sizeBytes, onGranted)
}
