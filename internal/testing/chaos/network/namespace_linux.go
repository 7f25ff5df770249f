package network

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// namespaceVariable holds the process ID of the parent that created the namespace.
const namespaceVariable = "VIEWSYNC_CHAOS_NAMESPACE_PARENT"

// IsInNamespace reports whether RunInNamespace started this process.
func IsInNamespace() bool { return os.Getenv(namespaceVariable) == fmt.Sprint(os.Getppid()) }

// RunInNamespace runs this program again with the given arguments in new network and mount namespaces and
// returns its exit code. Without root it also creates a user namespace. The namespace has no name,
// so the kernel removes it with its last process. The child gets SIGTERM when ctx ends or this
// process dies.
func RunInNamespace(ctx context.Context, arguments []string) (int, error) {
	command := exec.CommandContext(ctx, "/proc/self/exe", arguments...)
	command.Args[0] = os.Args[0]
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Env = append(os.Environ(), fmt.Sprintf("%s=%d", namespaceVariable, os.Getpid()), "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	// With CLONE_NEWNS in Unshareflags, package syscall also makes every mount private.
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGTERM}
	if os.Geteuid() != 0 {
		command.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	if err := command.Start(); err != nil {
		return 0, fmt.Errorf("create a network namespace (--network proxy needs none): %w", err)
	}
	err := command.Wait()
	if state := command.ProcessState; state != nil && state.Exited() {
		return state.ExitCode(), nil
	}
	return 0, err
}
