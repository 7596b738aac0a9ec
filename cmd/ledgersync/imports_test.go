package main

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"ledgersync/internal/testutil"
)

// importRules forbid the non-test files of each package that matches importer,
// and not exempt, to import a package that matches imported. A pattern matches a
// path and the paths below it, without the prefix ledgersync/internal/.
var importRules = []struct{ reason, importer, exempt, imported string }{
	{"the product does not depend on its simulation", `.*`, `sim|ledgersync/(cmd|bench)`, `sim`},
	{"roles communicate only through the protocol", `coordinator`, ``, `worker|store|query`},
	{"roles communicate only through the protocol", `worker`, ``, `coordinator|store$|store/(reader|segmentstore|statefile|bucketcache)|query`},
	{"roles communicate only through the protocol", `store|query`, ``, `coordinator|worker`},
	{"a library does not depend on a role", `archive|bucketlist|chain|engine|segment|index|mirror|tip|trust|protocol|transport|catalog|vfs`, ``,
		`coordinator|worker|store|query|cluster`},
	{"decisions are separate from I/O", `scheduler|stitcher|inventory|trust`, ``, `os|net|syscall|vfs|transport|mirror|catalog`},
	{"only the engine knows transaction semantics", `.*`, `engine|ledgersync/bench`, `engine/replay/.+`},
	{"only the catalog uses etcd", `.*`, `catalog`, `go\.etcd\.io`},
	{"these packages of the SDK link cloud clients", `.*`, ``, `github\.com/stellar/go-stellar-sdk/(historyarchive|ingest)`},
	{"test support stays out of the binary", `.*`, `testutil|.*test$|vfs/memfs`, `testing|testutil|vfs/memfs|[^.]*test$`},
}

func matchPackage(pattern, path string) bool {
	return regexp.MustCompile(`^(` + pattern + `)(/|$)`).MatchString(strings.TrimPrefix(path, "ledgersync/internal/"))
}

func TestImportsPointOneWay(t *testing.T) {
	t.Parallel()
	command := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...")
	command.Dir = testutil.GetModuleDirectory()
	output, err := command.Output()
	if err != nil || len(output) == 0 {
		t.Fatalf("list the packages: %v", err)
	}
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		for _, rule := range importRules {
			if !matchPackage(rule.importer, paths[0]) || matchPackage(rule.exempt, paths[0]) {
				continue
			}
			for _, imported := range paths[1:] {
				if matchPackage(rule.imported, imported) {
					t.Errorf("%s imports %s, but %s", paths[0], imported, rule.reason)
				}
			}
		}
	}
}
