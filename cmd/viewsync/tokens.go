package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/payments/paymentconfig"
)

func newTokensCommand() *cobra.Command {
	list := newTokenCommand(&cobra.Command{
		Use:     "list",
		Short:   "Print each token's name, scopes and restrictions",
		Example: "  viewsync tokens list --dir cluster/replica-0",
		Args:    cobra.NoArgs,
	}, func(store access.Store, output io.Writer, _ []string) error { return listTokens(store, output) })
	revoke := newTokenCommand(&cobra.Command{
		Use:     "revoke NAME",
		Short:   "Delete a token; a running gateway refuses it within a second",
		Example: "  viewsync tokens revoke --dir cluster/replica-0 treasury",
		Args:    cobra.ExactArgs(1),
	}, func(store access.Store, _ io.Writer, arguments []string) error {
		return store.RevokeToken(arguments[0])
	})
	return newCommandGroup("tokens", "Manage the tokens of the member's gateway", newTokenCreateCommand(), list, newTokenRotateCommand(), revoke)
}

func newTokenCommand(command *cobra.Command, run func(store access.Store, output io.Writer, arguments []string) error) *cobra.Command {
	var path string
	command.RunE = func(command *cobra.Command, arguments []string) error {
		directory, err := config.LoadDirectory(path)
		if err != nil {
			return err
		}
		return run(access.Store{Directory: directory}, command.OutOrStdout(), arguments)
	}
	addDirectoryFlag(command, &path, "the member's replica directory")
	return command
}

func newSecretCommand(command *cobra.Command, makeSecret func(store access.Store, name string) (string, error)) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	return newTokenCommand(command, func(store access.Store, output io.Writer, arguments []string) error {
		secret, err := makeSecret(store, arguments[0])
		if err == nil {
			_, err = fmt.Fprintln(output, secret)
		}
		return err
	})
}

func newTokenCreateCommand() *cobra.Command {
	var scopeList string
	var options restrictionOptions
	command := newSecretCommand(&cobra.Command{
		Use:     "create NAME",
		Short:   "Add a token and print its secret, which is not stored",
		Example: "  viewsync tokens create --dir cluster/replica-0 --scopes pay,read-own --expires 2160h --max-amount 5000.00 treasury",
	}, func(store access.Store, name string) (string, error) {
		var scopes []access.Scope
		for scope := range strings.SplitSeq(scopeList, ",") {
			scopes = append(scopes, access.Scope(strings.TrimSpace(scope)))
		}
		restrictions, err := options.parseRestrictions(store.Directory)
		if err != nil {
			return "", err
		}
		return store.CreateRestrictedToken(name, scopes, restrictions)
	})
	options.addFlags(command)
	addRequiredFlag(command, &scopeList, "scopes", "any of pay, liquidity, read-own, read-all, monitor and administer, separated by commas")
	return command
}

func newTokenRotateCommand() *cobra.Command {
	var overlap time.Duration
	var validity *access.Validity
	command := newSecretCommand(&cobra.Command{
		Use:     "rotate NAME",
		Short:   "Replace a token's secret and print the new one",
		Example: "  viewsync tokens rotate --dir cluster/replica-0 --overlap 1h treasury",
	}, func(store access.Store, name string) (string, error) {
		return store.RenewToken(name, overlap, validity)
	})
	addExpiresFlag(command, &validity, "unchanged")
	command.Flags().DurationVar(&overlap, "overlap", 0, "how long the old secret stays valid (default: it ends within a second)")
	return command
}

func listTokens(store access.Store, output io.Writer) error {
	currency, err := paymentconfig.GetCurrency(store.Directory.Cluster)
	if err != nil {
		return err
	}
	names, failure := store.ListNames()
	table := newTableWriter(output)
	fmt.Fprintln(table, "NAME\tSCOPES\tOLD SECRET VALID UNTIL\tEXPIRES\tMAX AMOUNT\tCERTIFICATE KEY\tACCOUNTS")
	for _, name := range names {
		definition, err := store.ReadToken(name)
		if err != nil {
			failure = errors.Join(failure, err)
			continue
		}
		var scopes []string
		for _, scope := range definition.Scopes {
			scopes = append(scopes, string(scope))
		}
		expiry := "-"
		if previous := definition.Previous; previous != nil && previous.Expiry.After(time.Now()) {
			expiry = previous.Expiry.Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", name, strings.Join(scopes, ","), expiry, formatRestrictions(definition.Restrictions, currency))
	}
	return errors.Join(table.Flush(), failure)
}
