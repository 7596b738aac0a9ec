package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/command/config"
	"ledgersync/internal/testutil"
)

// This file runs the commands of docs/guides as they are written.

var (
	guideStepPattern     = regexp.MustCompile(`(?m)^## `)
	guideCommandsPattern = regexp.MustCompile("(?ms)^```sh\n(.*?)^```")
	guideVariablePattern = regexp.MustCompile(`^([A-Z_0-9]+)=`)
	// guideRolePattern starts the commands that each machine of a role runs, and that do not end.
	guideRolePattern = regexp.MustCompile(`^# On the machine of each (\w+):\n`)
)

// guideMachine runs one process of a role.
type guideMachine struct {
	*commandProcess
	variables map[string]string
	socket    *os.File // of a coordinator
	commands  string
	// directory is its working directory, which has only the files that the guide has copied.
	directory string
}

// guideShell is an operator's shell and working directory.
type guideShell struct {
	t         *testing.T
	directory string
	// variables replaces the example values of a guide.
	variables map[string]string
	// machines is by role.
	machines map[string][]*guideMachine
	// statePath keeps the variables and functions that one guide's commands have defined.
	statePath, searchPath string
}

func newGuideShell(t *testing.T, variables map[string]string) *guideShell {
	for _, tool := range []string{"bash", "curl", "jq", "openssl"} {
		testutil.FindTool(t, tool)
	}
	executable, err := os.Executable()
	require.NoError(t, err)
	tools := t.TempDir()
	require.NoError(t, os.Symlink(executable, filepath.Join(tools, "ledgersync")))
	return &guideShell{t: t, directory: t.TempDir(), variables: variables, searchPath: tools + ":" + os.Getenv("PATH")}
}

func (s *guideShell) getPath(name string) string { return filepath.Join(s.directory, name) }

// planNode replaces the machines by those of a new node, which no step has started yet.
func (s *guideShell) planNode(coordinatorCount int, storeNames ...string) {
	s.machines = map[string][]*guideMachine{}
	addMachine := func(role string, variables map[string]string) *guideMachine {
		maps.Copy(variables, map[string]string{
			"DATA": s.t.TempDir(), "ZONE": fmt.Sprint("zone-", len(s.machines[role])%3),
			"LEDGERSYNC_ADMIN_LISTEN": "127.0.0.1:0", "LEDGERSYNC_LOG_LEVEL": "debug",
		})
		machine := &guideMachine{variables: variables, directory: s.t.TempDir()}
		s.machines[role] = append(s.machines[role], machine)
		return machine
	}
	var addresses []string
	for index := range coordinatorCount {
		machine := addMachine("coordinator", map[string]string{"LEDGERSYNC_INDEX": fmt.Sprint(index), "LEDGERSYNC_INTERNAL_LISTEN": "fd://3"})
		var address string
		machine.socket, address = openInheritableSocket(s.t)
		addresses = append(addresses, address)
	}
	for _, name := range storeNames {
		addMachine("store", map[string]string{"NAME": name, "LEDGERSYNC_INTERNAL_LISTEN": "127.0.0.1:0"})
	}
	for range 2 {
		addMachine("worker", map[string]string{})
	}
	maps.Copy(s.variables, map[string]string{
		"COORDINATORS": strings.Join(addresses, ","), "STORE_NAMES": strings.Join(storeNames, ","),
		"LISTEN": "127.0.0.1:0", "NAME": "", "ZONE": "", "DATA": "",
	})
}

// openInheritableSocket returns a listening socket for a child, so that no other test can take its port.
func openInheritableSocket(t *testing.T) (socket *os.File, address string) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	socket, err = listener.File()
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return socket, listener.Addr().String()
}

func (s *guideShell) startBash(script string, machine *guideMachine) *commandProcess {
	s.t.Helper()
	return startProgram(s.t, machine.socket, func(command *exec.Cmd) {
		command.Dir, command.Env = machine.directory, append(os.Environ(), "PATH="+s.searchPath)
		for _, values := range []map[string]string{s.variables, machine.variables} {
			for name, value := range values {
				command.Env = append(command.Env, name+"="+value)
			}
		}
	}, "bash", "-euo", "pipefail", "-c", script)
}

// copyFiles gives machine the present content of the directory of its --config, or a worker its two files.
func (s *guideShell) copyFiles(machine *guideMachine) {
	directory := regexp.MustCompile(`--config (\w+)/`).FindStringSubmatch(machine.commands)[1]
	entries, err := os.ReadDir(s.getPath(directory))
	require.NoError(s.t, errors.Join(err, os.MkdirAll(filepath.Join(machine.directory, directory), 0o700)))
	for _, entry := range entries {
		isForWorkers := entry.Name() == config.FileName || entry.Name() == config.WorkerSecretFileName
		if isForWorkers || !strings.HasPrefix(machine.commands, "ledgersync worker") {
			path := filepath.Join(directory, entry.Name())
			content := readTextFile(s.t, s.getPath(path))
			if strings.Contains(content, s.directory) {
				s.t.Fatalf("%s has a path of the operator's machine:\n%s", path, content)
			}
			require.NoError(s.t, os.Rename(writeTestFile(s.t, entry.Name(), content), filepath.Join(machine.directory, path)))
		}
	}
}

func (s *guideShell) startMachine(machine *guideMachine) {
	s.copyFiles(machine)
	machine.commandProcess = s.startBash("exec "+machine.commands, machine)
	machine.waitForOutput(s.t, adminMarker)
}

func (s *guideShell) listStoreURLs() (urls []string) {
	for _, store := range s.machines["store"] {
		urls = append(urls, store.waitForOutput(s.t, queryMarker))
	}
	return urls
}

func (s *guideShell) listProcesses() (processes []*commandProcess) {
	for _, machine := range slices.Concat(s.machines["worker"], s.machines["store"], s.machines["coordinator"]) {
		processes = append(processes, machine.commandProcess)
	}
	return processes
}

// runCommands returns their output, and fails the test if any of them fails.
func (s *guideShell) runCommands(commands string) string {
	s.t.Helper()
	if match := guideRolePattern.FindStringSubmatch(commands); match != nil {
		for _, machine := range s.machines[match[1]] {
			machine.commands = strings.TrimPrefix(commands, match[0])
			s.startMachine(machine)
		}
		return ""
	}
	const script = "set -a; source \"$STATE\"\n%s\n{ export -p; declare -f; } >\"$STATE\""
	operator := &guideMachine{directory: s.directory, variables: map[string]string{"STATE": s.statePath}}
	return s.startBash(fmt.Sprintf(script, commands), operator).requireExit(s.t, exitSuccess)
}

// guideAction takes the place of a step, to add what its prose asks for. runStep runs the step's commands, and returns their output.
type guideAction func(runStep func() string)

// runGuide runs the steps of a guide in a new shell. actions is by the title of a step, without its number.
func (s *guideShell) runGuide(name string, actions map[string]guideAction) {
	s.t.Helper()
	s.statePath = writeTestFile(s.t, "state", "")
	text := readTextFile(s.t, filepath.Join(testutil.GetModuleDirectory(), "docs", "guides", name))
	stepCount := 0
	for _, section := range guideStepPattern.Split(text, -1) {
		heading, _, _ := strings.Cut(section, "\n")
		blocks := guideCommandsPattern.FindAllStringSubmatch(section, -1)
		title, isStep := strings.CutPrefix(heading, fmt.Sprintf("%d. ", stepCount+1))
		if !isStep {
			s.requireVariables(name, blocks)
			continue
		}
		stepCount++
		s.t.Logf("%s: %s", name, heading)
		runStep := func() (output string) {
			for _, block := range blocks {
				output += s.runCommands(block[1])
			}
			return output
		}
		if action := actions[title]; action != nil {
			action(runStep)
			delete(actions, title)
		} else {
			runStep()
		}
	}
	if len(actions) > 0 {
		s.t.Fatalf("%s has no steps with the titles %q", name, slices.Collect(maps.Keys(actions)))
	}
}

// requireVariables checks that the blocks outside the numbered steps only set variables, and that the test replaces each.
func (s *guideShell) requireVariables(guideName string, blocks [][]string) {
	s.t.Helper()
	for _, block := range blocks {
		for line := range strings.Lines(block[1]) {
			match := guideVariablePattern.FindStringSubmatch(line)
			if match == nil {
				s.t.Fatalf("%s has the command %q outside its numbered steps", guideName, line)
			}
			if _, isSet := s.variables[match[1]]; !isSet {
				s.t.Fatalf("%s needs a value for %s", guideName, match[1])
			}
		}
	}
}

// loadBalancer sends each request to the next of its targets.
type loadBalancer struct {
	url          string
	targets      atomic.Pointer[[]string]
	requestCount atomic.Int64
	// legacyTarget, if it is set before the first request, receives no min_ledger.
	legacyTarget string
}

func startLoadBalancer(t *testing.T) *loadBalancer {
	balancer := new(loadBalancer)
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			// The server closes the original body once the reply starts, and a transport that still reads it then closes its connection.
			if body, err := io.ReadAll(request.In.Body); err == nil && len(body) > 0 {
				request.Out.Body = io.NopCloser(bytes.NewReader(body))
			}
			targets := *balancer.targets.Load()
			target := targets[balancer.requestCount.Add(1)%int64(len(targets))]
			parsed, _ := url.Parse(target) // A process has printed it.
			if request.SetURL(parsed); target == balancer.legacyTarget {
				parameters := request.Out.URL.Query()
				parameters.Del("min_ledger")
				request.Out.URL.RawQuery = parameters.Encode()
			}
		},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) },
	})
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	balancer.url = server.URL
	return balancer
}

func (b *loadBalancer) setTargets(urls ...string) { b.targets.Store(&urls) }
