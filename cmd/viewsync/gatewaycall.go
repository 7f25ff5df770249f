package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/payment"
)

// gatewayOptions are the flags of the commands that call a gateway.
type gatewayOptions struct {
	directoryPath string
	url           string
	tokenPath     string
}

func (o *gatewayOptions) addFlags(command *cobra.Command) {
	addDirectoryFlag(command, &o.directoryPath, "the member's replica directory")
	command.Flags().StringVar(&o.url, "gateway", "", "URL of the member's gateway (default: the address in the directory)")
	command.Flags().StringVar(&o.tokenPath, "token-file", "", "file of mode 0600 with the token to send (default: gateway.token in the directory)")
}

func (o *gatewayOptions) openGateway() (*config.Directory, *api.Client, error) {
	directory, err := paymentconfig.LoadDirectory(o.directoryPath)
	if err != nil {
		return nil, nil, err
	}
	directory.TokenPath = o.tokenPath
	client, err := api.NewClient(directory, o.url)
	return directory, client, err
}

// callOptions are the flags of the commands that make one call to a gateway, which is safe to repeat.
type callOptions struct {
	gatewayOptions
	timeout time.Duration
}

func (o *callOptions) addFlags(command *cobra.Command) *cobra.Command {
	o.gatewayOptions.addFlags(command)
	command.Flags().DurationVar(&o.timeout, "timeout", 30*time.Second, "give up after this long without an answer")
	return command
}

func (o *callOptions) callGateway(ctx context.Context, method, path string, body, answer any) error {
	if o.timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", o.timeout)
	}
	_, gateway, err := o.openGateway()
	if err != nil {
		return err
	}
	defer gateway.Close()
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	if err = api.Retry(ctx, func() error { return gateway.Call(ctx, method, path, body, answer) }); err != nil && api.IsRetryable(err) {
		return fmt.Errorf("no answer; running the command again is safe: %w", err)
	}
	return err
}

// printAnswer is callGateway, and then prints answer.
func (o *callOptions) printAnswer(command *cobra.Command, method, path string, body, answer any) error {
	if err := o.callGateway(command.Context(), method, path, body, answer); err != nil {
		return err
	}
	return printIndentedJSON(command.OutOrStdout(), answer)
}

// printOutcome submits transfer, and fails unless it has settled.
func (o *callOptions) printOutcome(command *cobra.Command, path string, transfer *api.Payment) error {
	var outcome api.Outcome
	if err := o.printAnswer(command, http.MethodPost, path, transfer, &outcome); err != nil || outcome.Status == payment.StatusSettled {
		return err
	}
	err := fmt.Errorf("the status of the %s is %s: %s", transfer.Purpose, outcome.Status, outcome.Reason)
	if path == api.LiquidityPath && outcome.Status == payment.StatusUnknown {
		return fmt.Errorf(`%w. It may repeat a transfer that the ledger no longer holds, also of another agent. Look for its ID in "export payments"; `+
			"only if it is new, send it with --date set to the current business day. If that fails too, try another --id, or the next business day", err)
	}
	return err
}

func addTransferFlags(command *cobra.Command, transfer *api.Payment) {
	addRequiredFlag(command, &transfer.ID, "id", "a payment ID that the member has not used for anything else")
	command.Flags().StringVar(&transfer.Reference, "reference", "", "text for the statement")
	command.Flags().StringVar(&transfer.Date, "date", "", "settlement date as YYYY-MM-DD")
}
