package segment

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// Other excerpts decode the loaded pages of a cached block without a lock, so a read that spans one must not write it.
func TestLoadDoesNotWriteLoadedPages(t *testing.T) {
	const blockOffset, blockBytes = 1000, 5 * pagePayloadBytes
	var file bytes.Buffer
	content := make([]byte, blockOffset+blockBytes)
	for index := range content {
		content[index] = byte(1 + index%251)
	}
	writer := newPageWriter(&file, 1)
	_, err := writer.Write(content)
	require.NoError(t, err)
	require.NoError(t, writer.finish())
	reader := &Reader{pages: pageReader{file: bytes.NewReader(file.Bytes()), fileBytes: int64(file.Len()), first: 1}}

	var pages blockPages
	pages.reset(reader, extent{offset: blockOffset, sizeBytes: blockBytes})
	start, end := 2*pagePayloadBytes-blockOffset, 3*pagePayloadBytes-blockOffset
	require.NoError(t, pages.Load(start, end))
	expected := content[blockOffset:]
	require.Equal(t, expected[start:end], pages.content[start:end])

	clear(pages.content[start:end])
	clear(expected[start:end])
	require.NoError(t, pages.Load(0, blockBytes))
	require.Equal(t, expected, pages.content)
}
