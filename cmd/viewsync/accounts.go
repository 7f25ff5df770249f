package main

import (
	"net/http"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// accountCall returns the call of a subcommand for accountID.
type accountCall func(accountID string) (method, path string, body any)

func newAccountsCommand() *cobra.Command {
	var onlyDebits, onlyCredits bool
	block := newAccountCommand("block", "Refuse the debits and credits of an account", func(accountID string) (string, string, any) {
		switch {
		case onlyDebits:
			return newStatusCall(payment.AccountDebitsBlocked)(accountID)
		case onlyCredits:
			return newStatusCall(payment.AccountCreditsBlocked)(accountID)
		}
		return newStatusCall(payment.AccountBlocked)(accountID)
	})
	block.Flags().BoolVar(&onlyDebits, "only-debits", false, "refuse debits and accept credits")
	block.Flags().BoolVar(&onlyCredits, "only-credits", false, "refuse credits and accept debits")
	block.MarkFlagsMutuallyExclusive("only-debits", "only-credits")
	return newCommandGroup("accounts", "Open, show, block, unblock or close one of the member's accounts", block,
		newAccountCommand("open", "Open an account with a zero balance", func(accountID string) (string, string, any) {
			return http.MethodPost, "/v1/accounts", api.AccountRequest{Account: accountID}
		}),
		newAccountCommand("show", "Print the balance and status of an account", func(accountID string) (string, string, any) {
			return http.MethodGet, api.GetAccountPath(accountID), nil
		}),
		newAccountCommand("unblock", "Accept the debits and credits of an account again", newStatusCall(payment.AccountOpen)),
		newAccountCommand("close", "Close an empty account; its ID can never be used again", newStatusCall(payment.AccountClosed)))
}

func newStatusCall(status payment.AccountStatus) accountCall {
	return func(accountID string) (string, string, any) {
		return http.MethodPut, api.GetAccountStatusPath(accountID), &api.StatusChange{AccountStatusRequest: api.AccountStatusRequest{Status: status.String()}}
	}
}

func newAccountCommand(name, summary string, getCall accountCall) *cobra.Command {
	var options callOptions
	return options.addFlags(&cobra.Command{
		Use: name + " ACCOUNT", Short: summary, Args: cobra.ExactArgs(1),
		Example: "  viewsync accounts " + name + " --dir cluster/replica-0 DE89370400440532013000",
		RunE: func(command *cobra.Command, arguments []string) error {
			if _, err := payment.AppendReadBalance(nil, arguments[0]); err != nil {
				return err
			}
			method, path, body := getCall(arguments[0])
			return options.printAnswer(command, method, path, body, &api.Account{})
		},
	})
}
