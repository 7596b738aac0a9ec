package objectstore

import (
	"context"
	"errors"
	"io"
	"mime"
)

// Output is a Store that one process fills with many small objects. In a
// directory, which it locks, a Put is atomic but durable only after Flush, so a
// power loss may leave torn files: the writer must check those that it finds.
type Output struct {
	Store
	// The remaining fields are set for a directory.
	path          string
	lock          io.Closer
	stopWriteback func() error
}

// OpenOutput prepares store for writing. The error matches vfs.ErrLocked if
// another Output has the directory. The caller must call Close.
func OpenOutput(store Store) (*Output, error) {
	directory, isDirectory := store.(*Directory)
	if !isDirectory {
		return &Output{Store: store}, nil
	}
	lock, err := directory.Lock()
	if err != nil {
		return nil, err
	}
	return &Output{
		Store: &Directory{Path: directory.Path, isExclusive: true}, path: directory.Path, lock: lock, stopWriteback: startWriteback(directory.Path),
	}, nil
}

// WriteWithMetadata is WriteAll with user-defined object metadata, which a directory does not keep.
func (o *Output) WriteWithMetadata(ctx context.Context, key string, content []byte, metadata map[string]string) error {
	bucket, isBucket := o.Store.(*S3)
	if !isBucket {
		return WriteAll(ctx, o, key, content)
	}
	encoded := make(map[string]string, len(metadata))
	for name, value := range metadata {
		encoded[name] = mime.QEncoding.Encode("UTF-8", value) // A header holds only printable ASCII.
	}
	return bucket.putWithMetadata(ctx, key, encoded, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// Flush makes every finished Put durable. Each later Put is durable when it
// returns, as suits the objects that refer to the others. No Put may run during the call.
func (o *Output) Flush() error {
	if o.lock == nil {
		return nil
	}
	o.Store = &Directory{Path: o.path}
	return errors.Join(o.stopWriteback(), syncFileSystem(o.path))
}

// Close releases the directory.
func (o *Output) Close() error {
	if o.lock == nil {
		return nil
	}
	return errors.Join(o.stopWriteback(), o.lock.Close())
}
