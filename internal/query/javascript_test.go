package query_test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"ledgersync/internal/testutil"
)

func TestJavaScriptSDK(t *testing.T) {
	if _, err := os.Stat("testdata/javascript/node_modules"); err != nil {
		testutil.SkipWithoutTool(t, "the JavaScript SDK is not in testdata/javascript/node_modules")
	}
	runOnEveryNode(t, func(t *testing.T, node *testNode) {
		command := exec.CommandContext(t.Context(), testutil.FindTool(t, "node"), "testdata/javascript/check.js", node.url+"/rpc", node.passphrase,
			fmt.Sprint(testWatermark), node.getRootAddress(), fmt.Sprint(len(node.listTransactions(t, 1, testWatermark))))
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("check.js: %v\n%s", err, output)
		}
	})
}
