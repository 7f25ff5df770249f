package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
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

// getOptionalMember returns nil unless the flag is set.
func getOptionalMember(command *cobra.Command, flagName string, member uint16) *protocol.MemberID {
	if !command.Flags().Changed(flagName) {
		return nil
	}
	return new(protocol.MemberID(member))
}

// addDirectoryFlag adds the required --dir flag.
func addDirectoryFlag(command *cobra.Command, directory *string, usage string) {
	addRequiredFlag(command, directory, "dir", usage)
}

func addRequiredFlag(command *cobra.Command, value *string, name, usage string) {
	command.Flags().Var((*requiredString)(value), name, usage+" (required)")
	cobra.CheckErr(command.MarkFlagRequired(name))
}

// requiredString is a flag value that rejects the empty string, which an unset shell variable expands to.
type requiredString string

func (s *requiredString) String() string { return string(*s) }

func (s *requiredString) Type() string { return "string" }

func (s *requiredString) Set(value string) error {
	if value == "" {
		return errors.New("expected a value")
	}
	*s = requiredString(value)
	return nil
}

func addClusterFileFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "cluster", config.ClusterFileName, "the cluster file")
}
