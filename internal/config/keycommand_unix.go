//go:build unix

package config

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"syscall"
)

// checkCommandFileOwner refuses commands that another user has chosen. Otherwise a compromised service could run a
// program as the administrator who next reads its keys.
func checkCommandFileOwner(path string, info fs.FileInfo) error {
	if ownerID := int(info.Sys().(*syscall.Stat_t).Uid); ownerID != 0 && ownerID != os.Geteuid() {
		return fmt.Errorf("%s belongs to user %d, and only that user runs its [keys] commands; run the command with sudo -u '#%[2]d'", path, ownerID)
	}
	if mode := info.Mode().Perm(); mode&0o002 != 0 {
		return fmt.Errorf("%s has mode %04o, which lets every user change its [keys] commands; run chmod o-w on it", path, mode)
	}
	return nil
}

// killProcessGroupOnCancel also ends the children of a script that hangs.
func killProcessGroupOnCancel(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
}
