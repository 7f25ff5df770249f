package paymentclient

import (
	"cmp"
	"context"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/internal/payments/receipt"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
)

// Receipt proves its field Payment. Its JSON form is the document of docs/reference/receipt-format.md.
type Receipt = receipt.Receipt

// GetReceipt returns the receipt of the payment at a position, which the member sent or received. A payer
// has the position in its Outcome, and a payee in its statement. The error may be ErrNotFound.
func (c *Client) GetReceipt(ctx context.Context, sequence uint64, index int) (*Receipt, error) {
	position := api.Position{Sequence: protocol.Sequence(sequence), Index: uint32(index)}
	var issued Receipt
	if err := c.sendRequest(ctx, receipt.NewRequestByPosition(position, &issued)); err != nil {
		return nil, convertNotFound(err)
	}
	return &issued, nil
}

// ErrRetiredSigners means that a known later epoch has retired keys that signed a receipt or day report. Get it again.
var ErrRetiredSigners = query.ErrRetiredSigners

// ErrNotFinal means that a receipt shows a refusal that used up no ID, so the payment may have settled at another position.
var ErrNotFinal = receipt.ErrNotFinal

// VerifyReceipt checks document offline against the genesis cluster.toml at clusterPath. It knows of keys that were
// retired after document.Epoch only from an epochs.bin beside that file. The error may be ErrRetiredSigners or ErrNotFinal.
func VerifyReceipt(clusterPath string, document *Receipt) error {
	cluster, err := config.LoadCluster(clusterPath)
	if err != nil {
		return err
	}
	currency, err := paymentconfig.GetCurrency(cluster)
	if err != nil {
		return err
	}
	epochs, err := document.Verify(cluster.GetEpochs(), currency)
	if err != nil {
		return err
	}
	return cmp.Or(document.CheckSigners(epochs), document.CheckFinal())
}
