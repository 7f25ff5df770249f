package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/internal/payments/receipt"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

func newReceiptCommand() *cobra.Command {
	return newCommandGroup("receipt", "Fetch or check the proof of a payment's position and outcome", newReceiptGetCommand(), newReceiptVerifyCommand())
}

func newReceiptGetCommand() *cobra.Command {
	var options callOptions
	var position string
	command := &cobra.Command{
		Use:   "get ID|--position SEQUENCE-INDEX",
		Short: "Print the receipt of a payment that the member sent or received",
		Long: `Print the receipt of a payment. The payer names it by its ID. IDs of different payers may be equal, so the
payee names it by the sequence and the index in its statement or stream.`,
		Example: `  viewsync receipt get --dir cluster/replica-0 invoice-1 > receipt.json
  viewsync receipt get --dir cluster/replica-1 --position 5-0 > receipt.json`,
		Args: func(command *cobra.Command, arguments []string) error {
			if position != "" {
				return cobra.ExactArgs(0)(command, arguments)
			}
			return cobra.ExactArgs(1)(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			if position == "" {
				return printReceiptByID(command, &options, arguments[0])
			}
			parsed, err := api.ParsePosition(position)
			if err != nil {
				return err
			}
			return options.printResult(command, receipt.NewRequestByPosition(parsed, &receipt.Receipt{}))
		},
	}
	options.addFlags(command)
	command.Flags().StringVar(&position, "position", "", "SEQUENCE-INDEX of the payment, in place of its ID")
	return command
}

func printReceiptByID(command *cobra.Command, options *callOptions, paymentID string) error {
	if err := payment.ValidatePaymentID(paymentID); err != nil {
		return err
	}
	var result receipt.LookupResult
	if err := options.sendRequest(command.Context(), receipt.NewRequestByID(paymentID, &result)); err != nil {
		return err
	}
	if result.Status == api.StatusPending {
		return errors.New("the payment is pending and has no receipt yet")
	}
	return printIndentedJSON(command.OutOrStdout(), &result.Receipt)
}

// exitCodeRetiredSigners distinguishes a document that must be reissued from one that was never valid.
const exitCodeRetiredSigners = 3

func addRetiredSignersExitCode(err error) error {
	if errors.Is(err, query.ErrRetiredSigners) {
		return exitError{err, exitCodeRetiredSigners}
	}
	return err
}

func newReceiptVerifyCommand() *cobra.Command {
	var clusterPath, newerPath string
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a receipt offline against the cluster file",
		Long: `Check a receipt against the cluster's genesis file. The receipt carries the proofs of its epoch.
Keys that were retired after that epoch could have signed it. To learn whether there is a later epoch,
pass any receipt that you have just fetched as --newer. If a signer's key has been retired, the exit code
is 3, and "viewsync receipt get" reissues the receipt.`,
		Example: `  viewsync receipt verify --cluster cluster/cluster.toml receipt.json
  viewsync receipt verify --cluster cluster/cluster.toml --newer today.json receipt.json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			verified, latestEpoch, err := verifyReceiptFiles(clusterPath, newerPath, arguments[0])
			if err != nil {
				return err
			}
			if err := verified.CheckFinal(); err != nil {
				return err
			}
			attested := verified.Payment
			outcome := attested.Status
			if attested.Reason != "" {
				outcome += " (" + attested.Reason + ")"
			}
			fmt.Fprintf(command.OutOrStdout(),
				"Valid: %d replicas attest that payment %q of member %d, %s %s from %q to %q, was %s at sequence %d, index %d.\n",
				len(verified.Signatures), attested.ID, attested.Member, attested.Amount, attested.Currency,
				attested.Debtor, attested.Creditor, outcome, attested.Sequence, attested.Index)
			if !attested.Time.IsZero() {
				fmt.Fprintf(command.OutOrStdout(), "Time: %s\n", attested.Time.Format(time.RFC3339Nano))
			}
			if latestEpoch > verified.Epoch {
				printEpochWarning(command.OutOrStdout(), "receipt", verified.Epoch, latestEpoch)
			} else {
				fmt.Fprintf(command.OutOrStdout(), "Epoch: %d\n", verified.Epoch)
			}
			return nil
		},
	}
	addClusterFileFlag(command, &clusterPath)
	command.Flags().StringVar(&newerPath, "newer", "", "a recent receipt of any payment, which shows the current epoch")
	return command
}

// verifyReceiptFiles returns the receipt at path, and the latest epoch that it or the one at newerPath proves.
func verifyReceiptFiles(clusterPath, newerPath, path string) (*receipt.Receipt, protocol.Epoch, error) {
	cluster, err := config.LoadCluster(clusterPath)
	if err != nil {
		return nil, 0, err
	}
	currency, err := paymentconfig.GetCurrency(cluster)
	if err != nil {
		return nil, 0, err
	}
	epochs := cluster.GetEpochs()
	if newerPath != "" {
		if _, epochs, err = verifyReceiptFile(newerPath, epochs, currency); err != nil {
			return nil, 0, err
		}
	}
	document, epochs, err := verifyReceiptFile(path, epochs, currency)
	if err == nil {
		err = addRetiredSignersExitCode(document.CheckSigners(epochs))
	}
	if err != nil {
		return nil, 0, err
	}
	return document, epochs.Latest().Epoch, nil
}

func verifyReceiptFile(path string, epochs *protocol.Epochs, currency payment.Currency) (*receipt.Receipt, *protocol.Epochs, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	document, err := receipt.Read(file, epochs.GetCommittee(0))
	if err == nil {
		epochs, err = document.Verify(epochs, currency)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s is invalid: %w", path, err)
	}
	return document, epochs, nil
}
