package gateway

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/isoschema"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

const isoUETR = "3f2b8c1e-5d4a-4f6b-9c7d-1a2b3c4d5e6f"

// formatTransaction returns a payment of 1.00 from member 0 to member 1.
func formatTransaction(transactionID, otherElements string) string {
	return fmt.Sprintf(`<CdtTrfTxInf><PmtId><TxId>%s</TxId></PmtId><IntrBkSttlmAmt Ccy="EUR">1.00</IntrBkSttlmAmt>%s<Dbtr><Nm>Müller &amp; Söhne</Nm></Dbtr>`+
		"<DbtrAcct><Id><IBAN>%s</IBAN></Id></DbtrAcct><CdtrAcct><Id><IBAN>%s</IBAN></Id></CdtrAcct></CdtTrfTxInf>", transactionID, otherElements, getAccountID(0), getAccountID(1))
}

func formatTransferMessage(transactions ...string) string {
	return fmt.Sprintf("<Document><FIToFICstmrCdtTrf><GrpHdr><MsgId>m</MsgId><NbOfTxs>%d</NbOfTxs></GrpHdr>%s</FIToFICstmrCdtTrf></Document>",
		len(transactions), strings.Join(transactions, "\n"))
}

func formatOriginalGroup(messageID string) string {
	return "<OrgnlGrpInf><OrgnlMsgId>" + messageID + "</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>"
}

func formatStatusRequest(transactions ...string) string {
	return "<Document><FIToFIPmtStsReq><GrpHdr/>" + formatOriginalGroup("m") +
		"<TxInf>" + strings.Join(transactions, "</TxInf><TxInf>") + "</TxInf></FIToFIPmtStsReq></Document>"
}

func formatDecisionMessage(messageID, statusElements string) string {
	return "<Document><FIToFIPmtStsRpt><GrpHdr/><OrgnlGrpInfAndSts><OrgnlMsgId>" + messageID + "</OrgnlMsgId></OrgnlGrpInfAndSts><TxInfAndSts>" +
		statusElements + "</TxInfAndSts></FIToFIPmtStsRpt></Document>"
}

// summarizeReport returns the TxId, status, codes and first word of each further information of every transaction.
func summarizeReport(t *testing.T, report []byte) string {
	t.Helper()
	isoschema.ValidateDocument(t, "pacs.002.001.10", string(report))
	var decoded struct {
		Statuses []struct {
			ID          string   `xml:"OrgnlTxId"`
			Status      string   `xml:"TxSts"`
			Codes       []string `xml:"StsRsnInf>Rsn>Cd"`
			Information []string `xml:"StsRsnInf>AddtlInf"`
		} `xml:"FIToFIPmtStsRpt>TxInfAndSts"`
	}
	require.NoError(t, xml.Unmarshal(report, &decoded))
	var summaries []string
	for _, status := range decoded.Statuses {
		words := append([]string{status.ID, status.Status}, status.Codes...)
		for _, information := range status.Information {
			words = append(words, strings.Trim(strings.Fields(information)[0], ":"))
		}
		summaries = append(summaries, strings.TrimSpace(strings.Join(words, " ")))
	}
	return strings.Join(summaries, ", ")
}

func (c *caller) requireReport(parameters, message, expected string) {
	c.t.Helper()
	response := c.sendRequest(http.MethodPost, api.ISO20022Path+parameters, message)
	defer response.Body.Close()
	report := c.readValidResponse(response)
	if response.StatusCode != http.StatusOK || response.Header.Get("Content-Type") != "application/xml" {
		c.t.Fatalf("the response is %d %s, expected a pacs.002", response.StatusCode, report)
	}
	require.Equal(c.t, summarizeReport(c.t, report), expected)
}

func (c *caller) listDocuments(selection string) (documents []string) {
	c.t.Helper()
	for _, ordered := range callEndpoint[api.StreamPage](c, http.MethodGet, "/v1/stream/page?format=pacs.008&"+selection+"=true", nil, http.StatusOK).Payments {
		documents = append(documents, ordered.Document)
	}
	return documents
}

func findElementText(document, name string) string {
	return regexp.MustCompile("<" + name + ">(.*?)</").FindStringSubmatch(document)[1]
}

func TestISO20022PaymentsExecuteOnceAtThePayerAndAStandby(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, standby, payee := cluster.startPayer(), cluster.startStandby(2), cluster.startGateway(1)
	dated := formatTransaction("a", "<IntrBkSttlmDt>"+payment.GetDate(cluster.chain.GetTime()).String()+"</IntrBkSttlmDt>")
	message := formatTransferMessage(dated, strings.Replace(formatTransaction("b", ""), "1.00", "99999999", 1), formatTransaction("a", ""))
	standby.requireReport("", message, "a ACSC, b RJCT AM04 insufficient_funds, a PDNG AM05 duplicate_id")
	payer.requireReport("", message, "a ACSC repeated, b RJCT AM04 insufficient_funds repeated, a PDNG AM05 duplicate_id")

	received := payee.listDocuments("incoming")
	require.Equal(t, len(received), 1)
	isoschema.ValidateDocument(t, "pacs.008.001.08", received[0])
	require.Equal(t, findElementText(received[0], "Nm"), "Müller &amp; Söhne")
	position := findElementText(received[0], "ClrSysRef")
	payee.requireReport("", `<PmtRtr><GrpHdr><NbOfTxs>1</NbOfTxs></GrpHdr><TxInf><RtrId>r</RtrId><OrgnlClrSysRef>`+position+
		`</OrgnlClrSysRef><RtrdIntrBkSttlmAmt Ccy="EUR">0.25</RtrdIntrBkSttlmAmt></TxInf></PmtRtr>`, "r ACSC")
	returned := payer.listDocuments("incoming")[0]
	isoschema.ValidateDocument(t, "pacs.004.001.09", returned)
	require.Equal(t, findElementText(returned, "OrgnlTxId")+" "+findElementText(returned, "OrgnlClrSysRef"), "a "+position)
	cluster.requireTotalPaid(75)
}

func TestISO20022DatesFollowTheBusinessDay(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, today := cluster.startPayer(), payment.GetDate(cluster.chain.GetTime())
	formatDated := func(id string, date payment.Date) string {
		return formatTransferMessage(formatTransaction(id, "<IntrBkSttlmDt>"+date.String()+"</IntrBkSttlmDt>"))
	}
	payer.requireReport("", formatDated("a", today), "a ACSC")
	payer.requireError(http.MethodPost, api.ISO20022Path, formatDated("b", today+1), http.StatusBadRequest, api.CodeInvalidRequest, "is after the business day")
	cluster.chain.SetTime(cluster.chain.GetTime().AddDate(0, 0, 1))
	payer.requireReport("", formatDated("b", today+1), "b ACSC")
}

func TestISO20022DecisionsAndStatusRequests(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer, client := cluster.startManualPayee(), cluster.startPayer(), cluster.openPaymentClient()
	instant := "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf><AccptncDtTm>" + time.Now().Format(time.RFC3339) + "</AccptncDtTm>"
	reports := make(chan []byte)
	go func() {
		message := formatTransferMessage(formatTransaction("a", instant), formatTransaction("r", instant))
		report, _ := client.SendISO20022(t.Context(), []byte(message), paymentclient.ISO20022Options{InstantTimeout: longDeadline}) // summarizeReport fails without one.
		reports <- report
	}()
	payee.waitForReservation("r")
	statusRequest := formatStatusRequest("<OrgnlTxId>a</OrgnlTxId>", "<OrgnlTxId>r</OrgnlTxId>")
	payer.requireReport("", statusRequest, "a PDNG, r PDNG")
	waiting := payee.listDocuments("reserved")
	isoschema.ValidateDocument(t, "pacs.008.001.08", waiting[0])
	require.Equal(t, strings.Contains(waiting[0], "ClrSysRef"), false)

	const accept, reject = "<TxSts>ACCP</TxSts>", "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>"
	first, second := findElementText(waiting[0], "MsgId"), findElementText(waiting[1], "MsgId")
	payer.requireReport("", formatDecisionMessage(first, accept), "PDNG NARR not_reserved")
	for _, other := range []string{"<OrgnlTxId>r</OrgnlTxId>", "<OrgnlTxRef><IntrBkSttlmAmt>9.00</IntrBkSttlmAmt></OrgnlTxRef>"} {
		payee.requireError(http.MethodPost, api.ISO20022Path, formatDecisionMessage(first, other+accept), http.StatusBadRequest, api.CodeInvalidRequest, "is not that of the payment")
	}
	const description = "<OrgnlEndToEndId>NOTPROVIDED</OrgnlEndToEndId><OrgnlTxId>a</OrgnlTxId><OrgnlTxRef><IntrBkSttlmAmt>1.0</IntrBkSttlmAmt></OrgnlTxRef>"
	payee.requireReport("", formatDecisionMessage(first, description+accept), "a ACSC")
	payee.requireReport("", formatDecisionMessage(first, reject), "a ACSC repeated")
	payee.requireReport("", formatDecisionMessage(second, reject), "r RJCT AC04 rejected_by_payee")
	require.Equal(t, strings.ReplaceAll(summarizeReport(t, <-reports), " repeated", ""), "a ACSC, r RJCT AC04 rejected_by_payee")
	payer.requireReport("", statusRequest, "a ACSC, r RJCT AC04 rejected_by_payee")
	cluster.requireTotalPaid(100)
}

func TestStatusRequestDeniesOnlyAPaymentThatCannotHaveExecuted(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, submitted := cluster.startPayer(), newPayment("json", "1")
	submitted.UETR, submitted.TransactionID = isoUETR, "tx"
	payer.requireSettled(submitted)
	formatDate := func(offset payment.Date) string {
		return "<OrgnlTxRef><IntrBkSttlmDt>" + (payment.GetDate(cluster.chain.GetTime()) - offset).String() + "</IntrBkSttlmDt></OrgnlTxRef>"
	}
	cluster.startStandby(2).requireReport("", formatStatusRequest(
		"<OrgnlUETR>"+isoUETR+"</OrgnlUETR>", "<OrgnlTxId>tx</OrgnlTxId><OrgnlUETR>"+isoUETR+"</OrgnlUETR>",
		"<OrgnlTxId>new</OrgnlTxId>"+formatDate(0), "<OrgnlTxId>old</OrgnlTxId>"+formatDate(400),
	), "tx ACSC, tx ACSC, new RJCT AG09 not_found, old PDNG NARR outcome")

	// A copy that was sent before the status request has no newer fencing token.
	require.Equal(t, payer.sendWithoutRedirect(api.ISO20022Path, formatTransferMessage(formatTransaction("new", ""))), http.StatusTemporaryRedirect)
	cluster.requireTotalPaid(100)
	payer.requireReport("", formatTransferMessage(formatTransaction("new", "")), "new ACSC")
}

func TestInvalidISO20022MessagesAreRefusedWhole(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, valid := cluster.startPayer(), formatTransaction("a", "")
	unsupported := formatTransferMessage(valid, formatTransaction("b", "<SttlmTmReq/>"))
	for message, expected := range map[string]string{
		`{"id": "a"}`:           "outside its XML documents",
		formatTransferMessage(): "has no transaction",
		unsupported:             "line 2: CdtTrfTxInf/SttlmTmReq is not supported, and could change whether, when or to whom money moves; to pay without it, add the query parameter ignore_elements=SttlmTmReq",
		formatTransferMessage(valid, formatTransaction("NONREF", "")):                  "NONREF",
		formatTransferMessage(valid) + formatStatusRequest("<OrgnlTxId>a</OrgnlTxId>"): "is not a pacs.008 or pacs.004 message",
		formatStatusRequest("<OrgnlTxId>a</OrgnlTxId>") + formatTransferMessage(valid): "is a second message",
		formatDecisionMessage("000000-5-0", "<TxSts>ACCP</TxSts>"):                     "from this cluster's stream",
	} {
		payer.requireError(http.MethodPost, api.ISO20022Path, message, http.StatusBadRequest, api.CodeInvalidRequest, expected)
	}
	tooMany := formatTransferMessage(strings.Repeat(valid, api.MaxBatchPayments+1))
	payer.requireError(http.MethodPost, api.ISO20022Path, tooMany, http.StatusRequestEntityTooLarge, api.CodeTooLarge, "more than 10000")
	payer.requireError(http.MethodGet, "/v1/stream?format=pacs.008", nil, http.StatusBadRequest, api.CodeInvalidRequest, "incoming=true")
	cluster.requireTotalPaid(0)
	payer.requireReport("?ignore_elements=SplmtryData,SttlmTmReq", unsupported, "a ACSC, b ACSC")
}
