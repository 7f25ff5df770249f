package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/storage"
)

func newProtectCommand() *cobra.Command {
	return newKeyConversionCommand(&cobra.Command{
		Use:   "protect [FILE...]",
		Short: "Replace plain key files by the output of keys.store_command",
		Long: `Pass each key through keys.store_command of DIR/settings.toml, load it back, and only then replace its file.
Without FILE, that is every key file of DIR. Running processes need no restart. Earlier backups and freed disk
blocks still hold the plain keys, so run "viewsync keys rotate" afterwards.`,
		Example: "  viewsync keys protect --dir /var/lib/viewsync",
	}, config.KeyStore.ProtectFile, "protected")
}

func newUnprotectCommand() *cobra.Command {
	return newKeyConversionCommand(&cobra.Command{
		Use:     "unprotect [FILE...]",
		Short:   "Write protected key files in plain form again, as releases up to v0.4.0 need them",
		Example: "  viewsync keys unprotect --dir /var/lib/viewsync",
	}, config.KeyStore.UnprotectFile, "in plain form")
}

func newKeyConversionCommand(command *cobra.Command, convertFile func(config.KeyStore, string) error, resultingForm string) *cobra.Command {
	var store config.KeyStore
	addDirectoryFlag(command, &store.Directory, "the directory whose settings.toml has the [keys] commands")
	command.Args = cobra.ArbitraryArgs
	command.RunE = func(_ *cobra.Command, paths []string) error {
		lock, err := storage.NewDirectory(store.Directory).Lock()
		if err != nil {
			return fmt.Errorf("guard against a concurrent rotation: %w", err)
		}
		defer lock.Close()
		if len(paths) == 0 {
			if paths, err = store.ListKeyFiles(); err != nil {
				return err
			}
		}
		for _, path := range paths {
			if err := convertFile(store, path); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "%s is %s.\n", path, resultingForm)
		}
		return nil
	}
	return command
}
