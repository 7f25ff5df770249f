package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func formatElement(text string, path ...string) string {
	for index := len(path) - 1; index >= 0; index-- {
		text = fmt.Sprintf("<%s>%s</%[1]s>", path[index], text)
	}
	return text
}

// addStatedFields gives submitted each field that listStatedFacts describes.
func addStatedFields(submitted api.Payment) api.Payment {
	submitted.TransactionID = "tx"
	submitted.InstructionID = "instruction"
	submitted.EndToEndID = "end-to-end"
	submitted.Reference = "Invoice  7"
	submitted.DebtorName = "Jürgen"
	submitted.DebtorAddress = "Weg 1, Köln"
	submitted.CreditorBIC = "PSSTFRPP"
	return submitted
}

// listStatedFacts returns, by element name, a true and a false statement about a result of addStatedFields that executed today.
func listStatedFacts(today payment.Date) map[string][2]string {
	describe := func(trueText, falseText string, path ...string) [2]string {
		return [2]string{formatElement(trueText, path...), formatElement(falseText, path...)}
	}
	const original = "OrgnlTxRef"
	return map[string][2]string{
		"OrgnlInstrId":    describe("instruction", "other", "OrgnlInstrId"),
		"OrgnlEndToEndId": describe("end-to-end", "other", "OrgnlEndToEndId"),
		"OrgnlUETR":       describe("", isoUETR, "OrgnlUETR"),
		"IntrBkSttlmAmt":  describe("1.0", "2", original, "IntrBkSttlmAmt"),
		"IntrBkSttlmDt":   describe(today.String(), (today - 1).String(), original, "IntrBkSttlmDt"),
		"DbtrAcct":        describe(getAccountID(0), getAccountID(2), original, "DbtrAcct", "Id", "IBAN"),
		"CdtrAcct":        describe(getAccountID(1), getAccountID(2), original, "CdtrAcct", "Id", "IBAN"),
		"DbtrAgt":         describe(iso20022.FormatAgent("DbtrAgt", 0, "COBADEFF"), iso20022.FormatAgent("DbtrAgt", 2, ""), original),
		"CdtrAgt":         describe(iso20022.FormatAgent("CdtrAgt", 1, ""), iso20022.FormatAgent("CdtrAgt", 2, ""), original),
		"RmtInf":          describe("Invoice 7", "Invoice 8", original, "RmtInf", "Ustrd"),
		"Dbtr/Nm":         describe("Jürgen", "Zoë", original, "Dbtr", "Pty", "Nm"),
		"Dbtr/PstlAdr":    describe("<AdrLine>Weg 1</AdrLine><AdrLine>Köln</AdrLine>", "<AdrLine>Weg 2, Köln</AdrLine>", original, "Dbtr", "Pty", "PstlAdr"),
		"/CdtrAgt":        describe("PSSTFRPPXXX", "COBADEFF", original, "CdtrAgt", "FinInstnId", "BICFI"),
	}
}

func TestStatusRequestComparesEveryStatedFact(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	position := payer.requireSettled(addStatedFields(newPayment("json", "1")))
	now := cluster.chain.GetTime()
	facts := listStatedFacts(payment.GetDate(now))
	facts["ClrSysRef"] = [2]string{formatElement(api.FormatPosition(position), "ClrSysRef"), formatElement("999-0", "ClrSysRef")}
	facts["AccptncDtTm"] = [2]string{formatElement(now.Format(time.RFC3339), "AccptncDtTm"), formatElement(now.AddDate(0, 0, 3).Format(time.RFC3339), "AccptncDtTm")}
	for name, statements := range facts {
		t.Log(name)
		payer.requireReport("", formatStatusRequestOf("json", transactionElement+statements[0], transactionElement+statements[1]), "tx ACSC, tx PDNG NARR mismatch")
	}
	payer.requireReport("", formatStatusRequestOf("other-json", transactionElement), "tx PDNG NARR mismatch")
	request := formatStatusRequestOf("json", transactionElement)
	payer.requireReport("", strings.Replace(request, "pacs.008.001.08", "camt.056.001.08", 1), "tx PDNG NARR unsupported")
	payer.requireReport("", strings.Replace(request, "pacs.008.001.08", "pacs.004.001.09", 1), "tx PDNG NARR mismatch")
	payer.requireReport("", strings.Replace(request, "pacs.008.001.08", "JSON", 1), "tx ACSC")
}

func TestStatusRequestComparesTheDateThatThePaymentWasGiven(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	cluster.advanceDays(1)
	today := payment.GetDate(cluster.chain.GetTime())
	late := newPayment("tx", "1")
	late.Date = (today - 1).String()
	payer.requireOutcomes("settled insufficient_funds", late, newPayment("undated", "99999999"))
	statements := listStatedFacts(today)["IntrBkSttlmDt"]
	payer.requireReport("", formatStatusRequest(transactionElement+statements[0], transactionElement+statements[1], "<OrgnlTxId>undated</OrgnlTxId>"+statements[0]),
		"tx PDNG NARR mismatch, tx ACSC, undated RJCT AM04 insufficient_funds")
}

func TestStatusRequestDoesNotDenyThePaymentThatItsMessageIDNames(t *testing.T) {
	payer := newScriptedCluster(t).startPayer()
	payer.requireSettled(newPayment("json", "1"))
	payer.requireReport("", formatStatusRequestOf("json", transactionElement), "tx PDNG NARR mismatch")
	repeatsID := newPayment("invoice", "1")
	repeatsID.EndToEndID = repeatsID.ID
	payer.requireSettled(repeatsID)
	payer.requireReport("", formatStatusRequestOf("invoice", transactionElement), "tx PDNG NARR mismatch")
	// A MsgId may equal the TxId of another message.
	payer.requireReport("", formatTransferMessage(formatTransaction("1001", "")), "1001 ACSC")
	payer.requireReport("", formatStatusRequestOf("1001", transactionElement), "tx RJCT AG09 not_found")
}

func TestDecisionComparesEveryStatedFact(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee := cluster.startManualPayee()
	waitForOutcome := cluster.startPayer().startPayment(api.NewPaymentRequest, addStatedFields(newInstantPayment("json", longDeadline)))
	payee.waitForReservation("json")
	messageID := findElementText(payee.listDocuments("reserved")[0], "MsgId")
	facts := listStatedFacts(payment.GetDate(cluster.chain.GetTime()))
	const accept = "<TxSts>ACCP</TxSts>"
	for name, statements := range facts {
		payee.requireError(http.MethodPost, api.ISO20022Path, formatDecisionMessage(messageID, accept+statements[1]), http.StatusBadRequest, api.CodeInvalidRequest, name+" is not that")
	}
	withSum := strings.Replace(formatDecisionMessage(messageID, accept), "</OrgnlMsgId>", "</OrgnlMsgId><OrgnlCtrlSum>2.00</OrgnlCtrlSum>", 1)
	payee.requireError(http.MethodPost, api.ISO20022Path, withSum, http.StatusBadRequest, api.CodeInvalidRequest, "OrgnlCtrlSum is not that")
	cluster.requireTotalPaid(0)
	payee.requireReport("", strings.Replace(withSum, "2.00", "1.00", 1), "tx ACSC")
	require.Equal(t, waitForOutcome().Status, payment.StatusSettled)
	for _, statements := range facts {
		payee.requireReport("", formatDecisionMessage(messageID, accept+statements[0]), "tx ACSC repeated")
	}
}

func TestStatusRequestNeverDeniesAReturn(t *testing.T) {
	cluster := newScriptedCluster(t)
	submitted := addStatedFields(newPayment("json", "1"))
	submitted.UETR = isoUETR
	cluster.startPayer().requireSettled(submitted)
	payee := cluster.startGateway(1)
	payee.requireSettled(newReturn("r", "0.40", api.Original{UETR: isoUETR}))
	const returnID = "<OrgnlTxId>r</OrgnlTxId>"
	uetr := formatElement(isoUETR, "OrgnlUETR")
	describe := func(amount string) string { return formatElement(amount, "OrgnlTxRef", "IntrBkSttlmAmt") }
	request := formatStatusRequest(uetr, transactionElement, returnID, returnID+uetr+describe("0.40"), returnID+uetr+describe("1.00"),
		returnID+describe("0.50"), returnID+formatElement(getUETR(1), "OrgnlUETR"))
	payee.requireReport("", strings.Replace(request, "pacs.008.001.08", "pacs.004.001.09", 1),
		"PDNG NARR return, tx PDNG NARR return, r ACSC, r ACSC, r PDNG NARR mismatch, r PDNG NARR mismatch, r PDNG NARR mismatch")
}

func TestStatusRequestDoesNotDenyAReceivedOrReservedPayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee := cluster.startManualPayee()
	payer := cluster.startPayer()
	submitted := newPaymentOfTransaction("json", "1")
	submitted.UETR = isoUETR
	payer.requireSettled(submitted)
	waitForOutcome := payer.startPayment(api.NewPaymentRequest, newInstantPayment("instant", longDeadline))
	reserved := payee.waitForReservation("instant")
	ownDebtor := formatElement(getAccountID(1), "OrgnlTxRef", "DbtrAcct", "Id", "IBAN")
	const instantID = "<OrgnlTxId>instant</OrgnlTxId>"
	request := formatStatusRequest(transactionElement, "<OrgnlTxId>json</OrgnlTxId>", formatElement(isoUETR, "OrgnlUETR"), instantID,
		transactionElement+ownDebtor, instantID+ownDebtor, "<OrgnlTxId>other</OrgnlTxId>")
	const expected = "tx PDNG NARR incoming, json PDNG NARR incoming, PDNG NARR incoming, instant PDNG NARR incoming, " +
		"tx RJCT AG09 not_found, instant RJCT AG09 not_found, other RJCT AG09 not_found"
	payee.requireReport("", request, expected)
	payee.decidePayment(reserved, true, "")
	waitForOutcome()
	payee.requireReport("", request, expected)
}

func TestPayeeCannotGiveTheCodeOfAPaymentThatWasNeverSent(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee := cluster.startManualPayee()
	payer := cluster.startPayer()
	waitForOutcome := payer.startPayment(api.NewPaymentRequest, newInstantPayment("tx", longDeadline))
	payee.decidePayment(payee.waitForReservation("tx"), false, "AG09")
	waitForOutcome()
	payer.requireReport("", formatStatusRequest(transactionElement), "tx RJCT NARR rejected_by_payee")
}

func TestMisreadIDIsNeitherDeniedNorPaidAgainOverHTTP(t *testing.T) {
	const request = "<OrgnlTxId>MÄRZ</OrgnlTxId>"
	const withoutParties = "?ignore_elements=Dbtr"
	message := formatTransferMessage(formatTransaction("MÄRZ", ""))
	recent := newScriptedCluster(t).startPayer()
	recent.requireSettled(newPayment("MÃ„RZ", "1"))
	recent.requireReport("", formatStatusRequest(request), "MÄRZ RJCT AG09 not_found")
	recent.requireReport("", message, "MÄRZ ACSC")

	cluster := startScriptedCluster(t, func(*scriptedCluster) {})
	upgraded := cluster.startPayer()
	upgraded.requireSettled(newPayment("MÃ„RZ", "1"))
	upgraded.requireReport("", formatStatusRequest(request, transactionElement), "MÄRZ PDNG NARR misread, tx RJCT AG09 not_found")
	upgraded.requireError(http.MethodPost, api.ISO20022Path+withoutParties, message, http.StatusBadRequest, api.CodeInvalidRequest, "under the misread ID")
	upgraded.requireReport(withoutParties, formatTransferMessage(formatTransaction("MÖRZ", "")), "MÖRZ ACSC")
	cluster.requireTotalPaid(200)
}

func TestMessageThatWouldLoseAnElementOnlyRepeatsASavedPayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	for paymentID, test := range map[string]struct{ elements, parameter string }{
		"instant":    {formatElement("INST", "PmtTpInf", "LclInstrm", "Cd"), "ignore_elements=LclInstrm"},
		"ultimate":   {formatElement("n", "UltmtDbtr", "Nm"), "ignore_elements=UltmtDbtr"},
		"document":   {formatElement("4711", "RmtInf", "Strd", "RfrdDocInf", "Nb"), "shorten_references=true"},
		"two-fields": {formatElement("<Ustrd>text</Ustrd>"+formatElement("RF18", "Strd", "CdtrRefInf", "Ref"), "RmtInf"), "shorten_references=true"},
	} {
		message := formatTransferMessage(formatTransaction(paymentID, test.elements))
		payer.requireError(http.MethodPost, api.ISO20022Path, message, http.StatusBadRequest, api.CodeInvalidRequest, "add the query parameter "+test.parameter)
		remark := ""
		if strings.HasPrefix(test.parameter, "shorten") {
			remark = " shortened"
		}
		payer.requireReport("?"+test.parameter, message, paymentID+" ACSC"+remark)
		payer.requireReport("", message, paymentID+" ACSC repeated"+remark)
	}
	cluster.requireTotalPaid(400)
}

func TestSupersededGatewayAnswersNoStatusRequestWithPending(t *testing.T) {
	cluster := newScriptedCluster(t)
	cutLink := advertiseRelay(t, cluster.directories[0])
	first := cluster.startPayer()
	cluster.withholdPayment("tx")
	first.requireUnknownOutcome(newPayment("tx", "1"))
	cluster.waitForRequests(1)
	request := formatStatusRequest(transactionElement)
	first.requireReport("", request, "tx PDNG")
	cutLink()
	cluster.startStandby(1).requireSettled(newPayment("tx", "1"))
	response := first.sendRequest(http.MethodPost, api.ISO20022Path+"?timeout_ms=1000", request)
	defer response.Body.Close()
	if report := first.readValidResponse(response); response.StatusCode == http.StatusOK {
		require.Equal(t, summarizeReport(t, report), "tx ACSC")
	} else if response.StatusCode != http.StatusGatewayTimeout {
		require.Equal(t, response.StatusCode, http.StatusServiceUnavailable)
	}
}

func TestStatusRequestAboutARefusedMessageDoesNotGetTheOutcomeOfAnother(t *testing.T) {
	formatMessage := func(messageID string, transactions ...string) string {
		return strings.Replace(formatTransferMessage(transactions...), "<MsgId>m<", "<MsgId>"+messageID+"<", 1)
	}
	cluster := newScriptedCluster(t)
	payer, saved := cluster.startPayer(), formatTransaction("tx", "")
	other := strings.Replace(saved, "1.00", "2.00", 1)
	payer.requireReport("", formatMessage("first", saved, other), "tx ACSC, tx PDNG AM05 duplicate_id")
	payer.requireReport("", formatMessage("second", other), "tx PDNG AM05 duplicate_id")
	payer.requireReport("", formatMessage("resent", saved), "tx ACSC repeated")
	for range 2 {
		payer.requireReport("", formatStatusRequestOf("second", transactionElement), "tx PDNG NARR mismatch")
		payer.requireReport("", formatStatusRequestOf("first", transactionElement), "tx ACSC")
		payer.requireReport("", formatStatusRequestOf("resent", transactionElement), "tx ACSC")
		// The undated payment outlasts the window and the gateway's disk.
		payer.stop()
		cluster.removeOutbox()
		cluster.advanceDays(windowDays + 1)
		payer = cluster.startPayer()
	}
}

func formatMessageWithUETR(messageID, transactionID, uetr string) string {
	transaction := strings.Replace(formatTransaction(transactionID, ""), "</PmtId>", formatElement(uetr, "UETR")+"</PmtId>", 1)
	return strings.Replace(formatTransferMessage(transaction), "<MsgId>m<", "<MsgId>"+messageID+"<", 1)
}

func TestStatusRequestTellsARefusedTransactionFromTheSavedOneByEachIdentifier(t *testing.T) {
	payer, uetrElement := newScriptedCluster(t).startPayer(), formatElement(isoUETR, "OrgnlUETR")
	payer.requireReport("", formatMessageWithUETR("first", "tx", isoUETR), "tx ACSC")

	// The bank reuses its MsgId and TxId for a payment with another UETR.
	payer.requireReport("", formatMessageWithUETR("first", "tx", getUETR(1)), "tx PDNG AM05 duplicate_id")
	payer.requireReport("", formatStatusRequestOf("first", transactionElement, transactionElement+uetrElement, uetrElement), "tx PDNG NARR mismatch, tx ACSC, tx ACSC")

	// Another message reuses only the UETR, in upper case.
	payer.requireReport("", formatMessageWithUETR("second", "other", strings.ToUpper(isoUETR)), "other PDNG AM05 duplicate_id UETR")
	payer.requireReport("", formatStatusRequestOf("second", transactionElement+uetrElement, uetrElement), "tx ACSC, PDNG NARR mismatch")

	// A third one reuses both for another amount.
	payer.requireReport("", strings.Replace(formatMessageWithUETR("third", "tx", isoUETR), "1.00", "2.00", 1), "tx PDNG AM05 duplicate_id")
	payer.requireReport("", formatStatusRequestOf("third", transactionElement+uetrElement), "tx PDNG NARR mismatch")
}

// No record says whether submit of v0.4.0 has omitted the details of its payment.
func TestAddedDetailsAreOtherContentInAnUpgradedCluster(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version4)
	cluster.chain.ActivateVersion(protocol.Version5)
	payer := cluster.startPayer()
	submitted := newPaymentOfTransaction("tx", "1")
	submitted.Reference = "Invoice 7"
	payer.requireSettled(submitted)
	submitted.PurposeCode = "SALA"
	response := payer.sendRequest(http.MethodPost, "/v1/payments", submitted)
	defer response.Body.Close()
	knownbug.ExpectFailure(t, "W3005", func(t testing.TB) { require.Equal(t, response.StatusCode, http.StatusConflict) })
}
