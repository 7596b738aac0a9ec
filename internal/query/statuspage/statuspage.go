// Package statuspage holds the status page: one HTML document with its style and
// scripts inline. It contains no data of the node, which the scripts read from
// /v1/, so it may be sent to a client that has no bearer token yet.
package statuspage

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"sync"
)

//go:embed assets
var assets embed.FS

// scriptNames lists the scripts in the order of their dependencies. They share one global scope.
var scriptNames = []string{
	"elements.js", "api.js", "graphics.js", "input.js", "values.js", "coverage.js", "transactions.js", "paging.js",
	"state.js", "account.js", "lookup.js", "status.js", "page.js",
}

// WritePage sends the page with statusCode. Its content security policy allows
// only its own style and scripts, and requests to its own origin.
func WritePage(writer http.ResponseWriter, statusCode int) {
	document, policy := buildPage()
	header := writer.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Content-Security-Policy", policy)
	header.Set("Referrer-Policy", "no-referrer")
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(document) // fails only if the client has gone
}

var buildPage = sync.OnceValues(func() (document []byte, policy string) {
	style, script := readAssets("page.css"), "\"use strict\";\n"+readAssets(scriptNames...)
	inliner := strings.NewReplacer("<style></style>", "<style>"+style+"</style>", "<script></script>", "<script>"+script+"</script>")
	return []byte(inliner.Replace(readAssets("page.html"))), fmt.Sprintf(
		"default-src 'none'; script-src %s; style-src %s; connect-src 'self'; img-src data:; "+
			"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
		formatHashSource(script), formatHashSource(style))
})

// readAssets concatenates files. It converts CRLF as an HTML parser does before it hashes them.
func readAssets(names ...string) string {
	var text strings.Builder
	for _, name := range names {
		content, err := assets.ReadFile("assets/" + name)
		if err != nil {
			panic(err)
		}
		text.Write(content)
	}
	return strings.ReplaceAll(text.String(), "\r\n", "\n")
}

func formatHashSource(content string) string {
	hash := sha256.Sum256([]byte(content))
	return "'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}
