package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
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

// fileOptions are the flags of the commands that take a payment file.
type fileOptions struct {
	gatewayOptions
	statusReportPath                string
	decimalSeparator                string
	timeout, instantTimeout         time.Duration
	ignoredColumns, ignoredElements []string
	expectedCount, expectedSum      string
	shortensReferences              bool
}

func (o *fileOptions) addFlags(command *cobra.Command) {
	o.gatewayOptions.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&o.statusReportPath, "status-report", "", "new file for an ISO 20022 pacs.002 report of the outcomes")
	flags.StringVar(&o.decimalSeparator, "decimal-separator", "", `"." or "," in a CSV file (default: either, unless ambiguous)`)
	addIgnoreColumnFlag(command, &o.ignoredColumns)
	flags.StringArrayVar(&o.ignoredElements, "ignore-element", nil, "`NAME` of an XML element that is not read; repeatable")
	flags.BoolVar(&o.shortensReferences, "shorten-references", false, "cut off XML remittance text above 140 characters, and omit structured parts (default: refuse the file)")
	flags.DurationVar(&o.instantTimeout, "instant-timeout", 0, "let each INST payment of a pacs.008 wait for its payee until this long after its AccptncDtTm")
	flags.DurationVar(&o.timeout, "timeout", 30*time.Second, "give up after this long without an outcome")
	flags.StringVar(&o.expectedCount, "expected-count", "", "refuse the file unless it has this `NUMBER` of payments")
	flags.StringVar(&o.expectedSum, "expected-sum", "", "refuse the file unless its amounts add up to this `AMOUNT`, such as 1262.50")
}

func addIgnoreColumnFlag(command *cobra.Command, headings *[]string) {
	command.Flags().StringArrayVar(headings, "ignore-column", nil, "`HEADING` of a CSV column that is not read; repeatable")
}

func (o *fileOptions) getReaderOptions(command *cobra.Command, directory *config.Directory) (options paymentfile.Options, err error) {
	options = paymentfile.Options{
		ClusterID: directory.Cluster.ToProtocol().ClusterID, Member: directory.Self.ID, IgnoredColumns: o.ignoredColumns, IgnoredElements: o.ignoredElements,
		ShortensReferences: o.shortensReferences, InstantTimeout: o.instantTimeout,
	}
	if o.instantTimeout < 0 || o.instantTimeout > payment.MaxAcceptanceTime {
		return options, fmt.Errorf("--instant-timeout is %v, expected at most %v and not negative", o.instantTimeout, payment.MaxAcceptanceTime)
	}
	switch o.decimalSeparator {
	case "":
	case ".", ",":
		options.DecimalSeparator = o.decimalSeparator[0]
	default:
		return options, fmt.Errorf(`--decimal-separator is %q, expected "." or ","`, o.decimalSeparator)
	}
	options.Currency, err = paymentconfig.GetCurrency(directory.Cluster)
	if err != nil {
		return options, err
	}
	err = o.parseTotals(command, &options)
	return options, err
}

// parseTotals also refuses a flag with an empty value, which an unset shell variable gives.
func (o *fileOptions) parseTotals(command *cobra.Command, options *paymentfile.Options) error {
	if command.Flags().Changed("expected-count") {
		count, err := strconv.Atoi(o.expectedCount)
		if err != nil || count < 0 {
			return fmt.Errorf("--expected-count is %q, expected a number of payments", o.expectedCount)
		}
		options.ExpectedCount = &count
	}
	if command.Flags().Changed("expected-sum") {
		sum, err := options.Currency.ParseAmount(o.expectedSum)
		if err != nil {
			return fmt.Errorf("--expected-sum is %q: %w", o.expectedSum, err)
		}
		options.ExpectedSum = &sum
	}
	return nil
}

// fileAction sends or cancels file, and passes its outcomes to report.
type fileAction func(file *submit.File, gateway *api.Client, epochs *protocol.Epochs, report func(submit.Batch) error) error

// processFile validates the file at path, runs action and prints the outcomes.
func (o *fileOptions) processFile(command *cobra.Command, path string, action fileAction) (summary submit.Summary, _ error) {
	ctx := command.Context()
	if o.timeout <= 0 {
		return summary, fmt.Errorf("--timeout is %v, expected a positive duration", o.timeout)
	}
	directory, gateway, err := o.openGateway()
	if err != nil {
		return summary, err
	}
	defer gateway.Close()
	readerOptions, err := o.getReaderOptions(command, directory)
	if err != nil {
		return summary, err
	}
	input, err := os.Open(path)
	if err != nil {
		return summary, err
	}
	defer input.Close()
	fetchDay := sync.OnceValues(func() (api.CurrentDay, error) { return o.fetchBusinessDay(ctx, gateway) })
	readerOptions.GetToday = func() (payment.Date, error) {
		day, err := fetchDay()
		return day.Date, err
	}
	readerOptions.CarriesDetails = sync.OnceValues(func() (bool, error) {
		if directory.Cluster.GetEpochs().Latest().Version >= payment.CompactVersion {
			return true, nil
		}
		day, err := fetchDay()
		return day.ProtocolVersion >= payment.CompactVersion, err
	})
	file, err := submit.Validate(ctx, input, readerOptions)
	if err != nil {
		return summary, fmt.Errorf("%s: %w; nothing was sent", path, err)
	}
	if file.ShortenedCount > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "The remittance information of %d of the payments is shortened to a reference of at most %d characters.\n", file.ShortenedCount, payment.MaxReferenceLength)
	}
	if file.OmittedDetailsCount > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "The payees of %d of the payments get no names, addresses, BICs or purpose codes, which need protocol version %d.\n",
			file.OmittedDetailsCount, payment.CompactVersion)
	}
	send := func(statusOutput io.Writer) (err error) {
		summary, err = writeOutcomes(command, statusOutput, file.PaymentCount, func(report func(submit.Batch) error) error {
			return action(file, gateway, directory.Cluster.GetEpochs(), report)
		})
		return err
	}
	if o.statusReportPath == "" {
		err = send(nil)
	} else {
		err = writeNewFile(o.statusReportPath, send)
	}
	return summary, err
}

// fetchBusinessDay asks the ledger: the local clock may be wrong, and a vote may have moved the close.
func (o *fileOptions) fetchBusinessDay(ctx context.Context, gateway *api.Client) (api.CurrentDay, error) {
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	var current api.CurrentDay
	if err := gateway.SendWithRetries(ctx, api.NewCurrentDayRequest(&current)); err != nil {
		return current, fmt.Errorf("the gateway has not reported the business day: %w", err)
	}
	return current, nil
}

// writeOutcomes prints the outcomes that run reports, and its progress through paymentCount payments.
func writeOutcomes(command *cobra.Command, statusOutput io.Writer, paymentCount int, run func(report func(submit.Batch) error) error) (submit.Summary, error) {
	progress := command.ErrOrStderr()
	report, err := submit.NewReport(command.OutOrStdout(), statusOutput)
	if err != nil {
		return submit.Summary{}, err
	}
	startTime := time.Now()
	progressTime := startTime
	doneCount := 0
	err = run(func(batch submit.Batch) error {
		doneCount += len(batch.Payments)
		if time.Since(progressTime) >= time.Second {
			progressTime = time.Now()
			fmt.Fprintf(progress, "%d of %d payments (%d%%)\n", doneCount, paymentCount, 100*doneCount/paymentCount)
		}
		return report.WriteBatch(batch)
	})
	if err != nil {
		return submit.Summary{}, err
	}
	fmt.Fprintf(progress, "%s in %.1f s\n", &report.Summary, time.Since(startTime).Seconds())
	return report.Summary, report.Close()
}
