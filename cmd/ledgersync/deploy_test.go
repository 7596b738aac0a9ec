package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"sigs.k8s.io/yaml"
)

// requireValidArguments fails unless arguments are a command and its flags.
func requireValidArguments(t *testing.T, origin string, arguments []string) {
	t.Helper()
	command, flags, err := newRootCommand().Find(arguments)
	if err == nil {
		err = command.ParseFlags(flags)
	}
	if err == nil {
		err = command.ValidateArgs(command.Flags().Args())
	}
	if err != nil || !command.HasParent() {
		t.Errorf("%s: invalid command line %q: %v", origin, arguments, err)
	}
}

func listDeployFiles(t *testing.T, pattern string) []string {
	paths, _ := filepath.Glob(getDeployPath(pattern))
	if len(paths) == 0 {
		t.Fatalf("no file matches deploy/%s", pattern)
	}
	return paths
}

func TestSystemdUnitsAreValid(t *testing.T) {
	t.Parallel()
	const installedPath = "/usr/local/bin/ledgersync"
	executable, err := os.Executable()
	require.NoError(t, err)
	arguments := []string{"verify", "--recursive-errors=no"}
	for _, path := range listDeployFiles(t, "systemd/*.service") {
		unit := readTextFile(t, path)
		requireValidArguments(t, path, strings.Fields(regexp.MustCompile(`ExecStart=` + installedPath + ` (.*)`).FindStringSubmatch(unit)[1]))
		arguments = append(arguments, writeTestFile(t, filepath.Base(path), strings.ReplaceAll(unit, installedPath, executable)))
	}
	if output := runTool(t, "", "systemd-analyze", arguments...); strings.Contains(output, "ledgersync-") {
		t.Errorf("expected no warning, actual:\n%s", output)
	}
}

func TestKubernetesContainersHaveValidArgumentsProbesAndRequests(t *testing.T) {
	containerCount := 0
	for _, path := range listDeployFiles(t, "kubernetes/*.yaml") {
		for document := range strings.SplitSeq(readTextFile(t, path), "\n---\n") {
			var object struct {
				Spec struct {
					Template struct {
						Spec struct {
							Containers []struct {
								Args          []string
								LivenessProbe map[string]any
								Resources     struct{ Requests map[string]string }
							}
						}
					}
				}
			}
			document = strings.NewReplacer("$(POD_INDEX)", "0", "$(POD_NAME)", "pod-0").Replace(document)
			require.NoError(t, yaml.Unmarshal([]byte(document), &object))
			for _, container := range object.Spec.Template.Spec.Containers {
				containerCount++
				requireValidArguments(t, path, container.Args)
				if !slices.Contains(container.Args, "--zone=$(POD_ZONE)") || !strings.Contains(document, "name: POD_ZONE") {
					t.Errorf("%s: expected --zone from the variable POD_ZONE, actual %s", path, container.Args)
				}
				if arguments := strings.Join(container.Args, " "); strings.Contains(arguments, " --listen=") && !strings.Contains(arguments, " --token-file=") {
					t.Errorf("%s: expected --token-file beside --listen, actual %s", path, arguments)
				}
				if isWorker := container.Args[0] == "worker"; isWorker != strings.Contains(document, "secretName: ledgersync-worker,") {
					t.Errorf("%s: expected the Secret ledgersync-worker for the workers and no other role", path)
				}
				if requests := container.Resources.Requests; container.LivenessProbe == nil || requests["cpu"] == "" || requests["memory"] == "" {
					t.Errorf("%s: expected a liveness probe and requests of cpu and memory, actual %+v", path, container)
				}
			}
		}
	}
	if containerCount != 4 {
		t.Errorf("containers: expected 4, actual %d", containerCount)
	}
}

func TestEveryCommandHasValidExamples(t *testing.T) {
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		if command.Example == "" && !command.Hidden && !command.HasSubCommands() {
			t.Errorf("%s has no example", command.CommandPath())
		}
		for line := range strings.Lines(strings.ReplaceAll(command.Example, "\\\n", "")) {
			line, _, _ = strings.Cut(line, " > ")
			line, _, _ = strings.Cut(line, " # ")
			if arguments := strings.Fields(line); len(arguments) > 0 && arguments[0] == "ledgersync" {
				requireValidArguments(t, command.CommandPath(), arguments[1:])
			}
		}
		for _, child := range command.Commands() {
			checkCommand(child)
		}
	}
	checkCommand(newRootCommand())
}

func TestShellCompletion(t *testing.T) {
	for arguments, expected := range map[string]string{
		"completion bash":                "complete -o default",
		"completion zsh":                 "#compdef ledgersync",
		"completion fish":                "complete -c ledgersync",
		"__complete mi":                  "mirror\t",
		"__complete sync --exit":         "--exit-when-synced\t",
		"__complete sync --engine r":     "replay\n",
		"__complete sync --log-format j": "json\n",
	} {
		var stdout, stderr strings.Builder
		if code := runCommandLine(t.Context(), strings.Fields(arguments), &stdout, &stderr); code != exitSuccess || !strings.Contains(stdout.String(), expected) {
			t.Errorf("%s: expected %q, actual exit code %d and %.200q", arguments, expected, code, stdout.String())
		}
	}
}
