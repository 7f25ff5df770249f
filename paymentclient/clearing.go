package paymentclient

import (
	"context"
	"fmt"
	"io"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/dayreport"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/payment"
)

// ReturnPayment pays back all or a part of a payment that the member received. Its errors are those of Pay.
func (c *Client) ReturnPayment(ctx context.Context, request payment.Return) (Outcome, error) {
	return getOnlyOutcome(c.ReturnBatch(ctx, []payment.Return{request}))
}

// ReturnBatch is ReturnPayment for 1 to MaxBatchSize returns.
func (c *Client) ReturnBatch(ctx context.Context, requests []payment.Return) ([]Outcome, error) {
	var batch api.Batch
	for index := range requests {
		if err := requests[index].Validate(); err != nil {
			return nil, fmt.Errorf("%w: return %d: %w", ErrRefused, index, err)
		}
		batch.Payments = append(batch.Payments, api.NewReturn(&requests[index], c.currency))
	}
	return c.sendBatch(ctx, batch)
}

// FundAccount credits transfer.Creditor with money from outside the ledger. transfer has no Debtor, and the
// member must be the settlement agent. Its errors are those of Pay.
func (c *Client) FundAccount(ctx context.Context, transfer payment.Transfer) (Outcome, error) {
	return c.moveLiquidity(ctx, payment.PurposeFunding, transfer)
}

// DefundAccount is the inverse of FundAccount: it debits transfer.Debtor, and transfer has no Creditor.
func (c *Client) DefundAccount(ctx context.Context, transfer payment.Transfer) (Outcome, error) {
	return c.moveLiquidity(ctx, payment.PurposeDefunding, transfer)
}

func (c *Client) moveLiquidity(ctx context.Context, purpose payment.Purpose, transfer payment.Transfer) (Outcome, error) {
	transfer.Purpose = purpose
	if err := transfer.Validate(); err != nil {
		return Outcome{}, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	submitted := api.NewPayment(transfer, c.currency)
	var outcome api.Outcome
	if err := c.sendTransfers(ctx, api.NewPaymentRequest(&submitted, &outcome), submitted); err != nil {
		return Outcome{}, err
	}
	return convertOutcome(outcome), nil
}

// SetAccountStatus blocks, unblocks or closes one of the member's accounts. If a concurrent call has set another
// status, the error may be an *Error with the code "status_superseded".
func (c *Client) SetAccountStatus(ctx context.Context, accountID string, status payment.AccountStatus) error {
	if _, err := payment.AppendSetStatus(nil, accountID, status); err != nil {
		return err
	}
	return c.sendRequest(ctx, api.NewStatusChange(accountID, status, &api.Account{}))
}

// GetAccountStatus returns the status of one of the member's accounts.
func (c *Client) GetAccountStatus(ctx context.Context, accountID string) (payment.AccountStatus, error) {
	var account api.Account
	if err := c.sendRequest(ctx, api.NewAccountRead(accountID, &account)); err != nil {
		return 0, err
	}
	return payment.ParseAccountStatus(account.Status)
}

// CurrentDay is the open business day.
type CurrentDay = api.CurrentDay

// GetCurrentDay returns the open business day. Every earlier one has closed.
func (c *Client) GetCurrentDay(ctx context.Context) (CurrentDay, error) {
	var day CurrentDay
	if err := c.sendRequest(ctx, api.NewCurrentDayRequest(&day)); err != nil {
		return CurrentDay{}, err
	}
	return day, nil
}

// DayReport proves the balances, turnover and net positions of a closed business day. Store and send it as JSON.
type DayReport = dayreport.Report

// GetDayReport returns the report of a closed business day, signed by f+1 replicas of the current epoch.
func (c *Client) GetDayReport(ctx context.Context, date payment.Date) (*DayReport, error) {
	var report DayReport
	if err := c.sendRequest(ctx, dayreport.NewRequest(date, &report)); err != nil {
		return nil, err
	}
	return &report, nil
}

// ReadDayReport decodes the JSON form of a report without verifying it. It refuses unknown and repeated names,
// and more than 32 MiB, which a report exceeds after thousands of epochs. Prefer ReadClusterDayReport.
func ReadDayReport(input io.Reader) (*DayReport, error) { return dayreport.Read(input, nil) }

// ReadClusterDayReport is ReadDayReport, except that the epoch proofs of cluster do not count toward the size limit.
func ReadClusterDayReport(cluster *client.Cluster, input io.Reader) (*DayReport, error) {
	return dayreport.Read(input, cluster.ToProtocol())
}

// VerifyDayReport checks report offline, against the epochs that cluster knows, and returns the day that it proves.
// The error may be ErrRetiredSigners.
func VerifyDayReport(cluster *client.Cluster, report *DayReport) (*payment.Day, error) {
	currency, err := paymentconfig.GetCurrency(cluster)
	if err != nil {
		return nil, err
	}
	day, epochs, err := report.Verify(cluster.GetEpochs(), currency)
	if err == nil {
		err = report.CheckSigners(epochs)
	}
	if err != nil {
		return nil, err
	}
	return day, nil
}
