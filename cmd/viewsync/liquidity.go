package main

import (
	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

func newLiquidityCommand() *cobra.Command {
	return newCommandGroup("liquidity", "Move money into or out of the ledger, as the settlement agent",
		newLiquiditySubcommand("fund", "Credit an account with money from outside the ledger", payment.PurposeFunding),
		newLiquiditySubcommand("defund", "Debit an account, and take the money out of the ledger", payment.PurposeDefunding))
}

func newLiquiditySubcommand(name, summary string, purpose payment.Purpose) *cobra.Command {
	var owner uint16
	options := transferOptions{transfer: api.Payment{Purpose: purpose.String()}}
	transfer := &options.transfer
	command := &cobra.Command{
		Use: name + " ACCOUNT AMOUNT", Short: summary, Args: cobra.ExactArgs(2),
		Long:    summary + ".\nEach --id executes once, so running the command again is safe. The exit code is 0 only if it has settled.",
		Example: "  viewsync liquidity " + name + " --dir cluster/replica-0 --id rtgs-17 DE89370400440532013000 250000.00",
		RunE: func(command *cobra.Command, arguments []string) error {
			if transfer.Amount = arguments[1]; purpose == payment.PurposeFunding {
				transfer.Creditor = arguments[0]
			} else {
				transfer.Debtor = arguments[0]
			}
			transfer.ExpectedCreditorMember = getOptionalMember(command, "owner", owner)
			return options.printOutcome(command)
		},
	}
	command.Flags().Uint16Var(&owner, "owner", 0, "the member that must own the account")
	return options.addFlags(command)
}
