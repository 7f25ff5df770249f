package iso20022

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/payments/paymentfile"
)

// The descriptive elements say nothing about whether, when or to whom the ledger moves money, apart from the values
// that elementChecker tests. Each is a path with everything below it. docs/reference/iso20022.md summarizes them.
const (
	descriptiveGroupElements       = "CreDtTm BtchBookg PmtTpInf InstgAgt InstdAgt SttlmInf/SttlmMtd SttlmInf/ClrSys"
	descriptiveTransactionElements = "PmtTpInf SttlmPrty SttlmTmIndctn XchgRate ChrgBr ChrgsInf InstgAgt InstdAgt"
	descriptivePartyElements       = "UltmtDbtr InitgPty Dbtr DbtrAgt CdtrAgt Cdtr UltmtCdtr IntrmyAgt1 IntrmyAgt2 IntrmyAgt3 " +
		"PrvsInstgAgt PrvsInstgAgt1 PrvsInstgAgt2 PrvsInstgAgt3 PrvsInstgAgtAcct PrvsInstgAgt1Acct PrvsInstgAgt2Acct PrvsInstgAgt3Acct " +
		"DbtrAcct/Tp DbtrAcct/Ccy DbtrAcct/Nm DbtrAcct/Prxy DbtrAcct/Id/Othr/SchmeNm DbtrAcct/Id/Othr/Issr " +
		"CdtrAcct/Tp CdtrAcct/Ccy CdtrAcct/Nm CdtrAcct/Prxy CdtrAcct/Id/Othr/SchmeNm CdtrAcct/Id/Othr/Issr"
	// The two lists below belong to a transaction of pacs.002 or pacs.028, and to its OrgnlTxRef.
	descriptiveReferenceElements = "OrgnlGrpInf/OrgnlCreDtTm InstgAgt InstdAgt"
	descriptiveOriginalElements  = descriptivePartyElements +
		" Amt ReqdColltnDt ReqdExctnDt CdtrSchmeId SttlmInf PmtTpInf PmtMtd MndtRltdInf RmtInf DbtrAgtAcct CdtrAgtAcct Purp"
)

// elementTrees holds the accepted elements of each type of message. The keys of its paths are their prefixes.
var elementTrees = map[*messageLayout]*elementNode{
	&transferLayout: newElementTree(&transferLayout, map[string]string{
		"GrpHdr/": descriptiveGroupElements,
		"CdtTrfTxInf/": descriptiveTransactionElements + " " + descriptivePartyElements +
			" PmtId/ClrSysRef AccptncDtTm PoolgAdjstmntDt InstdAmt MndtRltdInf Purp RgltryRptg Tax RltdRmtInf RmtInf",
	}),
	&returnLayout: newElementTree(&returnLayout, map[string]string{
		"":                "OrgnlGrpInf",
		"GrpHdr/":         descriptiveGroupElements + " Authstn GrpRtr",
		"TxInf/":          descriptiveTransactionElements + " OrgnlGrpInf OrgnlTxRef ClrSysRef RtrdInstdAmt CompstnAmt RtrRsnInf",
		"TxInf/RtrChain/": descriptivePartyElements,
	}),
	&statusReportLayout: newElementTree(&statusReportLayout, map[string]string{
		"":                        "GrpHdr",
		"OrgnlGrpInfAndSts/":      "OrgnlCreDtTm StsRsnInf NbOfTxsPerSts",
		"TxInfAndSts/":            descriptiveReferenceElements + " StsId StsRsnInf ChrgsInf AccptncDtTm PrcgDt FctvIntrBkSttlmDt AcctSvcrRef ClrSysRef CdtSttlmKey",
		"TxInfAndSts/OrgnlTxRef/": descriptiveOriginalElements,
	}),
	&statusRequestLayout: newElementTree(&statusRequestLayout, map[string]string{
		"":                  "GrpHdr",
		"OrgnlGrpInf/":      "OrgnlCreDtTm OrgnlNbOfTxs OrgnlCtrlSum",
		"TxInf/":            descriptiveReferenceElements + " StsReqId",
		"TxInf/OrgnlTxRef/": descriptiveOriginalElements,
	}),
}

// elementNode is an accepted element.
type elementNode struct {
	children map[string]*elementNode
	// isDescriptive means that every descendant is accepted too.
	isDescriptive bool
}

func newElementTree(layout *messageLayout, descriptivePaths map[string]string) *elementNode {
	root := &elementNode{}
	for _, path := range layout.fieldPaths {
		root.addPath(path)
	}
	for prefix, paths := range descriptivePaths {
		for path := range strings.FieldsSeq(paths) {
			root.addPath(strings.Split(prefix+path, "/")).isDescriptive = true
		}
	}
	return root
}

func (n *elementNode) addPath(path []string) *elementNode {
	for _, name := range path {
		if n.children == nil {
			n.children = map[string]*elementNode{}
		}
		n.children[name] = cmp.Or(n.children[name], &elementNode{})
		n = n.children[name]
	}
	return n
}

// namedMember is an agent that a message names by its member number.
type namedMember struct {
	role         string
	number, line int
	isInGroup    bool
}

// elementChecker passes a document to a pacsReader, and refuses whatever that would drop although it could change a
// payment. It hides the elements in ignoredNames.
type elementChecker struct {
	elementFilter
	reader   *pacsReader
	envelope *envelopeChecker
	member   int
	// nodes holds the open message and its open elements.
	nodes []*elementNode
	// clearingSystem and memberID belong to the open ClrSysMmbId.
	clearingSystem, memberID string
	// identifiedAccounts holds the parent and the name of each account with an ID in the open transaction.
	identifiedAccounts [][2]string
	// receivers are the agents between the sender and the creditor's agent of the open transaction.
	receivers []namedMember
	// debtorError is set while the open return names another member as its debtor, and no member as DbtrAgt.
	debtorError error
	// lostPartyError names the first element of the open transaction that satisfies isLostPartyElement.
	lostPartyError error
}

// newElementChecker also makes reader pass each payment to the checker first.
func newElementChecker(reader *pacsReader, options paymentfile.Options) *elementChecker {
	otherMessageProblem := "is not a pacs.008 or pacs.004 message"
	if reader.references != nil {
		otherMessageProblem = "is a second message; send " + reader.layout.element + " alone"
	}
	c := &elementChecker{
		elementFilter: newElementFilter(options.IgnoredElements), reader: reader, envelope: newEnvelopeChecker(&reader.dates, otherMessageProblem), member: options.Member,
	}
	visit := reader.visit
	reader.visit = func(completed paymentfile.Payment) error {
		if err := cmp.Or(c.debtorError, c.checkReceivers(&completed), c.markLostParty(&completed)); err != nil {
			return err
		}
		c.receivers = slices.DeleteFunc(c.receivers, func(agent namedMember) bool { return !agent.isInGroup })
		return visit(completed)
	}
	return c
}

func (c *elementChecker) startElement(path []string, tags []startTag, line int) error {
	name := path[len(path)-1]
	attributes := tags[len(tags)-1].attributes
	if c.skipStart(path, c.envelope, c.reader.messageDepth) {
		return nil
	}
	if err := c.reader.startElement(path, attributes, line); err != nil {
		return err
	}
	isDescriptive := false
	switch {
	case c.reader.messageDepth == len(path):
		c.nodes = append(c.nodes[:0], elementTrees[c.reader.layout])
		c.receivers = nil
		if err := c.envelope.startMessage(path, tags, c.reader.layout, line); err != nil {
			return err
		}
	case c.reader.messageDepth > 0:
		c.nodes = c.nodes[:len(path)-c.reader.messageDepth]
		if name == c.reader.layout.transactionElement {
			c.identifiedAccounts = c.identifiedAccounts[:0]
		}
		node := c.nodes[len(c.nodes)-1]
		if !node.isDescriptive {
			node = node.children[name]
		}
		if node == nil {
			return c.newRefusal(path, line, unsupportedProblem)
		}
		if relativePath := path[c.reader.messageDepth:]; c.lostPartyError == nil && isLostPartyElement(relativePath) {
			lostName := strings.Join(relativePath[1:], "/")
			c.lostPartyError = paymentfile.NewError(line, lostName, "would not reach the payee; to pay without it, pass --ignore-element %s", lostName)
		}
		c.nodes = append(c.nodes, node)
		isDescriptive = node.isDescriptive
	default:
		if err := c.envelope.startElement(path, tags, line); err != nil {
			return err
		}
		isDescriptive = c.envelope.descriptiveDepth > 0
	}
	if isDescriptive {
		return nil
	}
	return c.checkAttributes(name, attributes, line)
}

func (c *elementChecker) checkText(path []string, text []byte, line int) error {
	if c.ignoredDepth > 0 || c.reader.messageDepth > 0 {
		return nil
	}
	return c.envelope.checkText(path, text, line)
}

const unsupportedProblem = "is not supported, and could change whether, when or to whom money moves"

func newRefusal(path []string, line int, problem string) error {
	return paymentfile.NewError(line, strings.Join(path, "/"), "%s; to pay without it, pass --ignore-element %s", problem, path[len(path)-1])
}

// newRefusal names an element of the open message by its path within that message.
func (c *elementChecker) newRefusal(path []string, line int, problem string) error {
	return newRefusal(path[c.reader.messageDepth:], line, problem)
}

func (c *elementChecker) endElement(path []string, text []byte, line int) error {
	if c.skipEnd(path) {
		return nil
	}
	if err := c.checkValue(path, bytes.TrimSpace(text), line); err != nil {
		return err
	}
	return c.reader.endElement(path, text, line)
}

// getAncestor returns the name of the element that is distance levels above the last of path, or an empty string.
func getAncestor(path []string, distance int) string {
	if distance >= len(path) {
		return ""
	}
	return path[len(path)-1-distance]
}

func isAccount(name string) bool { return name == "DbtrAcct" || name == "CdtrAcct" }

func (c *elementChecker) checkValue(path []string, value []byte, line int) error {
	switch name, parent := getAncestor(path, 0), getAncestor(path, 1); {
	case c.reader.messageDepth == 0:
		return c.envelope.endElement(path, string(value), line)
	case c.reader.references != nil && !slices.Contains(path, "OrgnlTxRef"): // The agents of a status route no money.
	case name == "SttlmMtd" && getAncestor(path, 2) == "GrpHdr" && string(value) == "COVE":
		return c.newRefusal(path, line, "is COVE, so a separate cover payment moves the money")
	case name == "GrpRtr" && string(value) != "false" && string(value) != "0":
		return c.newRefusal(path, line, "asks to return a whole group, but only the listed payments would be returned")
	case name == "IntrBkSttlmDt" && parent == "GrpHdr":
		if _, err := c.reader.dates.ParseSettlementDate(string(value)); err != nil {
			return paymentfile.NewError(line, name, "%v", err)
		}
	case name == "Ccy" && isAccount(parent) && string(value) != c.reader.currency.Code:
		return paymentfile.NewError(line, strings.Join(path[c.reader.messageDepth:], "/"), "is %.40q, expected the cluster's currency %s", value, c.reader.currency.Code)
	case parent == "Id" && isAccount(getAncestor(path, 2)):
		account := [2]string{getAncestor(path, 3), getAncestor(path, 2)}
		if slices.Contains(c.identifiedAccounts, account) {
			return paymentfile.NewError(line, account[1], "has two IDs, expected either IBAN or Othr")
		}
		if account[0] == c.reader.layout.transactionElement || account[0] == "RtrChain" || account[0] == "OrgnlTxRef" {
			c.identifiedAccounts = append(c.identifiedAccounts, account)
		}
	case parent == "ClrSysId" && (name == "Prtry" || !strings.EqualFold(string(value), clearingSystemName)):
		c.clearingSystem = string(value)
	case name == "MmbId":
		c.memberID = string(value)
	case name == "ClrSysMmbId":
		return c.checkAgent(path, line)
	}
	return nil
}

// checkAgent checks the ClrSysMmbId at path.
func (c *elementChecker) checkAgent(path []string, line int) error {
	system, role := c.clearingSystem, getAncestor(path, 2)
	number, numberError := paymentfile.ParseMemberNumber(c.memberID)
	c.clearingSystem, c.memberID = "", ""
	switch isSender := role == "InstgAgt" || role == "DbtrAgt"; {
	case system == "" && numberError == nil && slices.Contains(path, "OrgnlTxRef"):
		c.reader.markUnqualifiedMember(path)
	case system == "" && numberError == nil:
		return paymentfile.NewError(line, role, "has the MmbId %d without ClrSysId/Prtry; set that to %s for a member of this cluster, or name the other clearing system",
			number, clearingSystemName)
	case !strings.EqualFold(system, clearingSystemName) || slices.Contains(path, "OrgnlTxRef"):
	case numberError != nil:
		return paymentfile.NewError(line, role, "has an MmbId that is not a member number")
	case isSender && number != c.member:
		return paymentfile.NewError(line, role, "is member %d, but member %d submits the file", number, c.member)
	case role == "DbtrAgt":
		c.debtorError = nil
	case role == "Agt" && getAncestor(path, 3) == "Dbtr" && number != c.member:
		c.debtorError = paymentfile.NewError(line, "Dbtr/Agt", "is member %d, but member %d submits the file and is not the DbtrAgt", number, c.member)
	case role == "InstdAgt" || strings.HasPrefix(role, "IntrmyAgt"):
		c.addReceiver(namedMember{role, number, line, getAncestor(path, 3) == "GrpHdr"})
	}
	return nil
}

// addReceiver keeps at most two different members for the group and two for the transaction. One of two fails checkReceivers.
func (c *elementChecker) addReceiver(added namedMember) {
	const maxCount = 2
	count := 0
	for _, agent := range c.receivers {
		if agent.isInGroup != added.isInGroup {
			continue
		}
		count++
		if agent.number == added.number || count == maxCount {
			return
		}
	}
	c.receivers = append(c.receivers, added)
}

// checkReceivers refuses a route through any member but the one that must own the creditor.
func (c *elementChecker) checkReceivers(completed *paymentfile.Payment) error {
	expected, isNamed := completed.CreditorMember, completed.HasCreditorMember
	if completed.Return != nil {
		expected, isNamed = completed.Return.Original.Member, completed.Return.Original.HasMember
	}
	for _, agent := range c.receivers {
		if !isNamed || agent.number != expected {
			return paymentfile.NewError(agent.line, agent.role, "is member %d, but the CdtrAgt of the transaction on line %d is not; money goes directly to the creditor's member",
				agent.number, completed.Line)
		}
	}
	return nil
}
