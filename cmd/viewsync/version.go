package main

import (
	"fmt"
	"runtime"
	"strconv"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/support/release"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this build and of its formats",
		Example: "  viewsync version",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			fmt.Fprintf(command.OutOrStdout(), "viewsync %s\nbuilt with %s for %s/%s\nwire format %d, log format %d, cluster file format %d\nwire versions %d to %d, protocol versions up to %d\n",
				release.GetOwnName(), runtime.Version(), runtime.GOOS, runtime.GOARCH,
				protocol.WireVersion, storage.FormatVersion, config.FormatVersion, protocol.MinWireVersion, protocol.WireVersion, protocol.MaxVersion)
			return nil
		},
	}
}

func addVersionLimitFlag(command *cobra.Command, limit *protocol.Version) {
	const usage = "do not agree to activate a protocol version above this `number`; 5 keeps the way back to v0.5.0, and 4 to v0.4.0"
	command.Flags().Func("max-protocol-version", usage, func(text string) error {
		version, err := strconv.Atoi(text)
		if err != nil || version < int(protocol.Version4) || version > int(protocol.MaxVersion) {
			return fmt.Errorf("expected a number from %d to %d", protocol.Version4, protocol.MaxVersion)
		}
		*limit = protocol.Version(version)
		return nil
	})
}
