package paymentclient

import (
	"context"
	"strconv"
	"strings"
	"time"

	"mirova.example/viewsync/internal/payments/api"
)

// ISO20022Options say how the gateway reads a pacs.008 or pacs.004. A resend needs the same options.
type ISO20022Options struct {
	// InstantTimeout, unless it is 0, makes each INST payment wait for its payee until that long after its AccptncDtTm.
	InstantTimeout time.Duration
	// IgnoredElements names the elements that are not read.
	IgnoredElements []string
	// ShortensReferences accepts remittance text above payment.MaxReferenceLength, of which the payee gets only a part.
	ShortensReferences bool
}

// SendISO20022 sends a pacs.008, pacs.004, pacs.002 or pacs.028 message, and returns the pacs.002 with the outcomes. Its
// errors are those of Pay, and it is safe to repeat.
func (c *Client) SendISO20022(ctx context.Context, message []byte, options ISO20022Options) ([]byte, error) {
	var report api.StatusReport
	request := api.NewISO20022Request(message, &report)
	request.SetParameter(api.InstantTimeoutParameter, strconv.FormatInt(options.InstantTimeout.Milliseconds(), 10))
	request.SetParameter(api.IgnoredElementsParameter, strings.Join(options.IgnoredElements, ","))
	request.SetParameter(api.ShortenReferencesParameter, strconv.FormatBool(options.ShortensReferences))
	if err := c.sendTransfers(ctx, request); err != nil {
		return nil, err
	}
	return report, nil
}
