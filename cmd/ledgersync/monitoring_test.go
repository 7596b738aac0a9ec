package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/testutil"
)

func getDeployPath(name string) string {
	return filepath.Join(testutil.GetModuleDirectory(), "deploy", name)
}

func readTextFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// runTool runs an optional tool with input, and fails the test if the tool fails.
func runTool(t *testing.T, input, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), testutil.FindTool(t, name), arguments...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", name, arguments, err, output)
	}
	return string(output)
}

func TestAlertRulesPassPromtool(t *testing.T) {
	t.Parallel()
	runTool(t, "", "promtool", "check", "config", "--lint-fatal", getDeployPath("prometheus/prometheus.yaml"))
	runTool(t, "", "promtool", "test", "rules", getDeployPath("prometheus/alerts_test.yaml"))
}

func TestMonitoringFilesMatchTheMetricsOfACluster(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 1023, 1)
	cluster := startCluster(t, source, "--mirror", source.ArchiveDirectory)
	processes := map[string]*commandProcess{
		"coordinator": cluster.coordinator,
		"store":       cluster.startStore("store-0", "--zone", "a"),
		"worker":      cluster.startWorker("worker"),
	}
	cluster.requireSynced(source)
	urls := map[string]string{"query": cluster.url}
	for role, process := range processes {
		urls[role] = process.waitForOutput(t, adminMarker)
	}
	metricsPath := filepath.Join(t.TempDir(), "backup.prom")
	startCommand(t, "backup", "--node", cluster.url, "--output", t.TempDir(), "--metrics-file", metricsPath).requireExit(t, exitSuccess)
	exported := readTextFile(t, metricsPath)
	for role, baseURL := range urls {
		_, body := fetchURL(t, baseURL+"/metrics")
		if !strings.Contains(body, "\nledgersync_"+role+"_") {
			t.Errorf("expected metrics of the %s, actual:\n%s", role, body)
		}
		if statusCode, _ := fetchURL(t, baseURL+"/debug/pprof/"); (statusCode == http.StatusOK) == (role == "query") {
			t.Errorf("%s: expected pprof on the admin ports only, actual status %d", role, statusCode)
		}
		exported += body
	}

	t.Run("names", func(t *testing.T) {
		manual := readTextFile(t, getDeployPath("../docs/monitoring.md"))
		used := readTextFile(t, getDeployPath("prometheus/alerts.yaml")) + readTextFile(t, getDeployPath("grafana/dashboard.json"))
		for _, name := range regexp.MustCompile(`\b(ledgersync|process)_\w+`).FindAllString(used, -1) {
			if !strings.Contains(exported, "\n"+name+" ") && !strings.Contains(exported, "\n"+name+"{") {
				t.Errorf("no process exports %s", name)
			}
		}
		for _, match := range regexp.MustCompile(`(?:# TYPE ledgersync_[a-z]+_|alert: )(\w+)`).FindAllStringSubmatch(exported+used, -1) {
			if !strings.Contains(manual, "`"+match[1]+"`") {
				t.Errorf("docs/monitoring.md lacks %s", match[1])
			}
		}
	})
	t.Run("dashboard", func(t *testing.T) {
		delete(urls, "query")
		requireDashboardResults(t, startPrometheus(t, urls))
	})
}

// startPrometheus scrapes the URL of each role, without a node_id and with "second", and returns the URL of the server.
func startPrometheus(t *testing.T, urls map[string]string) string {
	configuration := "global: {scrape_interval: 1s}\nscrape_configs:\n"
	for role, baseURL := range urls {
		const job = "  - {job_name: ledgersync-%s, static_configs: [{targets: [%q]}, {targets: [%[2]q], labels: {node_id: second}}]}\n"
		configuration += fmt.Sprintf(job, role, strings.TrimPrefix(baseURL, "http://"))
	}
	command := exec.CommandContext(t.Context(), testutil.FindTool(t, "prometheus"), "--config.file", writeTestFile(t, "prometheus.yaml", configuration),
		"--storage.tsdb.path", t.TempDir(), "--web.listen-address", "127.0.0.1:0")
	var output lockedBuffer
	command.Stderr = &output
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	var match []string
	pattern := regexp.MustCompile(`"Listening on".* address=(\S+)\s`)
	testutil.WaitUntilWithin(t, testTimeout, "the address of Prometheus", func() bool {
		match = pattern.FindStringSubmatch(output.String())
		return match != nil
	})
	return "http://" + match[1]
}

// requireDashboardResults waits until each query of the dashboard has series with the labels of its legend, and only of the selected node.
func requireDashboardResults(t *testing.T, prometheusURL string) {
	var dashboard struct {
		Panels []struct {
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	require.NoError(t, json.Unmarshal([]byte(readTextFile(t, getDeployPath("grafana/dashboard.json"))), &dashboard))
	queryCount := 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queryCount++
			for _, nodeID := range []string{"", "second"} {
				var series []prometheusSeries
				testutil.WaitUntilWithin(t, testTimeout, "a result of "+target.Expr, func() bool {
					series, _ = queryPrometheus(t, prometheusURL, target.Expr, nodeID)
					return len(series) > 0
				})
				if label, isLabel := strings.CutPrefix(strings.TrimSuffix(target.LegendFormat, "}}"), "{{"); isLabel && series[0].Metric[label] == "" {
					t.Errorf("%s: expected the label %s, actual %v", target.Expr, label, series[0].Metric)
				}
			}
			if series, err := queryPrometheus(t, prometheusURL, target.Expr, "third"); len(series) > 0 || err != nil {
				t.Errorf("%s: expected no series of other nodes, actual %v, %v", target.Expr, series, err)
			}
		}
	}
	if queryCount == 0 {
		t.Error("expected queries in the dashboard")
	}
}

type prometheusSeries struct{ Metric map[string]string }

// queryPrometheus evaluates an expression of the dashboard with nodeID selected. It returns an error while the server starts.
func queryPrometheus(t *testing.T, prometheusURL, expression, nodeID string) ([]prometheusSeries, error) {
	expression = strings.NewReplacer("$__rate_interval", "1m", "$node_id", nodeID).Replace(expression)
	statusCode, body := fetchURL(t, prometheusURL+"/api/v1/query?query="+url.QueryEscape(expression))
	if statusCode == http.StatusBadRequest {
		t.Fatalf("%s: %s", expression, body)
	}
	var reply struct {
		Data struct{ Result []prometheusSeries }
	}
	err := json.Unmarshal([]byte(body), &reply)
	return reply.Data.Result, err
}
