package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/csvfile"
	"mirova.example/viewsync/internal/payments/dayreport"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

func newDayCommand() *cobra.Command {
	var options callOptions
	return newCommandGroup("day", "Fetch or check the turnover and net positions of a business day", newDayGetCommand(), newDayVerifyCommand(),
		options.addFlags(&cobra.Command{
			Use: "current", Short: "Print the open business day and when it closes", Args: cobra.NoArgs,
			Example: "  viewsync day current --dir cluster/replica-0",
			RunE: func(command *cobra.Command, _ []string) error {
				return options.printResult(command, api.NewCurrentDayRequest(&api.CurrentDay{}))
			},
		}))
}

func newDayGetCommand() *cobra.Command {
	var options callOptions
	return options.addFlags(&cobra.Command{
		Use: "get [DATE]", Short: "Print the signed report of a closed business day, by default the last", Args: cobra.MaximumNArgs(1),
		Example: "  viewsync day get --dir cluster/replica-0 2027-01-08 > day.json",
		RunE: func(command *cobra.Command, arguments []string) error {
			date, err := payment.ParseDate(cmp.Or(arguments...))
			if err != nil {
				return fmt.Errorf("%q is %w", arguments[0], err)
			}
			if date == 0 {
				var current api.CurrentDay
				if err := options.sendRequest(command.Context(), api.NewCurrentDayRequest(&current)); err != nil {
					return err
				}
				date = current.Date - 1
			}
			return options.printResult(command, dayreport.NewRequest(date, &dayreport.Report{}))
		},
	})
}

func newDayVerifyCommand() *cobra.Command {
	var clusterPath, newerPath string
	command := &cobra.Command{
		Use: "verify FILE", Short: "Check a day's report offline, and print its positions as CSV", Args: cobra.ExactArgs(1),
		Long: `Check a day's report against the cluster's genesis file, and print its positions as CSV. Each member has
a row for the counterparty "all", with its balances, and one for each member with which it has turnover.

If a signer's key has been retired, the exit code is 3. Fetch the day's report again then. If that lacks the
turnover, pass it as --newer, which proves the saved report.`,
		Example: "  viewsync day verify --cluster cluster/cluster.toml day.json > positions.csv",
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := config.LoadCluster(clusterPath)
			if err != nil {
				return err
			}
			report, day, err := verifyDayFile(cluster, cmp.Or(newerPath, arguments[0]))
			if err != nil {
				return err
			}
			positions := &report.Day
			if newerPath != "" {
				positions, err = verifySavedDay(cluster, arguments[0], day)
			}
			if err != nil {
				return err
			}
			fmt.Fprintf(command.ErrOrStderr(), "Valid: %d replicas of epoch %d attest business day %s, which closed after sequence %d.\n",
				len(report.Signatures), report.Epoch, report.Day.Date, report.Day.LastSequence)
			if latestEpoch := cluster.GetEpochs().Latest().Epoch; latestEpoch > report.Epoch {
				printEpochWarning(command.ErrOrStderr(), "report", report.Epoch, latestEpoch)
			}
			return writePositions(command.OutOrStdout(), positions)
		},
	}
	addClusterFileFlag(command, &clusterPath)
	command.Flags().StringVar(&newerPath, "newer", "", "a later report of the same day, whose signers prove FILE after its own have retired their keys")
	return command
}

func readDayFile(cluster *config.Cluster, path string) (*dayreport.Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	report, err := paymentclient.ReadClusterDayReport(cluster, file)
	if err != nil {
		return nil, fmt.Errorf("%s is invalid: %w", path, err)
	}
	return report, nil
}

func verifyDayFile(cluster *config.Cluster, path string) (*dayreport.Report, *payment.Day, error) {
	report, err := readDayFile(cluster, path)
	if err != nil {
		return nil, nil, err
	}
	day, err := paymentclient.VerifyDayReport(cluster, report)
	if err != nil {
		return nil, nil, addRetiredSignersExitCode(fmt.Errorf("%s is invalid: %w", path, err))
	}
	return report, day, nil
}

// verifySavedDay returns the day in the report at path if it has the digest of proven, which covers the turnover.
func verifySavedDay(cluster *config.Cluster, path string, proven *payment.Day) (*dayreport.Day, error) {
	report, err := readDayFile(cluster, path)
	if err != nil {
		return nil, err
	}
	currency, err := paymentconfig.GetCurrency(cluster)
	if err != nil {
		return nil, err
	}
	day, _, err := report.Verify(cluster.GetEpochs(), currency)
	if err != nil {
		return nil, fmt.Errorf("%s is invalid: %w", path, err)
	}
	if day.GetDigest() != proven.GetDigest() {
		return nil, fmt.Errorf("%s, a report of %s, differs from the report of %s in --newer", path, day.Date, proven.Date)
	}
	return &report.Day, nil
}

func writePositions(output io.Writer, day *dayreport.Day) error {
	rows := csvfile.NewWriter(output)
	err := rows.WriteRow("date", "member", "counterparty", "sent_count", "sent", "received_count", "received", "net",
		"opening_balance", "funded", "defunded", "reassigned", "closing_balance")
	writePosition := func(member int, counterparty string, position *dayreport.Position, balances [5]string) {
		row := []string{day.Date.String(), strconv.Itoa(member), counterparty, "", "", "", "", position.Net}
		if sent, received := position.Sent, position.Received; sent != nil {
			copy(row[3:], []string{fmt.Sprint(sent.Count), sent.Amount, fmt.Sprint(received.Count), received.Amount})
		}
		err = cmp.Or(err, rows.WriteRow(append(row, balances[:]...)...))
	}
	for _, m := range day.Members {
		writePosition(m.Member, "all", &m.Position, [...]string{m.OpeningBalance, m.Funded.Amount, m.Defunded.Amount, m.Reassigned, m.ClosingBalance})
		for _, position := range m.Counterparties {
			writePosition(m.Member, strconv.Itoa(position.Member), &position, [5]string{})
		}
	}
	return cmp.Or(err, rows.Flush())
}
