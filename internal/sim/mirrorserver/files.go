package mirrorserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

const (
	// rootStateLifetime is how long the newest checkpoint is cached.
	rootStateLifetime = 20 * time.Millisecond
	rootStateTimeout  = time.Second
	upstreamTimeout   = time.Minute
	// maxUpstreamFileBytes bounds a file from the upstream archive, which is held in memory.
	maxUpstreamFileBytes = 4 << 30
)

// content is an open archive file.
type content struct {
	reader    io.ReadSeeker // an *os.File if local, so that it is sent by sendfile
	sizeBytes int64
}

func newMemoryContent(data []byte) *content {
	return &content{reader: bytes.NewReader(data), sizeBytes: int64(len(data))}
}

func (c *content) close() {
	if file, isFile := c.reader.(*os.File); isFile {
		file.Close()
	}
}

func (c *content) readAll() ([]byte, error) {
	if _, err := c.reader.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	data := make([]byte, c.sizeBytes)
	_, err := io.ReadFull(c.reader, data)
	return data, err
}

// fileSource supplies correct files from directories and an upstream archive.
type fileSource struct {
	directories []string
	upstreamURL string
	client      *http.Client

	mutex            sync.Mutex
	newestCheckpoint chain.Sequence
	newestExpiry     time.Time
}

func newFileSource(directories []string, upstreamURL string) (*fileSource, error) {
	if len(directories) == 0 {
		return nil, errors.New("start mirror: no archive directory is given")
	}
	base := directories[len(directories)-1]
	if _, err := os.Stat(filepath.Join(base, archive.RootStatePath)); err != nil {
		return nil, fmt.Errorf("directory %s is not a history archive: %w", base, err)
	}
	if upstreamURL != "" {
		if parsed, err := url.Parse(upstreamURL); err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return nil, fmt.Errorf("upstream URL %q is invalid, expected http://HOST:PORT/PATH", upstreamURL)
		}
	}
	return &fileSource{
		directories: directories,
		upstreamURL: strings.TrimRight(upstreamURL, "/"),
		client:      &http.Client{Timeout: upstreamTimeout, Transport: &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 16}},
	}, nil
}

// open returns the file at path, a valid archive path, or an error that matches fs.ErrNotExist.
func (f *fileSource) open(ctx context.Context, path string) (*content, error) {
	file, err := f.openLocal(path)
	if errors.Is(err, fs.ErrNotExist) && f.upstreamURL != "" {
		return f.fetchUpstream(ctx, path)
	}
	return file, err
}

func (f *fileSource) readFile(ctx context.Context, path string) ([]byte, error) {
	file, err := f.open(ctx, path)
	if err != nil {
		return nil, err
	}
	defer file.close()
	return file.readAll()
}

// findCurrPath returns the path of the curr at position.
func (f *fileSource) findCurrPath(position bucketlist.Position) (string, error) {
	data, err := f.readFile(context.Background(), archive.GetCheckpointPath(archive.CategoryHistory, position.Checkpoint))
	var state *archive.State
	if err == nil {
		state, err = archive.ParseState(data)
	}
	if err != nil {
		return "", fmt.Errorf("read the state file of checkpoint %d for no_good_copy: %w", position.Checkpoint, err)
	}
	return archive.GetBucketPath(state.Levels[position.Level].Curr), nil
}

func (f *fileSource) openLocal(path string) (*content, error) {
	for _, directory := range f.directories {
		// O_NONBLOCK has no effect on a regular file, but saves the four system calls that set and clear it.
		file, err := os.OpenFile(filepath.Join(directory, path), os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		info, err := file.Stat()
		if err != nil {
			file.Close()
			return nil, err
		}
		return &content{reader: file, sizeBytes: info.Size()}, nil
	}
	return nil, fs.ErrNotExist
}

func (f *fileSource) fetchUpstream(ctx context.Context, path string) (*content, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, f.upstreamURL+"/"+path, nil)
	if err != nil {
		return nil, err
	}
	reply, err := f.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	data, err := io.ReadAll(io.LimitReader(reply.Body, maxUpstreamFileBytes+1))
	switch {
	case reply.StatusCode == http.StatusNotFound:
		return nil, fs.ErrNotExist
	case reply.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("the upstream archive replied with status %d", reply.StatusCode)
	case err != nil:
		return nil, err
	case len(data) > maxUpstreamFileBytes:
		return nil, fmt.Errorf("the upstream file exceeds %d bytes", int64(maxUpstreamFileBytes))
	}
	return newMemoryContent(data), nil
}

// getNewestCheckpoint returns the ledger of the newest root state seen so far.
// While one caller reads it again, the others get the previous value.
func (f *fileSource) getNewestCheckpoint(ctx context.Context) chain.Sequence {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if now := time.Now(); now.After(f.newestExpiry) {
		f.newestExpiry = now.Add(rootStateLifetime)
		f.mutex.Unlock()
		checkpoint := parseCheckpoint(f.openLocal(archive.RootStatePath))
		if f.upstreamURL != "" {
			ctx, cancel := context.WithTimeout(ctx, rootStateTimeout)
			defer cancel()
			checkpoint = max(checkpoint, parseCheckpoint(f.fetchUpstream(ctx, archive.RootStatePath)))
		}
		f.mutex.Lock()
		f.newestCheckpoint = max(f.newestCheckpoint, checkpoint)
	}
	return f.newestCheckpoint
}

// parseCheckpoint returns the ledger of a state file, or 0 if it is unreadable.
func parseCheckpoint(file *content, err error) chain.Sequence {
	if err != nil {
		return 0
	}
	defer file.close()
	data, err := file.readAll()
	if err != nil {
		return 0
	}
	state, err := archive.ParseState(data)
	if err != nil {
		return 0
	}
	return state.CurrentLedger
}
