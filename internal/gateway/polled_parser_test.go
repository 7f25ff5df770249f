package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
)

func TestPolledConnectionSkipsLineBreaksAfterABody(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	polled := gateway.openPolledConnection(1)
	for index, lineBreaks := range [][2]string{{"", "\r\n"}, {"\r\n", ""}, {"", "\r\n"}, {"", "\r\n"}, {"\r\n", "\r\n"}} {
		polled.sendText(lineBreaks[0] + polled.formatPayment("", fmt.Sprint("p-", index), "1") + lineBreaks[1])
		polled.requireResponse(http.StatusOK, "settled")
	}
	polled.sendText(polled.formatRequest("GET "+api.PaymentsPath+"/p-0", ""))
	polled.requireResponse(http.StatusOK, "settled")
}

func TestPolledConnectionAppliesTheMarksOfABatchSequence(t *testing.T) {
	cluster := newScriptedCluster(t)
	polled := cluster.startPayer().openPolledConnection(1)
	polled.sendText(strings.Replace(polled.formatPayment("", "marked", "1"), "\r\n", "\r\n"+api.BatchSequenceHeader+": 1.AQ\r\n", 1))
	polled.requireResponse(http.StatusConflict, "")
	cluster.requireTotalPaid(100)
}
