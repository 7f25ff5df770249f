package gateway

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// formatPublicMessage has no private detail, so a successor needs no key of its predecessor to compare the payment.
func formatPublicMessage(messageID, transactionID, uetr string) string {
	return strings.Replace(formatMessageWithUETR(messageID, transactionID, uetr), "<Dbtr><Nm>Müller &amp; Söhne</Nm></Dbtr>", "", 1)
}

func TestStatusRequestAboutARefusedMessageDoesNotGetTheOutcomeOfAPredecessor(t *testing.T) {
	cluster := newScriptedCluster(t)
	saved, uetrElement := formatPublicMessage("first", "tx", isoUETR), formatElement(isoUETR, "OrgnlUETR")
	cluster.startPayer().requireReport("", saved, "tx ACSC")
	successor := cluster.startSuccessor()
	successor.requireReport("", formatPublicMessage("resent", "tx", isoUETR), "tx ACSC repeated")
	successor.requireReport("", formatPublicMessage("second", "other", isoUETR), "other PDNG AM05 duplicate_id")
	successor.requireReport("", strings.Replace(formatPublicMessage("third", "tx", isoUETR), "1.00", "2.00", 1), "tx PDNG AM05 duplicate_id")
	successor.requireReport("", formatPublicMessage("first", "tx", getUETR(1)), "tx PDNG AM05 duplicate_id")
	// A payment of the successor with the same ID does not hide that of the predecessor.
	successor.requireSettled(newSuccessorPayment("tx"))
	successor.requireReport("", strings.Replace(formatPublicMessage("fourth", "tx", isoUETR), "1.00", "2.00", 1), "tx PDNG AM05 duplicate_id")
	for range 2 {
		successor.requireReport("", formatStatusRequestOf("second", uetrElement), "PDNG NARR mismatch")
		for _, messageID := range []string{"third", "fourth"} {
			successor.requireReport("", formatStatusRequestOf(messageID, transactionElement+uetrElement), "tx PDNG NARR mismatch")
		}
		for _, messageID := range []string{"first", "resent"} {
			successor.requireReport("", formatStatusRequestOf(messageID, transactionElement+uetrElement, uetrElement), "tx ACSC, tx ACSC")
		}
		// The undated payment outlasts the window and the gateway's disk.
		successor.stop()
		require.NoError(t, os.RemoveAll(cluster.directories[2].GetGatewayPath()))
		cluster.advanceDays(windowDays + 1)
		successor = cluster.startSuccessor()
	}
}

func TestRefusedMessageIsRecordedWithoutWaitingForTheIndexOfAPredecessor(t *testing.T) {
	cluster := newScriptedCluster(t)
	old := newPayment("old", "1")
	old.UETR = isoUETR
	cluster.missingSequence.Store(uint64(cluster.startPayer().requireSettled(old).Sequence))
	cluster.advanceDays(windowDays + 1)
	successor := cluster.startSuccessor()
	// The gateway that has refused the message may have been another one, whose index is complete.
	require.NoError(t, successor.client.SendWithRetries(t.Context(), api.NewConflictsRequest([]api.MessageConflict{{MessageID: "refused", UETR: isoUETR}})))
	cluster.missingSequence.Store(0)
	uetrElement := formatElement(isoUETR, "OrgnlUETR")
	successor.requireReport("", formatStatusRequestOf("refused", uetrElement), "PDNG NARR mismatch")
	successor.requireReport("", formatStatusRequestOf("old", uetrElement), "old ACSC")
}

func TestStatusRequestAboutARefusedReturnDoesNotGetTheOutcomeOfAnother(t *testing.T) {
	cluster := newScriptedCluster(t)
	received := newIncomingPayment("received", 1)
	received.UETR = isoUETR
	cluster.startGateway(1).requireSettled(received)
	uetrElement := formatElement(isoUETR, "OrgnlUETR")
	formatReturn := func(messageID, amount string) string {
		return fmt.Sprintf(`<PmtRtr><GrpHdr><MsgId>%s</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><TxInf><RtrId>r</RtrId>%s<RtrdIntrBkSttlmAmt Ccy="EUR">%s</RtrdIntrBkSttlmAmt></TxInf></PmtRtr>`,
			messageID, uetrElement, amount)
	}
	formatRequest := func(messageID string) string {
		const returnID = "<OrgnlTxId>r</OrgnlTxId>"
		return strings.Replace(formatStatusRequestOf(messageID, returnID, returnID+uetrElement, uetrElement), "pacs.008.001.08", "pacs.004.001.09", 1)
	}
	former := cluster.startPayer()
	former.requireReport("", formatReturn("first", "0.25"), "r ACSC")
	former.requireReport("", formatReturn("second", "0.50"), "r PDNG AM05 duplicate_id")
	former.requireReport("", formatRequest("first"), "r ACSC, r ACSC, PDNG NARR return")
	former.requireReport("", formatRequest("second"), "r PDNG NARR mismatch, r PDNG NARR mismatch, PDNG NARR return")
	// No request names a predecessor's return by a UETR of its own.
	cluster.startSuccessor().requireReport("", formatRequest("second"), "r PDNG NARR former, r PDNG NARR former, PDNG NARR return")
}

func TestSuccessorKnowsTheMessagesThatItsPredecessorRefused(t *testing.T) {
	for _, isDated := range []bool{false, true} {
		t.Run(fmt.Sprint("dated=", isDated), func(t *testing.T) {
			cluster := newScriptedCluster(t)
			formatMessage := func(messageID, transactionID, amount string) string {
				message := strings.Replace(formatPublicMessage(messageID, transactionID, isoUETR), "1.00", amount, 1)
				if !isDated {
					return message
				}
				date := formatElement(payment.GetDate(cluster.chain.GetTime()).String(), "IntrBkSttlmDt")
				return strings.Replace(message, "</IntrBkSttlmAmt>", "</IntrBkSttlmAmt>"+date, 1)
			}
			former, uetrElement := cluster.startPayer(), formatElement(isoUETR, "OrgnlUETR")
			former.requireReport("", formatMessage("first", "tx", "1.00"), "tx ACSC")
			former.requireReport("", formatMessage("second", "other", "1.00"), "other PDNG AM05 duplicate_id")
			former.requireReport("", formatMessage("third", "tx", "2.00"), "tx PDNG AM05 duplicate_id")
			if !isDated {
				cluster.advanceDays(windowDays + 1)
			}
			successor := cluster.startSuccessor()
			successor.requireReport("", formatStatusRequestOf("second", uetrElement), "PDNG NARR mismatch")
			successor.requireReport("", formatStatusRequestOf("third", transactionElement+uetrElement), "tx PDNG NARR mismatch")
			successor.requireReport("", formatStatusRequestOf("first", transactionElement+uetrElement, uetrElement), "tx ACSC, tx ACSC")
		})
	}
}
