//go:build linux

package gateway

import (
	"fmt"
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

// sendFile runs submit or cancel, and returns the reason of the last payment.
func (c *scriptedCluster) sendFile(gateway *caller, content string, isCancellation bool) (reason string) {
	t := gateway.t
	client, err := api.NewClientWithToken(gateway.baseURL, gateway.token, nil)
	require.NoError(t, err)
	defer client.Close()
	epochs := protocol.NewEpochs(c.directories[0].Cluster.ToProtocol())
	file, err := submit.Validate(t.Context(), strings.NewReader(content), paymentfile.Options{Currency: payment.Currency{Code: "EUR", Exponent: 2}})
	require.NoError(t, err)
	report := func(batch submit.Batch) error {
		reason = batch.Outcomes[len(batch.Outcomes)-1].Reason
		return nil
	}
	if isCancellation {
		require.NoError(t, file.Cancel(t.Context(), client, epochs, time.Minute, nil, report))
	} else {
		require.NoError(t, file.Send(t.Context(), client, epochs, time.Minute, report))
	}
	return reason
}

// W3004
func TestStatusRequestTellsAnUnseenMessageFromASubmittedOne(t *testing.T) {
	runAtPayerAndStandby(t, func(t *testing.T, cluster *scriptedCluster, gateway *caller) {
		// The MsgIds of the file exceed the size of a request's headers.
		var file strings.Builder
		for index := range 400 {
			file.WriteString(formatPublicMessage(fmt.Sprintf("message,%026d", index), fmt.Sprint("tx", index), getUETR(index)))
		}
		file.WriteString(formatPublicMessage("first: a,b", "tx", isoUETR))
		require.Equal(t, cluster.sendFile(gateway, file.String(), false), "")
		require.Equal(t, cluster.sendFile(gateway, formatPublicMessage("resent", "tx", isoUETR), false), "")
		for messageID, expected := range map[string]string{"first: a,b": "tx ACSC", "resent": "tx ACSC", "never-sent": mismatchReport} {
			gateway.requireReport("", formatStatusRequestOf(messageID, transactionElement), expected)
		}
	})
}

func TestStatusRequestAboutARefusedFileDoesNotGetTheOutcomeOfAnother(t *testing.T) {
	runAtPayerAndStandby(t, func(t *testing.T, cluster *scriptedCluster, gateway *caller) {
		sendFile := func(message string, isCancellation bool) string {
			return cluster.sendFile(gateway, message, isCancellation)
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
