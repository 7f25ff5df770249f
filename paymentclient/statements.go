package paymentclient

import (
	"context"
	"io"
	"net/http"
	"net/url"

	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/payment"
)

// StatementFormat is one of the formats of docs/statements.md.
type StatementFormat string

// The formats of a statement.
const (
	StatementCSV     StatementFormat = "csv"
	StatementCamt053 StatementFormat = "camt.053"
)

// WriteStatement streams the member's statement of a business day to output. date may be payment.CurrentDay.
// It does not retry once it has begun to write, so discard the output after an error.
func (c *Client) WriteStatement(ctx context.Context, output io.Writer, date payment.Date, format StatementFormat) error {
	dateText := date.String()
	if date == payment.CurrentDay {
		dateText = "current"
	}
	var body io.ReadCloser
	if err := api.Retry(ctx, func() error {
		// A statement has no timeout, so a call that has one selects the gateway.
		_, err := sendCall[struct{}](ctx, c, &call{method: http.MethodGet, path: "/readyz", hasNoAnswer: true})
		if err == nil {
			body, err = c.gateways[c.failureCount.Load()%uint64(len(c.gateways))].OpenDownload(ctx, "/v1/statements/"+dateText+"?format="+url.QueryEscape(string(format)))
		}
		return err
	}); err != nil {
		return err
	}
	defer body.Close()
	_, err := io.Copy(output, body)
	return err
}
