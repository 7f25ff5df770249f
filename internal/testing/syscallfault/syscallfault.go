// Package syscallfault fails each system call of an operation on real files, with strace.
package syscallfault

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

// directoryVariable tells a child process to run the operation in that directory.
const directoryVariable = "VIEWSYNC_TEST_FAULT_DIRECTORY"

// Case is an operation on the files in one directory.
type Case struct {
	// Prepare creates the directory.
	Prepare func(path string)
	// Run is called in a child process, and makes every call on the caller's goroutine.
	Run func(path string) error
	// Check is called after each run.
	Check func(path string, hasSucceeded bool)
}

// SweepCalls runs the case once for each system call on its files with that call failing, and once with the process
// killed there. It also requires the syncs that make a power loss no worse than such a kill. It must be the first
// call of a top-level test.
func SweepCalls(t *testing.T, c Case) {
	if path := os.Getenv(directoryVariable); path != "" {
		runtime.LockOSThread() // strace counts calls by thread.
		require.NoError(t, c.Run(path))
		syscall.Exit(0)
	}
	if err := exec.CommandContext(t.Context(), "strace", "--output="+os.DevNull, "true").Run(); err != nil {
		t.Skipf("strace does not work here: %v", err)
	}
	t.Parallel()
	parent := t.TempDir()
	path, tracePath := filepath.Join(parent, "directory"), filepath.Join(t.TempDir(), "trace")
	runTraced := func(options ...string) (trace string, hasSucceeded bool) {
		require.NoError(t, os.RemoveAll(path))
		c.Prepare(path)
		command := exec.CommandContext(t.Context(), "strace", append(options, "--follow-forks", "--decode-fds=path", "--output="+tracePath,
			"--trace=%file,read,write,fsync,getdents64,close", os.Args[0], "-test.run=^"+t.Name()+"$")...)
		command.Env = append(os.Environ(), directoryVariable+"="+path)
		hasSucceeded = command.Run() == nil
		content, err := os.ReadFile(tracePath)
		require.NoError(t, err)
		return string(content), hasSucceeded
	}
	trace, hasSucceeded := runTraced()
	require.Equal(t, hasSucceeded, true)
	c.Check(path, true)
	calls := parseCalls(trace, parent)
	requireSyncs(t, calls)
	counts := map[[2]string]int{}
	for _, next := range calls {
		key := [2]string{next.name, next.path}
		counts[key]++
		for _, effect := range []string{"error=EIO", "signal=KILL"} {
			t.Logf("%s at call %d of %s on %s", effect, counts[key], next.name, next.path)
			_, hasSucceeded := runTraced("--trace-path="+next.path, fmt.Sprintf("--inject=%s:%s:when=%d", next.name, effect, counts[key]))
			c.Check(path, hasSucceeded)
		}
	}
}

// call is a system call and the first path in its arguments.
type call struct {
	name, path string
	isCreation bool
}

func parseCalls(trace, parent string) (calls []call) {
	for _, match := range regexp.MustCompile(`(?m)^\d+ +(\w+)\(.*?(`+regexp.QuoteMeta(parent)+`[^">]*).*`).FindAllStringSubmatch(trace, -1) {
		calls = append(calls, call{match[1], match[2], strings.Contains(match[0], "O_CREAT") || match[1] == "mkdirat"})
	}
	return calls
}

// requireSyncs checks that each file is synced before it is renamed, and every changed file and directory in the end.
func requireSyncs(t *testing.T, calls []call) {
	unsynced, syncCount := map[string]bool{}, 0
	for _, next := range calls {
		switch isRename := strings.HasPrefix(next.name, "rename"); {
		case next.name == "fsync":
			delete(unsynced, next.path)
			syncCount++
		case next.name == "write":
			unsynced[next.path] = true
		case isRename && unsynced[next.path]:
			t.Errorf("%s is renamed before it is synced", next.path)
		case isRename || next.isCreation || next.name == "unlinkat":
			unsynced[filepath.Dir(next.path)] = true
		}
	}
	if len(unsynced) > 0 || syncCount == 0 {
		t.Errorf("after %d syncs, the changes to these paths are not durable: %v", syncCount, unsynced)
	}
}
