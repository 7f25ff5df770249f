package main

import (
	"cmp"
	"runtime/debug"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/tools/submit"
)

// submitGCPercent keeps the peak memory of submit at about 60 MB.
const submitGCPercent = 50

func newSubmitCommand() *cobra.Command {
	var options fileOptions
	command := &cobra.Command{
		Use:   "submit FILE",
		Short: "Submit a CSV, pacs.008 or pacs.004 file through the member's gateway",
		Long: `Submit a CSV file (columns id,debtor,creditor,amount,reference) or a pacs.008 file, or a pacs.004
file of returns, through the member's gateway, in file order. For each payment, print
id,status,reason,sequence,index,time,repeated. repeated is true for a payment that was saved before,
and so was not executed again.

The whole file is validated before anything is sent, and an unknown column or element is refused.
Running the command again resumes the file and pays nothing twice; "viewsync cancel" gives it up.
The exit code is 0 once every payment has an outcome, settled or rejected.`,
		Example: `  viewsync submit --dir cluster/replica-0 payments.csv > outcomes.csv
  viewsync submit --dir cluster/replica-0 --expected-count 3 --expected-sum 1262.50 payments.csv
  viewsync submit --dir cluster/replica-0 --status-report pacs002.xml pacs008.xml`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			debug.SetGCPercent(submitGCPercent)
			sendFile := func(file *submit.File, gateway *api.Client, epochs *protocol.Epochs, report func(submit.Batch) error) error {
				return file.Send(command.Context(), gateway, epochs, options.timeout, report)
			}
			summary, err := options.processFile(command, arguments[0], sendFile)
			return cmp.Or(err, summary.CheckComplete())
		},
	}
	options.addFlags(command)
	return command
}
