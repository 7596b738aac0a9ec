package report

import (
	"errors"
	"net/http"
	"time"

	"ledgersync/internal/wire/nodeclient"
)

// fastReplyDuration is so far below the node's time limit that a batch of twice the size is within it too.
const fastReplyDuration = 2 * time.Second

// batchSizer adapts the number of items in a request to what the node answers within its limits.
type batchSizer struct{ size, maxSize int }

// sendBatch calls send with smaller sizes until it succeeds. Only a request for one item is repeated unchanged.
func (b *batchSizer) sendBatch(client *nodeclient.Client, send func(client *nodeclient.Client, size int) error) error {
	singleAttemptClient := *client
	singleAttemptClient.RetryTimeout = 0
	for b.size = min(b.size, b.maxSize); ; b.size = max(b.size/4, 1) {
		sender, start := &singleAttemptClient, time.Now()
		if b.size == 1 {
			sender = client
		}
		err := send(sender, b.size)
		failure, isReply := errors.AsType[*nodeclient.StatusError](err)
		switch {
		case err == nil && time.Since(start) < fastReplyDuration:
			b.size *= 2
			return nil
		case err == nil || b.size == 1:
			return err
		case isReply && failure.StatusCode == http.StatusRequestEntityTooLarge: // too many trust lines
			b.maxSize = b.size / 2
		case isReply && !failure.IsTransient():
			return err
		}
	}
}
