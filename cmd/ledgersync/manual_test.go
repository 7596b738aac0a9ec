package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgersync/internal/testutil"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

// listReleasedPaths returns the files and directories that scripts/release copies into the archive.
func listReleasedPaths(t *testing.T) (paths []string) {
	t.Helper()
	root := testutil.GetModuleDirectory()
	match := regexp.MustCompile(`(?m)^cp -R (.+) \S+$`).FindStringSubmatch(readTextFile(t, filepath.Join(root, "scripts", "release")))
	if match == nil {
		t.Fatal("scripts/release has no cp -R command")
	}
	for pattern := range strings.FieldsSeq(match[1]) {
		entries, err := filepath.Glob(filepath.Join(root, pattern))
		if err != nil || len(entries) == 0 {
			t.Fatalf("scripts/release copies %s, which matches no file: %v", pattern, err)
		}
		for _, entry := range entries {
			if err := filepath.WalkDir(entry, func(path string, _ fs.DirEntry, err error) error {
				paths = append(paths, path)
				return err
			}); err != nil {
				t.Fatal(err)
			}
		}
	}
	return paths
}

// listAnchors returns the fragment that GitHub gives to each heading of a Markdown file.
func listAnchors(t *testing.T, path string) (anchors []string) {
	t.Helper()
	for _, match := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(readTextFile(t, path), ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestManualLinksResolveInTheReleaseArchive(t *testing.T) {
	t.Parallel()
	paths := listReleasedPaths(t)
	isLinked := make(map[string]bool)
	for _, page := range paths {
		if filepath.Ext(page) != ".md" {
			continue
		}
		prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(readTextFile(t, page), ""), "")
		for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
			if strings.Contains(match[1], "://") {
				continue
			}
			relativePath, anchor, _ := strings.Cut(match[1], "#")
			target := page
			if relativePath != "" {
				target = filepath.Join(filepath.Dir(page), relativePath)
				isLinked[target] = true
			}
			if !slices.Contains(paths, target) {
				t.Errorf("%s links to %s, which is not in the release archive", page, match[1])
			} else if anchor != "" && !slices.Contains(listAnchors(t, target), anchor) {
				t.Errorf("%s links to %s, but no heading has that anchor", page, match[1])
			}
		}
	}
	for _, path := range paths {
		isFileOfDocs := strings.HasPrefix(path, filepath.Join(testutil.GetModuleDirectory(), "docs")+string(os.PathSeparator)) && filepath.Ext(path) != ""
		if isFileOfDocs && !isLinked[path] {
			t.Errorf("no page links to %s", path)
		}
	}
}

func TestFlagReferenceNamesEveryFlag(t *testing.T) {
	t.Parallel()
	reference := readTextFile(t, filepath.Join(testutil.GetModuleDirectory(), "docs", "configuration.md"))
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = commands[1:] {
		command := commands[0]
		if command.Hidden {
			continue
		}
		commands = append(commands, command.Commands()...)
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			pattern := regexp.MustCompile("--" + flag.Name + "[` ]|`" + strings.ReplaceAll(flag.Name, "-", "_") + "`")
			if !flag.Hidden && !pattern.MatchString(reference) {
				t.Errorf("docs/configuration.md lacks --%s of %s", flag.Name, command.CommandPath())
			}
		})
	}
}

func TestHelpAgreesWithTheManual(t *testing.T) {
	t.Parallel()
	for arguments, expected := range map[string]string{
		"--help":           "4 'member remove' waits",
		"store add --help": "store_names too, right away",
	} {
		var stdout, stderr strings.Builder
		code := runCommandLine(t.Context(), strings.Fields(arguments), &stdout, &stderr)
		if code != exitSuccess || !strings.Contains(stdout.String(), expected) {
			t.Errorf("%s: expected %q, actual exit code %d and %q", arguments, expected, code, stdout.String())
		}
	}
}
