package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

// refuseFlags returns an error if one of the named flags was given. mode is the flag or the argument
// with which the command would ignore them.
func refuseFlags(command *cobra.Command, mode string, names ...string) error {
	for _, name := range names {
		if command.Flags().Changed(name) {
			return fmt.Errorf("--%s has no effect with %s; omit it", name, mode)
		}
	}
	return nil
}

func addPeerFlag(command *cobra.Command, address *string) {
	command.Flags().StringVar(address, "peer", "", "peer address of a replica to fetch the current members from, if the known addresses are out of date")
}
