package config

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

// Clone is the settings of a node that takes its history from other nodes or from backups.
type Clone struct {
	Sources       []string
	TokenFile     string
	ContentDigest string // LEDGER:HASH
}

func (c *Clone) addFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&c.Sources, "clone-from", c.Sources,
		"take history from the query `URL` of another node, or from the directory, s3 or gs URL of a backup (repeatable)")
	flags.StringVar(&c.TokenFile, "clone-token-file", c.TokenFile, "`file` with the bearer token of the --clone-from nodes (default: the password in the URL, or $"+TokenVariable+")")
	flags.StringVar(&c.ContentDigest, "content-digest", c.ContentDigest, "content digest from an audit report as `LEDGER:HASH`, which proves the cloned meta up to that ledger; later ledgers are replayed")
	RefuseRepetition(flags.Lookup("content-digest"))
	MarkPaths(flags, "clone-from", "clone-token-file")
}

// resolve makes the sources absolute, puts the token into their URLs, and adds them to sources, also as mirrors.
func (c *Clone) resolve(sources *Sources) (err error) {
	if c.ContentDigest != "" {
		if sources.ContentDigest, err = archive.ParseAnchor(c.ContentDigest); err != nil || sources.ContentDigest.Ledger > trust.MaxLedger {
			return fmt.Errorf("--content-digest is %.100q, expected the watermark and content_digest of an audit report as LEDGER:HASH", c.ContentDigest)
		}
	}
	token := strings.TrimSpace(os.Getenv(TokenVariable))
	if c.TokenFile != "" {
		if token, err = ReadToken("--clone-token-file", c.TokenFile); err != nil {
			return err
		}
	}
	var hasNode bool
	for _, text := range c.Sources {
		source, err := clonesource.Open(text)
		if err != nil {
			return fmt.Errorf("--clone-from: %w", err)
		}
		location := source.String()
		if _, isNode := source.(*clonesource.Node); isNode {
			address, _ := url.Parse(strings.TrimSpace(text)) // Open has parsed it
			if _, hasPassword := address.User.Password(); !hasPassword && address.User != nil {
				address.User = url.UserPassword("token", address.User.Username())
			} else if !hasPassword && token != "" {
				address.User = url.UserPassword("token", token)
			}
			hasNode, location = true, address.String()
			if source, err = clonesource.Open(location); err != nil {
				return fmt.Errorf("--clone-from: %w", err)
			}
		}
		if !slices.Contains(sources.CloneSources, location) {
			sources.CloneSources = append(sources.CloneSources, location)
			sources.Mirrors = append(sources.Mirrors, protocol.MirrorConfig{URL: source.GetArchiveURL(), IsCloneSource: true})
		}
	}
	if c.TokenFile != "" && !hasNode {
		return errors.New("--clone-token-file is set, but no --clone-from is the URL of a node")
	}
	c.Sources = sources.CloneSources
	return nil
}

// relocatePaths prepares the paths of c for a configuration file in directory. A token file
// within that directory gets a relative path, since the directory is copied to other machines.
func (c *Clone) relocatePaths(directory string) (err error) {
	for index, text := range c.Sources {
		source, err := clonesource.Open(text)
		if err != nil {
			return fmt.Errorf("--clone-from: %w", err)
		}
		if objectstore.GetScheme(text) == "" {
			c.Sources[index] = source.String()
		}
	}
	if c.TokenFile == "" {
		return nil
	}
	if c.TokenFile, err = filepath.Abs(c.TokenFile); err != nil {
		return err
	}
	directory, err = filepath.Abs(directory)
	c.TokenFile = strings.TrimPrefix(c.TokenFile, directory+string(filepath.Separator))
	return err
}

// ResolveBackupLocations validates q.BackupLocations and makes them absolute.
func (q *Query) ResolveBackupLocations() error {
	for index, location := range q.BackupLocations {
		store, err := objectstore.Open(location)
		if err != nil {
			return fmt.Errorf("--backup-location: %w", err)
		}
		q.BackupLocations[index] = store.String()
	}
	return nil
}
