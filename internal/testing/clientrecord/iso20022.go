package clientrecord

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"
)

const (
	iso20022Path   = "/v1/iso20022"
	xmlContentType = "application/xml"
)

// ISO20022Client pays with pacs.008, returns with pacs.004 and looks up with pacs.028. It needs protocol version 5.
var ISO20022Client = ClientKind{
	name: "iso", workloads: []workload{(*client).exchangeMessages}, payOnce: (*client).postMessage, followsRedirects: true, canReuseID: true,
}

// isoDocument is a request or a response. Exactly one message is set.
type isoDocument struct {
	XMLName        xml.Name    `xml:"Document"`
	Transfers      *isoMessage `xml:"FIToFICstmrCdtTrf"`
	Returns        *isoMessage `xml:"PmtRtr"`
	StatusRequests *isoMessage `xml:"FIToFIPmtStsReq"`
	Statuses       []isoStatus `xml:"FIToFIPmtStsRpt>TxInfAndSts"`
}

type isoMessage struct {
	Transactions []isoTransaction `xml:",any"`
	ID           string           `xml:"GrpHdr>MsgId"`
}

// isoTransaction has the elements that the client sends in any kind of message.
type isoTransaction struct {
	ID             string `xml:"PmtId>TxId"`
	UETR           string `xml:"PmtId>UETR"`
	Amount         string `xml:"IntrBkSttlmAmt"`
	Date           string `xml:"IntrBkSttlmDt"`
	Debtor         string `xml:"DbtrAcct>Id>IBAN"`
	Creditor       string `xml:"CdtrAcct>Id>IBAN"`
	Reference      string `xml:"RmtInf>Ustrd"`
	ReturnID       string `xml:"RtrId"`
	ReturnedAmount string `xml:"RtrdIntrBkSttlmAmt"`
	ReturnReason   string `xml:"RtrRsnInf>Rsn>Cd"`
	OriginalID     string `xml:"OrgnlTxId"`
	// The client states these two only in a status request that describes no payment with OriginalID.
	OriginalAmount      string `xml:"OrgnlTxRef>IntrBkSttlmAmt"`
	OriginalMessageName string `xml:"OrgnlGrpInf>OrgnlMsgNmId"`
}

// isoStatus is a TxInfAndSts of a pacs.002.
type isoStatus struct {
	ID       string   `xml:"OrgnlTxId"`
	Status   string   `xml:"TxSts"`
	Remarks  []string `xml:"StsRsnInf>AddtlInf"`
	Position string   `xml:"ClrSysRef"`
}

func formatMessage(name string, transactions []string) rawBody {
	count := fmt.Sprintf("<NbOfTxs>%d</NbOfTxs>", len(transactions))
	if name == "FIToFIPmtStsReq" {
		count = ""
	}
	return rawBody(fmt.Sprintf("<Document><%s><GrpHdr><MsgId>M</MsgId>%s</GrpHdr>%s</%[1]s></Document>", name, count, strings.Join(transactions, "")))
}

// formatOptionalElement returns nothing for an empty text.
func formatOptionalElement(name, text string) string {
	if text == "" {
		return ""
	}
	return fmt.Sprintf("<%s>%s</%[1]s>", name, text)
}

func formatTransfers(rows []Payment) rawBody {
	const format = `<CdtTrfTxInf><PmtId><TxId>%s</TxId>%s</PmtId><IntrBkSttlmAmt Ccy="EUR">%s</IntrBkSttlmAmt>%s` +
		`<DbtrAcct><Id><IBAN>%s</IBAN></Id></DbtrAcct><CdtrAcct><Id><IBAN>%s</IBAN></Id></CdtrAcct><RmtInf><Ustrd>%s</Ustrd></RmtInf></CdtTrfTxInf>`
	var transactions []string
	for _, row := range rows {
		uetr := formatOptionalElement("UETR", row.UETR)
		date := formatOptionalElement("IntrBkSttlmDt", row.Date)
		transactions = append(transactions, fmt.Sprintf(format, row.ID, uetr, row.Amount, date, row.Debtor, row.Creditor, row.Reference))
	}
	return formatMessage("FIToFICstmrCdtTrf", transactions)
}

func formatReturn(row Payment) rawBody {
	const format = `<TxInf><RtrId>%s</RtrId><OrgnlTxId>%s</OrgnlTxId><RtrdIntrBkSttlmAmt Ccy="EUR">%s</RtrdIntrBkSttlmAmt>` +
		`<RtrRsnInf><Rsn><Cd>%s</Cd></Rsn><AddtlInf>%[1]s</AddtlInf></RtrRsnInf></TxInf>`
	return formatMessage("PmtRtr", []string{fmt.Sprintf(format, row.ID, row.Original.ID, row.Amount, row.ReturnReason)})
}

func (c *client) sendMessage(ctx context.Context, message rawBody, maxAttemptCount int) *apiResponse {
	c.beginOperation()
	return c.sendRequest(ctx, newRequest(http.MethodPost, iso20022Path, message), maxAttemptCount)
}

func (c *client) postMessage(ctx context.Context, row Payment) Outcome {
	statuses := c.sendMessage(ctx, formatTransfers([]Payment{row}), 1).document.Statuses
	if len(statuses) == 0 {
		return Outcome{}
	}
	return statuses[0].toEntry().Outcome
}

// formatMisleadingRequests returns two status requests with the TxId paymentID that describe something else: a payment of an amount
// that no client pays, and a return that is named by its original.
func formatMisleadingRequests(paymentID string) []string {
	const format = "<TxInf><OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId>%s</OrgnlGrpInf><OrgnlTxId>%s</OrgnlTxId>%s</TxInf>"
	return []string{
		fmt.Sprintf(format, "", paymentID, `<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">987654321.09</IntrBkSttlmAmt></OrgnlTxRef>`),
		fmt.Sprintf(format, "<OrgnlMsgNmId>pacs.004.001.09</OrgnlMsgNmId>", paymentID, ""),
	}
}

// checkMisleadingRequest returns an error if t is a result of formatMisleadingRequests, and reported is not true of what it describes.
func (t *isoTransaction) checkMisleadingRequest(reported *Entry) error {
	switch {
	case reported.Status == "":
	case t.OriginalMessageName != "":
		return fmt.Errorf("the status request about a return of %q got the status %s, expected PDNG", t.OriginalID, reported.Status)
	case t.OriginalAmount != "" && reported.Reason != codeNotFound:
		return fmt.Errorf("the status request about %q with another amount got the status %s, expected PDNG or AG09", t.OriginalID, reported.Status)
	}
	return nil
}

// exchangeMessages gives a few payments up early, asks for their status, and may then resend them and return one.
func (c *client) exchangeMessages(ctx context.Context) {
	rows := []Payment{c.newPayment("")}
	for range c.random.IntN(3) {
		rows = append(rows, c.drawPayment())
	}
	c.sendMessage(ctx, formatTransfers(rows), 1+c.random.IntN(2))
	var requests []string
	for _, row := range rows {
		uetr := formatOptionalElement("OrgnlUETR", drawElement(c.random, []string{"", row.UETR}))
		reference := formatOptionalElement("OrgnlTxRef", formatOptionalElement("IntrBkSttlmDt", row.Date))
		requests = append(requests, "<TxInf><OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId></OrgnlGrpInf><OrgnlTxId>"+row.ID+"</OrgnlTxId>"+uetr+reference+"</TxInf>")
	}
	requests = append(requests, formatMisleadingRequests(rows[0].ID)...)
	c.sendMessage(ctx, formatMessage("FIToFIPmtStsReq", requests), unlimitedAttempts)
	if c.random.IntN(2) == 0 {
		c.sendMessage(ctx, formatTransfers(rows), 3)
	}
	if c.random.IntN(2) == 0 {
		c.sendMessage(ctx, formatReturn(c.newReturn(rows[0])), 3)
	}
}

// sendDecisionMessage makes one attempt to send decision as the pacs.002 for the pacs.008 in document.
func (b *bank) sendDecisionMessage(ctx context.Context, document string, decision InstantDecision) error {
	const format = `<Document><FIToFIPmtStsRpt><GrpHdr><MsgId>M</MsgId></GrpHdr><OrgnlGrpInfAndSts><OrgnlMsgId>%s</OrgnlMsgId></OrgnlGrpInfAndSts>` +
		`<TxInfAndSts><OrgnlTxId>%s</OrgnlTxId>%s</TxInfAndSts></FIToFIPmtStsRpt></Document>`
	var reserved, response isoDocument
	if err := xml.Unmarshal([]byte(document), &reserved); err != nil {
		return err
	}
	status := "<TxSts>ACCP</TxSts>"
	if !decision.Accept {
		status = "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>" + decision.Reason + "</Cd></Rsn></StsRsnInf>"
	}
	body, err := b.openResponse(ctx, http.MethodPost, iso20022Path, fmt.Appendf(nil, format, reserved.Transfers.ID, reserved.Transfers.Transactions[0].ID, status))
	if err != nil {
		return err
	}
	defer body.Close()
	if err := xml.NewDecoder(body).Decode(&response); err != nil {
		return err
	}
	for _, reported := range response.Statuses {
		b.updateRecord(func() { b.record.MessageOutcomes = append(b.record.MessageOutcomes, reported.toEntry()) })
	}
	return nil
}

func (t *isoTransaction) toPayment() Payment {
	if t.ReturnID == "" {
		return Payment{ID: t.ID, UETR: t.UETR, Amount: t.Amount, Date: t.Date, Debtor: t.Debtor, Creditor: t.Creditor, Reference: t.Reference}
	}
	return Payment{
		ID: t.ReturnID, Reference: t.ReturnID, Amount: t.ReturnedAmount, Purpose: purposeReturn, ReturnReason: t.ReturnReason, Original: Original{ID: t.OriginalID},
	}
}

// toEntry returns no status for PDNG. No two payments of ISO20022Client share an ID, which therefore is the reference too.
func (s *isoStatus) toEntry() Entry {
	entry := Entry{Payment: Payment{ID: s.ID, Reference: s.ID}}
	entry.Status = map[string]string{"ACSC": statusSettled, "RJCT": statusRejected}[s.Status]
	_, _ = fmt.Sscanf(s.Position, "%d-%d", &entry.Sequence, &entry.Index) // A refusal has no position.
	if entry.Status == statusRejected && len(s.Remarks) > 0 {
		entry.Reason, _, _ = strings.Cut(s.Remarks[0], ":")
	}
	for _, remark := range s.Remarks {
		entry.Repeated = entry.Repeated || strings.HasPrefix(remark, "repeated")
	}
	return entry
}

// addMessage adds each transaction as an attempt or a lookup.
func (o *observations) addMessage(exchange *Exchange) error {
	var request, response isoDocument
	if err := xml.Unmarshal([]byte(exchange.RequestBody), &request); err != nil {
		return err
	}
	transactions := cmp.Or(request.Transfers, request.Returns, request.StatusRequests).Transactions
	response.Statuses = make([]isoStatus, len(transactions))
	if exchange.Status == http.StatusOK {
		response.Statuses = nil
		if err := xml.Unmarshal([]byte(exchange.ResponseBody), &response); err != nil {
			return err
		}
	}
	if len(response.Statuses) != len(transactions) {
		return fmt.Errorf("the response has %d statuses, expected %d", len(response.Statuses), len(transactions))
	}
	var err error
	for index, transaction := range transactions {
		reported := response.Statuses[index].toEntry()
		if request.StatusRequests != nil {
			err = cmp.Or(err, transaction.checkMisleadingRequest(&reported))
			o.addStatusRequest(exchange, transaction.OriginalID, reported)
			continue
		}
		added := &attempt{Exchange: exchange, payment: transaction.toPayment(), rowIndex: index}
		o.attempts = append(o.attempts, added)
		if exchange.Status == http.StatusOK {
			err = cmp.Or(err, added.setOutcome(reported))
		}
	}
	return err
}

// addStatusRequest adds a pacs.028 as the JSON lookup with the same result.
func (o *observations) addStatusRequest(exchange *Exchange, paymentID string, reported Entry) {
	added := &lookup{Exchange: new(*exchange), identifier: paymentID}
	switch {
	case reported.Reason == codeNotFound:
		added.Status = http.StatusNotFound
		added.isFinalAbsence = true
	case reported.Status != "":
		added.found = reported
	case exchange.Status == http.StatusOK:
		added.Status = http.StatusAccepted
	}
	o.lookups = append(o.lookups, added)
}
