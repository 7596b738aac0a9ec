package main

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"ledgersync/internal/testutil"
)

const internalPrefix = "ledgersync/internal/"

// memberGroups is what stores and coordinators share.
const memberGroups = `consensus|nodestate|replication|migration`

// leaderParts is the packages whose state the leader's lock guards.
const leaderParts = `coordinator/(prefix|session|workerset|storeset|replicaset|condition|progress|problemlog|sourceuse|nodesettings)`

// groupImports lists each directory of internal/ with the packages of other
// groups that its non-test files may import. Every group may import platform
// and storage/vfs.
var groupImports = map[string]string{
	"platform":    ``,
	"stellar":     ``,
	"engine":      `stellar`,
	"storage":     `stellar`,
	"wire":        `stellar|source/trust`,
	"source":      `stellar|engine$|storage/segment|wire`,
	"consensus":   `stellar|wire`,
	"nodestate":   `stellar|wire|consensus`,
	"replication": `stellar|wire|nodestate`,
	"migration":   `stellar|source/mirror|storage|wire|consensus|nodestate|replication|store/(segmentstore|statefile)`,
	"coordinator": `stellar|engine|source|wire|` + memberGroups,
	"worker":      `stellar|engine|source|storage|wire`,
	"store":       `stellar|source|storage|wire|` + memberGroups,
	"query":       `stellar|engine|storage|wire|store/reader`,
	"command":     `stellar|engine|source|storage|wire|store|query|` + memberGroups,
	"sim":         `stellar|engine|source|storage|wire|coordinator|store|worker|query|command|` + memberGroups,
	"testutil":    `stellar`,
}

// importRules forbid the non-test files of each package that matches importer,
// and not exempt, to import a package that matches imported. A pattern matches a
// path and the paths below it, without the prefix ledgersync/internal/.
var importRules = []struct{ reason, importer, exempt, imported string }{
	{"decisions are separate from I/O", `coordinator/(scheduler|stitcher|inventory)|source/trust`, ``,
		`os|net|syscall|storage/vfs|wire/transport|source/mirror|consensus`},
	{"the leader's parts neither own the record nor use a disk or a socket", leaderParts, ``, `os|net|syscall|storage/vfs|consensus`},
	{"only the leader holds its lock", leaderParts, ``, `sync`},
	{"only the engine knows transaction semantics", `.*`, `engine|ledgersync/bench`, `engine/replay/.+`},
	{"only package consensus uses raft", `.*`, `consensus`, `go\.etcd\.io/raft`},
	{"only a migration reads the database of an earlier release", `.*`, `migration`, `go\.etcd\.io/(bbolt|etcd)`},
	{"these packages of the SDK link cloud clients", `.*`, ``, `github\.com/stellar/go-stellar-sdk/(historyarchive|ingest)`},
	{"test support stays out of the binary", `.*`, `testutil|.*test$|storage/vfs/memfs|sim/simulator`,
		`testing|testutil|sim/simulator|storage/vfs/memfs|[^.]*test$`},
}

func matchPackage(pattern, path string) bool {
	return regexp.MustCompile(`^(` + pattern + `)(/|$)`).MatchString(strings.TrimPrefix(path, internalPrefix))
}

func checkGroupImports(t *testing.T, importer string, imports []string) {
	t.Helper()
	relativePath, isInternal := strings.CutPrefix(importer, internalPrefix)
	if !isInternal || strings.HasSuffix(importer, "test") {
		return
	}
	group, _, _ := strings.Cut(relativePath, "/")
	allowed, isKnown := groupImports[group]
	if !isKnown {
		t.Errorf("%s is in no group of groupImports", importer)
	}
	for _, imported := range imports {
		if strings.HasPrefix(imported, internalPrefix) && !matchPackage(group+`|platform|storage/vfs|`+allowed, imported) {
			t.Errorf("%s imports %s, but group %s may import only %q", importer, imported, group, allowed)
		}
	}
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
		checkGroupImports(t, paths[0], paths[1:])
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
