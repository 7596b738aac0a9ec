package main

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil"
)

func TestKnownIssuesAreTheExpectedFailures(t *testing.T) {
	t.Parallel()
	directory := testutil.GetModuleDirectory()
	_, section, _ := strings.Cut(readTextFile(t, filepath.Join(directory, "README.md")), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	var listed []string
	for _, match := range regexp.MustCompile("`([a-z]+/\\w+_\\w+)`").FindAllStringSubmatch(section, -1) {
		listed = append(listed, match[1]+".py")
		require.FileExists(t, filepath.Join(directory, "testdata/bugs", match[1]+".py"))
	}
	require.ElementsMatch(t, strings.Fields(readTextFile(t, filepath.Join(directory, "testdata/bugs/open.txt"))), listed)
}
