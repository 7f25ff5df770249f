package submit

import (
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/testing/isoschema"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func writeReport(t *testing.T, outcomes ...api.Outcome) (summary Summary, rows, statuses string) {
	var csvOutput, statusOutput strings.Builder
	report, err := NewReport(&csvOutput, &statusOutput)
	require.NoError(t, err)
	require.NoError(t, report.WriteBatch(Batch{Payments: make([]paymentfile.Payment, len(outcomes)), Outcomes: outcomes}))
	require.NoError(t, report.Close())
	isoschema.ValidateDocument(t, "pacs.002.001.10", statusOutput.String())
	_, rows, _ = strings.Cut(csvOutput.String(), "\n")
	return report.Summary, rows, statusOutput.String()
}

func TestEveryOutputMarksARepeat(t *testing.T) {
	first := api.Outcome{
		ID: "a", Result: api.Result{Status: payment.StatusSettled}, Position: &api.Position{Sequence: 7}, Time: time.Date(2027, 1, 2, 3, 4, 5, 0, time.UTC),
	}
	repeat := first
	repeat.Repeated = true
	summary, rows, statuses := writeReport(t, first, repeat)
	require.Equal(t, rows, "a,settled,,7,0,2027-01-02T03:04:05Z,false\na,settled,,7,0,2027-01-02T03:04:05Z,true\n")
	require.Equal(t, summary.String(), "1 settled, 0 rejected, 1 repeated (not executed again; first outcomes: settled 1, rejected 0)")
	require.Equal(t, strings.Count(statuses, "<AddtlInf>repeated"), 1)
	require.Equal(t, strings.Count(statuses, "<AccptncDtTm>2027-01-02T03:04:05Z"), 2)
	require.NoError(t, summary.CheckComplete())
}

func TestUnknownOutcomeIsNeverARejection(t *testing.T) {
	summary, rows, statuses := writeReport(t, api.Outcome{ID: "a", Result: api.Result{Status: api.StatusUnknown}})
	require.Equal(t, rows, "a,unknown,,,,,false\n")
	require.Equal(t, summary.String(), "0 settled, 0 rejected, 1 unknown")
	require.Equal(t, strings.Count(statuses, "<TxSts>PDNG"), 1)
	require.ErrorContains(t, summary.CheckComplete(), "outcome unknown")
}
