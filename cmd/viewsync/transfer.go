package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/tools/submit"
	"mirova.example/viewsync/payment"
)

// transferOptions are the flags of the commands that submit one return, funding or defunding.
type transferOptions struct {
	callOptions
	transfer       api.Payment
	isCancellation bool
}

func (o *transferOptions) addFlags(command *cobra.Command) *cobra.Command {
	addRequiredFlag(command, &o.transfer.ID, "id", "a payment ID that the member has not used for anything else")
	command.Flags().StringVar(&o.transfer.Reference, "reference", "", "text for the statement")
	command.Flags().StringVar(&o.transfer.Date, "date", "", "settlement date as YYYY-MM-DD")
	command.Flags().BoolVar(&o.isCancellation, "cancel", false, "give up an earlier run with the same arguments; the exit code is 0 only if it has not settled and never will")
	return o.callOptions.addFlags(command)
}

// printOutcome submits or cancels the transfer, and prints its outcome.
func (o *transferOptions) printOutcome(command *cobra.Command) error {
	sendLookup := func(lookup *api.Request) error { return o.sendRequest(command.Context(), lookup) }
	if err := api.CheckPaymentID(&o.transfer, sendLookup); err != nil {
		return err
	}
	if o.isCancellation {
		return o.cancelTransfer(command)
	}
	return o.submitTransfer(command)
}

// cancelTransfer fails if the transfer has settled or may have.
func (o *transferOptions) cancelTransfer(command *cobra.Command) error {
	var outcome api.Outcome
	if err := o.printResult(command, api.NewCancellationRequest(&o.transfer, &outcome)); err != nil {
		return err
	}
	var summary submit.Summary
	summary.AddOutcome(&outcome)
	return summary.CheckUnpaid()
}

// submitTransfer fails unless the transfer has settled.
func (o *transferOptions) submitTransfer(command *cobra.Command) error {
	var outcome api.Outcome
	if err := o.printResult(command, api.NewPaymentRequest(&o.transfer, &outcome)); err != nil || outcome.Status == payment.StatusSettled {
		return err
	}
	err := fmt.Errorf("the status of the %s is %s: %s", o.transfer.Purpose, outcome.Status, outcome.Reason)
	if o.transfer.IsLiquidity() && outcome.GetReason() == payment.ReasonExpiredDate {
		return fmt.Errorf(`%w. It may repeat a transfer that the ledger no longer holds, also of another agent. Look for its ID in "export payments"; `+
			"only if it is new, send it with --date set to the current business day. If that fails too, try another --id, or the next business day", err)
	}
	return err
}
