package main

import (
	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// accountRequestBuilder returns the request of a subcommand for accountID.
type accountRequestBuilder func(accountID string, account *api.Account) *api.Request

func newAccountsCommand() *cobra.Command {
	var onlyDebits, onlyCredits bool
	block := newAccountCommand("block", "Refuse the debits and credits of an account", func(accountID string, account *api.Account) *api.Request {
		switch {
		case onlyDebits:
			return newStatusChangeBuilder(payment.AccountDebitsBlocked)(accountID, account)
		case onlyCredits:
			return newStatusChangeBuilder(payment.AccountCreditsBlocked)(accountID, account)
		}
		return newStatusChangeBuilder(payment.AccountBlocked)(accountID, account)
	})
	block.Flags().BoolVar(&onlyDebits, "only-debits", false, "refuse debits and accept credits")
	block.Flags().BoolVar(&onlyCredits, "only-credits", false, "refuse credits and accept debits")
	block.MarkFlagsMutuallyExclusive("only-debits", "only-credits")
	return newCommandGroup("accounts", "Open, load, show, block, unblock or close the member's accounts", block, newAccountsLoadCommand(),
		newAccountCommand("open", "Open an account with a zero balance", api.NewAccountOpening),
		newAccountCommand("show", "Print the balance and status of an account", api.NewAccountRead),
		newAccountCommand("unblock", "Accept the debits and credits of an account again", newStatusChangeBuilder(payment.AccountOpen)),
		newAccountCommand("close", "Close an empty account; its ID can never be used again", newStatusChangeBuilder(payment.AccountClosed)))
}

func newStatusChangeBuilder(status payment.AccountStatus) accountRequestBuilder {
	return func(accountID string, account *api.Account) *api.Request {
		return api.NewStatusChange(accountID, status, account)
	}
}

func newAccountCommand(name, summary string, newRequest accountRequestBuilder) *cobra.Command {
	var options callOptions
	return options.addFlags(&cobra.Command{
		Use: name + " ACCOUNT", Short: summary, Args: cobra.ExactArgs(1),
		Example: "  viewsync accounts " + name + " --dir cluster/replica-0 DE89370400440532013000",
		RunE: func(command *cobra.Command, arguments []string) error {
			if _, err := payment.AppendReadBalance(nil, arguments[0]); err != nil {
				return err
			}
			return options.printResult(command, newRequest(arguments[0], &api.Account{}))
		},
	})
}
