package storeclient

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"strconv"
)

// A store makes the object of a deep bucket that no worker has computed: it encodes the bucket in its cache, or copies the object
// of a peer that does. Each step begins while the one before it runs. None starts the load of a bucket; a query does.
//
// A POST of the path of an object makes it, from the store at PeerParameter if that is not empty.
// With RaceSuffix, a copy ends with the request.
const (
	// ProducedSuffix, after the path of an object, takes a GET of its pages, whether or not the store has its segment.
	// The reply is the object's size, or 0 if that is unknown, and then frames. Each is a size and as many bytes, and an empty one
	// is a keep-alive. Sizes are those of AppendFrameSize. The reply is aborted if the object turns out to be invalid.
	ProducedSuffix = "/produced"
	// ProgressSuffix, after the path of an object, takes a GET of the number of its bytes that the store has.
	ProgressSuffix = "/progress"
	// ReleaseSuffix, after the path of an object, takes a POST after which its copies end with their requests.
	ReleaseSuffix = "/release"
)

// ProduceObject returns the size of the object with id once the store at address has it. The store copies it from peerAddress,
// or encodes the bucket if that is empty. The store that encodes must have loaded enough of the bucket to know that it needs an object.
// The work continues if ctx ends, so that it survives the loss of a worker.
func (c *Client) ProduceObject(ctx context.Context, address, peerAddress, id string) (sizeBytes int64, _ error) {
	return parseNumber(c.post(ctx, BucketRoute{Address: address, PeerAddress: peerAddress}, ObjectsPath+"/"+id, nil))
}

// RaceObject is ProduceObject for work that ends with ctx, unless others need it.
func (c *Client) RaceObject(ctx context.Context, address, peerAddress, id string) (sizeBytes int64, _ error) {
	return parseNumber(c.post(ctx, BucketRoute{Address: address, PeerAddress: peerAddress}, ObjectsPath+"/"+id+RaceSuffix, nil))
}

// ReleaseObject makes the copies that ProduceObject has started at address end once no request waits for them.
func (c *Client) ReleaseObject(ctx context.Context, address, id string) error {
	_, err := c.post(ctx, BucketRoute{Address: address}, ObjectsPath+"/"+id+ReleaseSuffix, nil)
	return err
}

// FetchObjectProgress returns how many bytes of an object the store at address has, by any kind of transfer.
func (c *Client) FetchObjectProgress(ctx context.Context, address, id string) (int64, error) {
	return parseNumber(c.fetchText(ctx, address, ObjectsPath+"/"+id+ProgressSuffix))
}

func parseNumber(reply []byte, err error) (int64, error) {
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(reply), 10, 64)
}

// FetchProducedObject calls consume with the pages of an object.
// The store at address makes it meanwhile, if it lacks it; sizeBytes is then 0.
func (c *Client) FetchProducedObject(ctx context.Context, address, id string, consume func(pages io.Reader, sizeBytes int64) error) error {
	return c.fetch(ctx, address, ObjectsPath+"/"+id+ProducedSuffix, func(transfer *download) error {
		sizeBytes, err := readFrameSize(transfer)
		if err != nil {
			return err
		}
		return consume(&frameReader{source: transfer}, sizeBytes)
	})
}

// AppendFrameSize appends a size in the reply to a GET of ProducedSuffix.
func AppendFrameSize(destination []byte, sizeBytes int64) []byte {
	return binary.LittleEndian.AppendUint64(destination, uint64(sizeBytes))
}

func readFrameSize(source io.Reader) (sizeBytes int64, err error) {
	if err = binary.Read(source, binary.LittleEndian, &sizeBytes); err == nil && sizeBytes < 0 {
		err = fmt.Errorf("a frame has the size %d", sizeBytes)
	}
	return sizeBytes, err
}

// frameReader reads the content of the frames of source.
type frameReader struct {
	source      io.Reader
	unreadBytes int64 // of the present frame
}

func (r *frameReader) Read(buffer []byte) (count int, err error) {
	for r.unreadBytes <= 0 {
		if r.unreadBytes, err = readFrameSize(r.source); err != nil {
			return 0, err
		}
	}
	count, err = r.source.Read(buffer[:min(int64(len(buffer)), r.unreadBytes)])
	if r.unreadBytes -= int64(count); r.unreadBytes > 0 && err == io.EOF { //nolint:errorlint // a wrapped io.EOF is an error already
		err = io.ErrUnexpectedEOF
	}
	return count, err
}
