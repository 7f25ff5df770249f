package main

import (
	"fmt"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

func newBankCodesCommand() *cobra.Command {
	return newCommandGroup("bank-codes", "List the members' bank codes, or settle all IBANs under one on a single account",
		newBankCodesListCommand(), newSettlementAccountCommand())
}

func newBankCodesListCommand() *cobra.Command {
	var options callOptions
	return options.addFlags(&cobra.Command{
		Use: "list", Short: "Print each bank code, its member, and whether it has a settlement account", Args: cobra.NoArgs,
		Example: "  viewsync bank-codes list --dir cluster/replica-0",
		RunE: func(command *cobra.Command, _ []string) error {
			var listed api.Members
			if err := options.sendRequest(command.Context(), api.NewMembersRequest(&listed)); err != nil {
				return err
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "CODE\tMEMBER\tNAME\tMAPPED")
			for _, member := range listed.Members {
				for _, code := range member.BankCodes {
					_, isMapped := slices.BinarySearch(member.MappedBankCodes, code)
					fmt.Fprintf(table, "%s\t%d\t%s\t%t\n", code, member.ID, member.Name, isMapped)
				}
			}
			return table.Flush()
		},
	})
}

func newSettlementAccountCommand() *cobra.Command {
	var options callOptions
	return options.addFlags(&cobra.Command{
		Use: "map CODE ACCOUNT", Short: "Settle the payments from and to every IBAN under a bank code on one account of the member", Args: cobra.ExactArgs(2),
		Long: "Settle the payments from and to every IBAN under a bank code on one account of the member.\n\n" +
			"No other account can then be opened under the code. A mapping can be changed to another account, but never removed.",
		Example: "  viewsync bank-codes map --dir cluster/replica-1 DE37040044 DE89370400440532013000",
		RunE: func(command *cobra.Command, arguments []string) error {
			if _, err := payment.AppendSetSettlementAccount(nil, arguments[0], arguments[1]); err != nil {
				return err
			}
			return options.printResult(command, api.NewSettlementAccountChange(arguments[0], arguments[1], &api.BankCode{}))
		},
	})
}
