//go:build linux

package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/submit"
	"mirova.example/viewsync/payment"
)

func TestStatusRequestAboutARefusedFileDoesNotGetTheOutcomeOfAnother(t *testing.T) {
	runAtPayerAndStandby(t, func(t *testing.T, cluster *scriptedCluster, gateway *caller) {
		client, err := api.NewClientWithToken(gateway.baseURL, gateway.token, nil)
		require.NoError(t, err)
		defer client.Close()
		epochs := protocol.NewEpochs(cluster.directories[0].Cluster.ToProtocol())
		sendFile := func(message string, isCancellation bool) (reason string) {
			file, err := submit.Validate(t.Context(), strings.NewReader(message), paymentfile.Options{Currency: payment.Currency{Code: "EUR", Exponent: 2}})
			require.NoError(t, err)
			report := func(batch submit.Batch) error {
				reason = batch.Outcomes[0].Reason
				return nil
			}
			if isCancellation {
				require.NoError(t, file.Cancel(t.Context(), client, epochs, time.Minute, nil, report))
			} else {
				require.NoError(t, file.Send(t.Context(), client, epochs, time.Minute, report))
			}
			return reason
		}
		require.Equal(t, sendFile(formatPublicMessage("first", "tx", isoUETR), false), "")
		require.Equal(t, sendFile(formatPublicMessage("second", "tx", getUETR(1)), false), "duplicate_id")
		require.Equal(t, sendFile(formatPublicMessage("third", "other", isoUETR), false), "duplicate_id")
		require.Equal(t, sendFile(formatPublicMessage("cancelled", "tx", getUETR(2)), true), "duplicate_id")

		uetrElement := formatElement(isoUETR, "OrgnlUETR")
		gateway.requireReport("", formatStatusRequestOf("second", transactionElement), "tx PDNG NARR mismatch")
		gateway.requireReport("", formatStatusRequestOf("third", uetrElement), "PDNG NARR mismatch")
		gateway.requireReport("", formatStatusRequestOf("cancelled", transactionElement), "tx PDNG NARR mismatch")
		gateway.requireReport("", formatStatusRequestOf("first", transactionElement, uetrElement), "tx ACSC, tx ACSC")
	})
}

func TestInvalidMessageConflictsAreRefused(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	for _, conflict := range []api.MessageConflict{{ID: "tx"}, {MessageID: "m"}, {MessageID: "m", ID: "tx", UETR: isoUETR}, {MessageID: "m", UETR: "x"}, {MessageID: "m", ID: "\n"}} {
		err := gateway.client.Call(t.Context(), http.MethodPost, api.ISO20022Path+"?conflicts=true", []api.MessageConflict{conflict}, nil)
		require.Equal(t, api.HasCode(err, api.CodeInvalidRequest), true)
	}
}
