package httpserver

import (
	"fmt"
	"slices"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestOpenAPIListsEveryRoute(t *testing.T) {
	document, err := openapi3.NewLoader().LoadFromData(openAPIDocument)
	require.NoError(t, err)
	var documented, served []string
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			documented = append(documented, fmt.Sprint(method, " ", path, " ", operation.Extensions["x-scope"]))
		}
	}
	for _, current := range (&Server{}).listRoutes() {
		served = append(served, current.pattern+" "+string(current.scope))
	}
	slices.Sort(documented)
	if slices.Sort(served); !slices.Equal(documented, served) {
		t.Errorf("openapi.yaml has %q, the server has %q", documented, served)
	}
}

func FuzzReadBatch(f *testing.F) {
	f.Add([]byte(`{"payments":[{"id":"p","debtor":"a","creditor":"b","amount":"-1.5","currency":"EUR","reference":"\u00fc"}]}`))
	currency := payment.Currency{Code: "EUR", Exponent: 2}
	f.Fuzz(func(t *testing.T, body []byte) {
		var batch api.Batch
		if err := decodeBody(body, &batch); err != nil {
			if api.IsRetryable(err) {
				t.Errorf("error %v is retryable", err)
			}
			return
		}
		for _, submitted := range batch.Payments {
			var decoded payment.Instruction
			if data, err := submitted.EncodeInstruction(currency); err == nil && (decoded.Decode(data) != nil || string(decoded.ID) != submitted.ID) {
				t.Errorf("the ledger cannot decode %+v", submitted)
			}
		}
	})
}
