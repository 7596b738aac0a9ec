package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"ledgersync/internal/wire/protocol"
)

type settings struct {
	Node
	Membership
	Query
	nodeID string
}

// load applies the environment and the file at path to the flags of a store section.
func load(t *testing.T, path string, arguments ...string) (*settings, error) {
	t.Helper()
	loaded, flags := &settings{}, pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.String(FileFlag, path, "")
	loaded.Node.AddFlags(flags)
	loaded.Membership.AddFlags(flags)
	loaded.Query.AddFlags(flags)
	AddNodeIDFlag(flags, &loaded.nodeID)
	if err := flags.Parse(arguments); err != nil {
		t.Fatal(err)
	}
	return loaded, Apply(flags, "store", Schema{"store": flags, "worker": flags, "coordinator": flags})
}

func writeFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), FileName)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestApplyOrdersFlagsEnvironmentSectionAndTopLevel(t *testing.T) {
	path := writeFile(t, "\ufeff"+strings.ReplaceAll(`stores = 1
workers = 1
replicas = 1
segment_ledgers = 64
secret_file = "keys/secret"
mirror = ["https://a.example", {url = "archive", max_concurrency = 4}]
[store]
stores = 2
workers = 2
replicas = 2
[worker]
segment_ledgers = 128
`, "\n", "\r\n"))
	t.Setenv("LEDGERSYNC_STORES", "3")
	t.Setenv("LEDGERSYNC_WORKERS", "3")
	loaded, err := load(t, path, "--stores", "4")
	if err != nil {
		t.Fatal(err)
	}
	directory := filepath.Dir(path)
	expected := []any{4, 3, 2, 64, filepath.Join(directory, "keys/secret"), []string{"https://a.example", directory + "/archive#max_concurrency=4"}}
	actual := []any{loaded.Stores, loaded.Workers, loaded.Replicas, loaded.SegmentLedgers, loaded.SecretFile, loaded.Mirrors}
	if !reflect.DeepEqual(expected, actual) {
		t.Fatalf("expected %v, actual %v", expected, actual)
	}
}

func TestApplyNamesTheInvalidKey(t *testing.T) {
	for content, expected := range map[string]string{
		"strores = 1\n[store]\nlisten_on = 1": `unknown keys: "store.listen_on", "strores"`,
		"secret-file = 'a'":                   `unknown keys: "secret-file"`,
		"[stor]\nlisten = ':1'":               `unknown keys: "stor"`,
		"[[mirror]]\nurl = 'a'\nspeed = 1":    `unknown keys: "mirror.speed"`,
		"[[mirror]]\nmax_concurrency = 1":     "has no url",
		"stores = 'many'":                     `stores is "many"`,
		"stores = [1, 2]":                     "stores is an array",
		"transient_timeout = 5":               `transient_timeout is "5"`,
		"\nstores = = 1":                      "line 2",
		"\nstores =\u00a01":                   "line 2, column 9: unexpected character U+00A0",
		"engine = “replay”":                   "line 1, column 10: unexpected character U+201C",
		strings.Repeat("#", maxFileBytes+1):   "exceeds the limit",
	} {
		if _, err := load(t, writeFile(t, content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("file %.40q: expected an error with %q, actual %v", content, expected, err)
		}
	}
}

func TestParseMirror(t *testing.T) {
	for text, expected := range map[string]protocol.MirrorConfig{
		" https://user:key@a.example/prefix/ ":              {URL: "https://user:key@a.example/prefix/"},
		"http://a.example#max_cluster_concurrency=200":      {URL: "http://a.example", MaxClusterConcurrency: 200},
		"http://a.example#max_concurrency=8&max_mbit_s=2.5": {URL: "http://a.example", MaxConcurrency: 8, MaxMbitPerSecond: 2.5},
		"/srv/my archive#1":                                 {URL: "file:///srv/my%20archive%231"},
	} {
		actual, err := ParseMirror(text)
		if err != nil || actual != expected {
			t.Errorf("%q: expected %+v, actual %+v, error %v", text, expected, actual, err)
		}
		if again, err := ParseMirror(formatMirror(actual)); err != nil || again != actual {
			t.Errorf("%q after formatting: expected %+v, actual %+v, error %v", text, actual, again, err)
		}
	}
	for _, text := range []string{"", "ftp://user:key@a.example", "http://user:key@", "http://user:key@a#max_concurrency=1.5", "http://a#max_mbit_s=NaN", "http://a#max_speed=1"} {
		if _, err := ParseMirror(text); err == nil || strings.Contains(err.Error(), "key") {
			t.Errorf("%q: expected an error without credentials, actual %v", text, err)
		}
	}
}

func newExampleNode() Node {
	return Node{
		Mirrors:       []string{"https://user:a,b@a.example#max_concurrency=8&max_mbit_s=2.5", "file:///srv/my%20archive"},
		TrustedHashes: []string{"63:" + strings.Repeat("AB", 32)}, TrustedHashesFile: "/srv/hashes.json", NetworkURLs: []string{"https://rpc.example", "https://other.example"},
		Engine: "none", Passphrase: `Test "Network" ; <2015>`, SegmentLedgers: 128, Stores: 4, Workers: 9, Replicas: 3, RemoteLevel: 6,
		TransientTimeout: time.Minute, PublishGrace: time.Second, StoreTimeout: time.Hour,
	}
}

func TestListVariablesPassesEveryValue(t *testing.T) {
	expected := newExampleNode()
	for _, pair := range ListVariables(expected.AddFlags) {
		name, value, _ := strings.Cut(pair, "=")
		t.Setenv(name, value)
	}
	if loaded, err := load(t, ""); err != nil || !reflect.DeepEqual(expected, loaded.Node) {
		t.Fatalf("expected %+v, actual %+v, error %v", expected, loaded.Node, err)
	}
}

func TestCreateFilesWritesWhatApplyReads(t *testing.T) {
	var previousID string
	for _, expected := range []Node{newExampleNode(), {Engine: "replay", Stores: 1, Replicas: 1}} {
		directory, addresses := t.TempDir(), []string{"a:7700", "b:7700", "c:7700"}
		if err := CreateFiles(directory, addresses, expected); err != nil {
			t.Fatal(err)
		}
		loaded, err := load(t, filepath.Join(directory, FileName))
		if loaded.nodeID == "" || loaded.nodeID == previousID {
			t.Errorf("expected a new node_id, actual %q", loaded.nodeID)
		}
		previousID = loaded.nodeID
		expected.StoreNames = []string{"store-0", "store-1", "store-2", "store-3"}[:expected.Stores]
		expected.Stores = 0
		if err != nil || !reflect.DeepEqual(expected, loaded.Node) || !reflect.DeepEqual(addresses, loaded.CoordinatorAddresses) {
			t.Fatalf("expected %+v and %v, actual %+v, error %v", expected, addresses, loaded, err)
		}
		if _, err := loaded.Membership.Resolve(); err != nil {
			t.Fatal(err)
		}
		if info, err := os.Stat(loaded.SecretFile); err != nil || info.Mode().Perm() != 0o600 {
			t.Fatalf("expected a secret with mode 0600, actual %v, error %v", info, err)
		}
		if err := CreateFiles(directory, addresses, expected); !errors.Is(err, fs.ErrExist) {
			t.Fatalf("second call: expected fs.ErrExist, actual %v", err)
		}
	}
}

func TestRelativeMirrorOfADirectoryWithAColonIsAPath(t *testing.T) {
	directory := t.TempDir()
	t.Chdir(directory)
	if err := os.Rename(filepath.Dir(writeFile(t, `mirror = ["archive"]`)), "a:b"); err != nil {
		t.Fatal(err)
	}
	loaded, err := load(t, filepath.Join("a:b", FileName))
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := ParseMirror(loaded.Mirrors[0]); err != nil || !strings.HasSuffix(actual.URL, "/a:b/archive") {
		t.Errorf("expected the directory a:b/archive, actual %+v and error %v", actual, err)
	}
}
