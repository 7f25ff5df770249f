package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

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
	return json.MarshalEncode(jsontext.NewEncoder(command.OutOrStdout(), jsontext.WithIndent("  ")), answer)
}

// printOutcome submits transfer, and fails unless it has settled.
func (o *callOptions) printOutcome(command *cobra.Command, path string, transfer *api.Payment) error {
	var outcome api.Outcome
	if err := o.printAnswer(command, http.MethodPost, path, transfer, &outcome); err != nil || outcome.Status == payment.StatusSettled {
		return err
	}
	return fmt.Errorf("the status of the %s is %s: %s", transfer.Purpose, outcome.Status, outcome.Reason)
}

// getOptionalMember returns nil unless the flag is set.
func getOptionalMember(command *cobra.Command, flagName string, member uint16) *protocol.MemberID {
	if !command.Flags().Changed(flagName) {
		return nil
	}
	return new(protocol.MemberID(member))
}

func newLiquidityCommand() *cobra.Command {
	return newCommandGroup("liquidity", "Move money into or out of the ledger, as the settlement agent",
		newLiquiditySubcommand("fund", "Credit an account with money from outside the ledger", payment.PurposeFunding),
		newLiquiditySubcommand("defund", "Debit an account, and take the money out of the ledger", payment.PurposeDefunding))
}

func newLiquiditySubcommand(name, summary string, purpose payment.Purpose) *cobra.Command {
	var options callOptions
	var owner uint16
	transfer := api.Payment{Purpose: purpose.String()}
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
			return options.printOutcome(command, api.LiquidityPath, &transfer)
		},
	}
	addTransferFlags(command, &transfer)
	command.Flags().Uint16Var(&owner, "owner", 0, "the member that must own the account")
	return options.addFlags(command)
}

func addTransferFlags(command *cobra.Command, transfer *api.Payment) {
	addRequiredFlag(command, &transfer.ID, "id", "a payment ID that the member has not used for anything else")
	command.Flags().StringVar(&transfer.Reference, "reference", "", "text for the statement")
	command.Flags().StringVar(&transfer.Date, "date", "", "settlement date as YYYY-MM-DD")
}

func newReturnCommand() *cobra.Command {
	var options callOptions
	var positionText string
	var payer uint16
	original := &api.Original{}
	transfer := api.Payment{Purpose: payment.PurposeReturn.String(), Original: original}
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
			return options.printOutcome(command, "/v1/payments", &transfer)
		},
	}
	addTransferFlags(command, &transfer)
	flags := command.Flags()
	flags.StringVar(&positionText, "original-position", "", "SEQUENCE-INDEX of the payment")
	flags.StringVar(&original.UETR, "original-uetr", "", "UETR of the payment")
	flags.StringVar(&original.ID, "original-id", "", "the payer's ID of the payment")
	flags.Uint16Var(&payer, "payer", 0, "the member that sent the payment")
	flags.StringVar(&transfer.ReturnReason, "reason", "", "return reason code, such as AC04")
	flags.StringVar(&transfer.Debtor, "debtor", "", "the account that pays (default: the one that received the payment)")
	command.MarkFlagsOneRequired("original-position", "original-uetr", "original-id")
	return options.addFlags(command)
}
