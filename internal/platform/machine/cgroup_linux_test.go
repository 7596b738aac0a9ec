package machine

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
)

// rootVariable names the directory to which the child process of a test changes its root.
const rootVariable = "LEDGERSYNC_TEST_ROOT"

func TestMemoryFollowsTheCgroupLimit(t *testing.T) {
	if root := os.Getenv(rootVariable); root != "" {
		if err := syscall.Chroot(root); err != nil {
			t.Skipf("change the root directory: %v", err)
		}
		fmt.Printf("memory %d MiB\n", GetMemoryBytes()>>20)
		os.Exit(0) // the new root lacks the directories of the test framework
	}
	const mountV1, mountV2 = "1 1 0:1 / /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory", "1 1 0:1 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw"
	for name, test := range map[string]struct {
		mount, cgroup string
		files         map[string]string // below /sys/fs/cgroup
		expectedMiB   int
	}{
		"v2 container":    {mountV2, "0::/", map[string]string{"memory.max": "1073741824"}, 1024},
		"v2 no limit":     {mountV2, "0::/", map[string]string{"memory.max": "max"}, 2048 * runtime.NumCPU()},
		"v2 only a quota": {mountV2, "0::/", map[string]string{"cpu.max": "1"}, 2048 * runtime.NumCPU()},
		"v2 service":      {mountV2, "0::/a.slice/b.service", map[string]string{"a.slice/b.service/memory.max": "536870912"}, 512},
		"v2 slice":        {mountV2, "0::/a.slice/b.service", map[string]string{"a.slice/memory.max": "268435456", "a.slice/b.service/memory.max": "536870912"}, 256},
		"v1 container":    {mountV1, "4:memory:/", map[string]string{"memory/memory.limit_in_bytes": "536870912"}, 512},
		"v1 service":      {mountV1, "4:memory:/b.service", map[string]string{"memory/b.service/memory.limit_in_bytes": "268435456"}, 256},
	} {
		t.Run(name, func(t *testing.T) {
			root, files := t.TempDir(), fstest.MapFS{
				"proc/meminfo":        {Data: fmt.Appendf(nil, "MemTotal: %d kB\n", runtime.NumCPU()<<21)},
				"proc/self/mountinfo": {Data: []byte(test.mount + "\n")},
				"proc/self/cgroup":    {Data: []byte(test.cgroup + "\n")},
			}
			for path, content := range test.files {
				files["sys/fs/cgroup/"+path] = &fstest.MapFile{Data: []byte(content + "\n")}
			}
			if err := os.CopyFS(root, files); err != nil {
				t.Fatal(err)
			}
			command := exec.Command(os.Args[0], "-test.v", "-test.run=^TestMemoryFollowsTheCgroupLimit$")
			command.Env = append(os.Environ(), rootVariable+"="+root)
			if os.Getuid() != 0 {
				command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}}
			}
			output, err := command.CombinedOutput()
			if _, hasRun := errors.AsType[*exec.ExitError](err); err != nil && !hasRun || strings.Contains(string(output), "SKIP") {
				t.Skipf("chroot needs root or a user namespace: %v\n%s", err, output)
			}
			if expected := fmt.Sprintf("memory %d MiB", test.expectedMiB); !strings.Contains(string(output), expected) {
				t.Errorf("expected %q, actual %v\n%s", expected, err, output)
			}
		})
	}
}
