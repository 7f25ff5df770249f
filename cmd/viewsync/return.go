package main

import (
	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

func newReturnCommand() *cobra.Command {
	var positionText string
	var payer uint16
	original := &api.Original{}
	options := transferOptions{transfer: api.Payment{Purpose: payment.PurposeReturn.String(), Original: original}}
	transfer := &options.transfer
	command := &cobra.Command{
		Use: "return AMOUNT", Short: "Pay back all or a part of a payment that the member received", Args: cobra.ExactArgs(1),
		Long: `Pay back all or a part of a payment that the member received. All its returns together never exceed it.
Each --id executes once, so running the command again is safe. The exit code is 0 only if it has settled.
"viewsync submit" takes a pacs.004 file of returns.`,
		Example: `  viewsync return --dir cluster/replica-1 --id return-1 --original-position 5-0 --reason AC04 12.50
  viewsync return --dir cluster/replica-1 --id return-2 --original-id invoice-1 --payer 0 2.00`,
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("original-position") {
				position, err := api.ParsePosition(positionText)
				if err != nil {
					return err
				}
				original.Sequence, original.Index = position.Sequence, &position.Index
			}
			transfer.Amount, original.Member = arguments[0], getOptionalMember(command, "payer", payer)
			return options.printOutcome(command)
		},
	}
	flags := command.Flags()
	flags.StringVar(&positionText, "original-position", "", "SEQUENCE-INDEX of the payment")
	flags.StringVar(&original.UETR, "original-uetr", "", "UETR of the payment")
	flags.StringVar(&original.ID, "original-id", "", "the payer's ID of the payment")
	flags.StringVar(&original.EndToEndID, "original-end-to-end-id", "", "EndToEndId of the payment")
	flags.Uint16Var(&payer, "payer", 0, "the member that sent the payment")
	flags.StringVar(&transfer.ReturnReason, "reason", "", "return reason code, such as AC04")
	flags.StringVar(&transfer.Debtor, "debtor", "", "the account that pays (default: the one that received the payment)")
	command.MarkFlagsOneRequired("original-position", "original-uetr", "original-id", "original-end-to-end-id")
	return options.addFlags(command)
}
