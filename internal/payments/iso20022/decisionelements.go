package iso20022

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

// statusReportLayout stands for a pacs.002 in the counts of an envelope.
var statusReportLayout messageLayout

// decisionChildren maps each element of a pacs.002 whose children are checked to the accepted ones.
var decisionChildren = map[string][]string{
	decisionLayout.element:      strings.Fields("GrpHdr OrgnlGrpInfAndSts TxInfAndSts"),
	decisionLayout.groupElement: strings.Fields("OrgnlMsgId OrgnlMsgNmId OrgnlCreDtTm OrgnlNbOfTxs OrgnlCtrlSum GrpSts StsRsnInf NbOfTxsPerSts"),
	decisionLayout.transactionElement: strings.Fields("StsId OrgnlGrpInf OrgnlInstrId OrgnlEndToEndId OrgnlTxId OrgnlUETR TxSts StsRsnInf ChrgsInf " +
		"AccptncDtTm PrcgDt FctvIntrBkSttlmDt AcctSvcrRef ClrSysRef CdtSttlmKey InstgAgt InstdAgt OrgnlTxRef"),
}

// decisionChecker is elementChecker for a pacs.002, whose acceptance moves money too.
type decisionChecker struct {
	elementFilter
	reader   *referenceReader
	envelope *envelopeChecker
}

func newDecisionChecker(ignoredNames []string) *decisionChecker {
	// A reservation ends within a minute, so no date of its envelope can postpone a decision.
	dates := &paymentfile.DateParser{GetToday: func() (payment.Date, error) { return payment.CurrentDay, nil }}
	return &decisionChecker{elementFilter: elementFilter{ignoredNames: ignoredNames}, reader: &referenceReader{layout: &decisionLayout}, envelope: newEnvelopeChecker(dates)}
}

func (c *decisionChecker) startElement(path []string, attributes []xml.Attr, line int) error {
	if c.skipStart(path, c.envelope, c.reader.messageDepth) {
		return nil
	}
	if err := c.reader.startElement(path, attributes, line); err != nil {
		return err
	}
	name := getAncestor(path, 0)
	var err error
	switch children := decisionChildren[getAncestor(path, 1)]; {
	case c.reader.messageDepth == len(path):
		err = c.envelope.startMessage(path, &statusReportLayout, line)
	case c.reader.messageDepth == 0:
		err = c.envelope.startElement(path, line)
	case children == nil:
		return nil
	case !slices.Contains(children, name):
		return newRefusal(path[c.reader.messageDepth:], line, unsupportedProblem)
	}
	if c.envelope.descriptiveDepth > 0 {
		return err
	}
	return cmp.Or(err, c.checkAttributes(name, attributes, line))
}

func (c *decisionChecker) endElement(path []string, text []byte, line int) error {
	switch {
	case c.skipEnd(path):
		return nil
	case c.reader.messageDepth == 0:
		return c.envelope.endElement(path, string(bytes.TrimSpace(text)), line)
	}
	return c.reader.endElement(path, text, line)
}

func (c *decisionChecker) checkText(path []string, text []byte, line int) error {
	if c.ignoredDepth > 0 || c.reader.messageDepth > 0 {
		return nil
	}
	return c.envelope.checkText(path, text, line)
}
