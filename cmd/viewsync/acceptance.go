package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

func newPositionCommand() *cobra.Command {
	var options callOptions
	return options.addFlags(&cobra.Command{
		Use: "position", Short: "Print the member's balance, reservations and net position of the day", Args: cobra.NoArgs,
		Example: "  viewsync position --dir cluster/replica-0",
		RunE: func(command *cobra.Command, _ []string) error {
			return options.printResult(command, api.NewPositionRequest(&api.MemberPosition{}))
		},
	})
}

func newAcceptanceCommand() *cobra.Command {
	return newCommandGroup("acceptance", "Set how the member treats payments that require its acceptance, or decide on one",
		newAcceptanceModeCommand(), newDecisionCommand(true), newDecisionCommand(false))
}

func newAcceptanceModeCommand() *cobra.Command {
	var options callOptions
	return options.addFlags(&cobra.Command{
		Use: "mode automatic|manual|offline", Short: "Settle such payments at once, reserve them for a decision, or reject them at once", Args: cobra.ExactArgs(1),
		Example: "  viewsync acceptance mode --dir cluster/replica-1 manual",
		RunE: func(command *cobra.Command, arguments []string) error {
			if _, err := payment.ParseAcceptanceMode(arguments[0]); err != nil {
				return err
			}
			return options.printResult(command, api.NewAcceptanceChange(arguments[0], &api.Acceptance{}))
		},
	})
}

func newDecisionCommand(isAccepted bool) *cobra.Command {
	var options callOptions
	var reason string
	command := options.addFlags(&cobra.Command{
		Use: "accept SEQUENCE-INDEX", Short: "Accept the payment that is reserved at a position, and print its final outcome", Args: cobra.ExactArgs(1),
		Example: "  viewsync acceptance accept --dir cluster/replica-1 5-0",
		RunE: func(command *cobra.Command, arguments []string) error {
			position, err := api.ParsePosition(arguments[0])
			if err != nil {
				return err
			}
			decision := api.NewDecision(position, isAccepted, reason)
			if _, err := decision.Parse(); err != nil {
				return err
			}
			var result api.BatchOutcome
			if err := options.sendRequest(command.Context(), api.NewDecisionsRequest([]api.Decision{decision}, &result)); err != nil {
				return err
			}
			if result.Outcomes[0].Position == nil {
				return fmt.Errorf("no payment was reserved for this member at position %s", arguments[0])
			}
			return printIndentedJSON(command.OutOrStdout(), &result.Outcomes[0])
		},
	})
	if !isAccepted {
		command.Use = "reject SEQUENCE-INDEX"
		command.Short = "Reject the payment that is reserved at a position, and print its final outcome"
		command.Example = "  viewsync acceptance reject --dir cluster/replica-1 --reason AC04 5-0"
		command.Flags().StringVar(&reason, "reason", "", "a code of four characters for the payer, such as AC04")
	}
	return command
}
