package main

import (
	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/testing/chaos/slowdisk"
)

const attachDiskName = "attach-disk"

func newAttachDiskCommand() *cobra.Command {
	return &cobra.Command{
		Use:                attachDiskName + " ADDRESS PROGRAM [ARGUMENT...]",
		Short:              "Run a program whose sync calls the scenario runner can delay",
		Example:            "  viewsync-chaos attach-disk @viewsync-disk-100-1 viewsync replica --dir cluster/replica-3",
		Hidden:             true,
		DisableFlagParsing: true,
		Args:               cobra.MinimumNArgs(2),
		RunE:               func(_ *cobra.Command, arguments []string) error { return slowdisk.Exec(arguments[0], arguments[1:]) },
	}
}
