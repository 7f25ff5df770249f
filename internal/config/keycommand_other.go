//go:build !unix

package config

import (
	"io/fs"
	"os/exec"
)

// checkCommandFileOwner accepts every file, because a mode does not say who has access on these systems.
func checkCommandFileOwner(string, fs.FileInfo) error { return nil }

// killProcessGroupOnCancel keeps the default of package exec, which kills only the command.
func killProcessGroupOnCancel(*exec.Cmd) {}
