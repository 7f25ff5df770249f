package main

import (
	"cmp"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/config/owner"
)

// writingCommands holds the commands that create files in an existing --dir, each with the Boolean flag without which
// it only reads, if any.
var writingCommands = map[string]string{
	"archive": "", "clock confirm": "", "gateway": "", "keys protect": "", "keys rotate": "", "keys unprotect": "",
	"local": "", "members announce": "", "members list": "save-epochs",
	"prune": "", "replica": "", "setup join": "", "tokens create": "", "tokens rotate": "", "verify": "restore-results",
}

// checkDirectoryOwner refuses a command whose files would lock the service out.
func checkDirectoryOwner(command *cobra.Command, _ []string) error {
	flagName, isWriting := writingCommands[strings.TrimPrefix(command.CommandPath(), command.Root().Name()+" ")]
	if !isWriting || flagName != "" && command.Flag(flagName).Value.String() != "true" {
		return nil
	}
	path := command.Flag("dir").Value.String()
	return cmp.Or(owner.CheckWriter(path, os.Geteuid()), owner.CheckWriter(config.GetReplicaPath(path, 0), os.Geteuid()))
}
