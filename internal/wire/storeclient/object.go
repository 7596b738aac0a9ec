package storeclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"ledgersync/internal/stellar/chain"
)

// An object is a large bucket that belongs to a segment, and that a store must have before it accepts the segment.
const (
	// ObjectsPath takes a PUT and a GET of ObjectsPath+"/ID", each from the byte at OffsetParameter.
	// A GET of ObjectsPath+"/ID/offset" with SizeParameter gives the offset at which a PUT can
	// resume, which equals the size if the store has the object.
	ObjectsPath     = "/store/objects"
	OffsetParameter = "offset"
	SizeParameter   = "size"
	// ObjectListSuffix, after the path of a segment, lists its objects, one "ID SIZE" on each line.
	ObjectListSuffix = "/objects"

	maxObjectListBytes = 1 << 20
)

// ErrMissingObject reports a segment that names an object which the store lacks.
var ErrMissingObject = errors.New("store lacks an object of the segment")

func (c *Client) fetchText(ctx context.Context, address, path string) (text []byte, err error) {
	err = c.fetch(ctx, address, path, func(transfer *download) (err error) {
		text, err = io.ReadAll(io.LimitReader(transfer, maxObjectListBytes))
		return err
	})
	return text, err
}

// FetchObjectOffset returns the offset at which an upload of an object to address can resume, or sizeBytes if that store has the object.
func (c *Client) FetchObjectOffset(ctx context.Context, address, id string, sizeBytes int64) (int64, error) {
	text, err := c.fetchText(ctx, address, fmt.Sprintf("%s/%s/%s?%s=%d", ObjectsPath, id, OffsetParameter, SizeParameter, sizeBytes))
	if err != nil {
		return 0, err
	}
	offset, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil || offset < 0 || offset > sizeBytes {
		return 0, fmt.Errorf("store %s resumes object %s of %d bytes at %.20q", address, id, sizeBytes, text)
	}
	return offset, nil
}

// UploadObject sends what the store at address lacks of an object, as Upload does.
func (c *Client) UploadObject(ctx context.Context, address, id string, content io.ReaderAt, sizeBytes int64, onGranted func()) error {
	offset, err := c.FetchObjectOffset(ctx, address, id, sizeBytes)
	if err != nil || offset == sizeBytes {
		return err
	}
	return c.Upload(ctx, address, getObjectPath(id, offset), io.NewSectionReader(content, offset, sizeBytes-offset), sizeBytes-offset, onGranted)
}

func getObjectPath(id string, offset int64) string {
	return fmt.Sprintf("%s/%s?%s=%d", ObjectsPath, id, OffsetParameter, offset)
}

// ListObjects returns the size of each object of the segment of exactly ledgers at address, by ID.
func (c *Client) ListObjects(ctx context.Context, address string, ledgers chain.Range) (map[string]int64, error) {
	text, err := c.fetchText(ctx, address, fmt.Sprintf("%s/%d/%d%s", SegmentsPath, ledgers.First, ledgers.Last, ObjectListSuffix))
	if err != nil {
		return nil, err
	}
	sizes := map[string]int64{}
	for line := range strings.Lines(string(text)) {
		id, sizeText, _ := strings.Cut(strings.TrimSpace(line), " ")
		if sizes[id], err = strconv.ParseInt(sizeText, 10, 64); err != nil {
			return nil, fmt.Errorf("list the objects of segment %s on store %s: %w", ledgers, address, err)
		}
	}
	return sizes, nil
}

// FetchObject calls consume with an object from offset.
func (c *Client) FetchObject(ctx context.Context, address, id string, offset int64, consume func(content io.Reader) error) error {
	return c.fetch(ctx, address, getObjectPath(id, offset), func(transfer *download) error { return consume(transfer) })
}
