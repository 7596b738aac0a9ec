package worker

import "context"

// sendSegment is a sendFunc for content and its objects.
func (l *lease) sendSegment(ctx context.Context, address string, content *spool, isRival bool, onGranted func()) error {
	for _, bucket := range content.remoteObjects {
		if err := bucket.produceObject(ctx, l, address, isRival); err != nil {
			return err
		}
	}
	for id, object := range content.objects {
		if err := l.worker.storeClient.UploadObject(ctx, address, id.String(), object, object.sizeBytes, onGranted); err != nil {
			return err
		}
	}
	for _, object := range content.clonedObjects {
		if err := object.upload(ctx, l.worker.storeClient, address, onGranted); err != nil {
			return err
		}
	}
	upload := prefixedSpool{content}
	return l.worker.storeClient.UploadSegment(ctx, address, upload, upload.getSizeBytes(), onGranted)
}
