package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/tools/submit"
	"mirova.example/viewsync/payment"
)

// submitGCPercent keeps the peak memory of submit at about 60 MB.
const submitGCPercent = 50

type submitOptions struct {
	gatewayOptions
	statusReportPath                string
	decimalSeparator                string
	timeout                         time.Duration
	ignoredColumns, ignoredElements []string
	shortensReferences              bool
}

func newSubmitCommand() *cobra.Command {
	var options submitOptions
	command := &cobra.Command{
		Use:   "submit FILE",
		Short: "Submit a CSV, pacs.008 or pacs.004 file through the member's gateway",
		Long: `Submit a CSV file (columns id,debtor,creditor,amount,reference) or a pacs.008 file, or a pacs.004
file of returns, through the member's gateway, in file order. For each payment, print
id,status,reason,sequence,index,time,repeated. repeated is true for a payment that was saved before,
and so was not executed again.

The whole file is validated before anything is sent, and an unknown column or element is refused.
Running the command again resumes the file and
pays nothing twice. The exit code is 0 once every payment has an outcome, settled or rejected.`,
		Example: `  viewsync submit --dir cluster/replica-0 payments.csv > outcomes.csv
  viewsync submit --dir cluster/replica-0 --status-report pacs002.xml pacs008.xml`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			debug.SetGCPercent(submitGCPercent)
			return options.submitFile(command.Context(), arguments[0], command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	options.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.statusReportPath, "status-report", "", "new file for an ISO 20022 pacs.002 report of the outcomes")
	flags.StringVar(&options.decimalSeparator, "decimal-separator", "", `"." or "," in a CSV file (default: either, unless ambiguous)`)
	addIgnoreColumnFlag(command, &options.ignoredColumns)
	flags.StringArrayVar(&options.ignoredElements, "ignore-element", nil, "`NAME` of an XML element that is not read; repeatable")
	flags.BoolVar(&options.shortensReferences, "shorten-references", false, "cut off XML remittance text above 140 characters (default: refuse the file)")
	flags.DurationVar(&options.timeout, "timeout", 30*time.Second, "give up after this long without an outcome")
	return command
}

func addIgnoreColumnFlag(command *cobra.Command, headings *[]string) {
	command.Flags().StringArrayVar(headings, "ignore-column", nil, "`HEADING` of a CSV column that is not read; repeatable")
}

func (o *submitOptions) getFileOptions(directory *config.Directory) (options paymentfile.Options, err error) {
	options = paymentfile.Options{
		ClusterID: directory.Cluster.ToProtocol().ClusterID, Member: directory.Self.ID, IgnoredColumns: o.ignoredColumns, IgnoredElements: o.ignoredElements,
		ShortensReferences: o.shortensReferences,
	}
	switch o.decimalSeparator {
	case "":
	case ".", ",":
		options.DecimalSeparator = o.decimalSeparator[0]
	default:
		return options, fmt.Errorf(`--decimal-separator is %q, expected "." or ","`, o.decimalSeparator)
	}
	options.Currency, err = paymentconfig.GetCurrency(directory.Cluster)
	return options, err
}

func (o *submitOptions) submitFile(ctx context.Context, path string, output, progress io.Writer) error {
	if o.timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", o.timeout)
	}
	directory, gateway, err := o.openGateway()
	if err != nil {
		return err
	}
	defer gateway.Close()
	fileOptions, err := o.getFileOptions(directory)
	if err != nil {
		return err
	}
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	fileOptions.GetToday = sync.OnceValues(func() (payment.Date, error) { return o.fetchBusinessDay(ctx, gateway) })
	file, err := submit.Validate(ctx, input, fileOptions)
	if err != nil {
		return fmt.Errorf("%s: %w; nothing was sent", path, err)
	}
	if file.ShortenedCount > 0 {
		fmt.Fprintf(progress, "The remittance information of %d of the payments is shortened to a reference of at most %d characters.\n", file.ShortenedCount, payment.MaxReferenceLength)
	}
	var summary submit.Summary
	send := func(statusOutput io.Writer) (err error) {
		summary, err = o.sendFile(ctx, file, gateway, directory.Cluster.GetEpochs(), output, statusOutput, progress)
		return err
	}
	if o.statusReportPath == "" {
		err = send(nil)
	} else {
		err = writeNewFile(o.statusReportPath, send)
	}
	return cmp.Or(err, summary.CheckComplete())
}

// fetchBusinessDay asks the ledger: the local clock may be wrong, and a vote may have moved the close.
func (o *submitOptions) fetchBusinessDay(ctx context.Context, gateway *api.Client) (payment.Date, error) {
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	var current api.CurrentDay
	if err := api.Retry(ctx, func() error { return gateway.Call(ctx, http.MethodGet, api.CurrentDayPath, nil, &current) }); err != nil {
		return 0, fmt.Errorf("the gateway has not reported the business day: %w", err)
	}
	return current.Date, nil
}

func (o *submitOptions) sendFile(
	ctx context.Context, file *submit.File, gateway *api.Client, epochs *protocol.Epochs, output, statusOutput, progress io.Writer,
) (submit.Summary, error) {
	report, err := submit.NewReport(output, statusOutput)
	if err != nil {
		return submit.Summary{}, err
	}
	startTime := time.Now()
	progressTime, doneCount := startTime, 0
	err = file.Send(ctx, gateway, epochs, o.timeout, func(batch submit.Batch) error {
		if doneCount += len(batch.Payments); time.Since(progressTime) >= time.Second {
			progressTime = time.Now()
			fmt.Fprintf(progress, "%d of %d payments (%d%%)\n", doneCount, file.PaymentCount, 100*doneCount/file.PaymentCount)
		}
		return report.WriteBatch(batch)
	})
	if err != nil {
		return submit.Summary{}, err
	}
	fmt.Fprintf(progress, "%s in %.1f s\n", &report.Summary, time.Since(startTime).Seconds())
	return report.Summary, report.Close()
}
