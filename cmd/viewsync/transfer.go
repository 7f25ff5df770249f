package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// transferOptions are the flags of the commands that submit one return, funding or defunding.
type transferOptions struct {
	callOptions
	transfer api.Payment
}

func (o *transferOptions) addFlags(command *cobra.Command) *cobra.Command {
	addRequiredFlag(command, &o.transfer.ID, "id", "a payment ID that the member has not used for anything else")
	command.Flags().StringVar(&o.transfer.Reference, "reference", "", "text for the statement")
	command.Flags().StringVar(&o.transfer.Date, "date", "", "settlement date as YYYY-MM-DD")
	return o.callOptions.addFlags(command)
}

// printOutcome submits or cancels the transfer, and prints its outcome.
func (o *transferOptions) printOutcome(command *cobra.Command) error {
	sendLookup := func(lookup *api.Request) error { return o.sendRequest(command.Context(), lookup) }
	if err := api.CheckPaymentID(o.transfer.ID, sendLookup); err != nil {
		return err
	}
	return o.submitTransfer(command)
}

// submitTransfer fails unless the transfer has settled.
func (o *transferOptions) submitTransfer(command *cobra.Command) error {
	var outcome api.Outcome
	if err := o.printResult(command, api.NewPaymentRequest(&o.transfer, &outcome)); err != nil || outcome.Status == payment.StatusSettled {
		return err
	}
	err := fmt.Errorf("the status of the %s is %s: %s", o.transfer.Purpose, outcome.Status, outcome.Reason)
	if o.transfer.IsLiquidity() && outcome.Status == payment.StatusUnknown {
		return fmt.Errorf(`%w. It may repeat a transfer that the ledger no longer holds, also of another agent. Look for its ID in "export payments"; `+
			"only if it is new, send it with --date set to the current business day. If that fails too, try another --id, or the next business day", err)
	}
	return err
}
