package iso20022

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"mirova.example/viewsync/internal/payments/paymentfile"
)

// An envelope is everything outside the messages of a file. An element that holds other
// elements may have any name. Any other element is a statement about the file, such as a test flag, so it must be
// descriptive or have a value that envelopeChecker accepts. docs/reference/iso20022.md summarizes them.
var (
	// descriptiveEnvelopeElements are accepted with everything below them that checkValue does not read.
	descriptiveEnvelopeElements = strings.Fields(
		// The business application header and the business file header of ISO 20022.
		"CharSet Fr To BizMsgIdr MsgDefIdr MktPrctc CreDt PssblDplct Prty Sgntr Rltd " +
			"PyldIdr CreDtAndTm PssblDplctFlg SysUsr PyldTp PyldTpDtls DocTp MsgId CreDtTm " +
			// The header of a SEPA bulk file.
			"SndgInst RcvgInst FileRef SrvcId SrvcID FType FDtTm FileDtTm FileCycleNo RoutingInd " +
			// The headers of SWIFT Alliance, and XML signatures.
			"Revision SenderReference MessageIdentifier Format SubFormat Sender Receiver UserReference ValidationLevel " +
			"MessageCreator MessageNature ProductInfo Sumid ServiceURI MessageTypeURI Priority IsPossibleDuplicate " +
			"DuplicateHistory IsNotificationRequested Network SessionNr SeqNr SWIFTNetNetworkInfo SecurityInfo LAU " +
			"From MsgRef MsgName CrDate Signature",
	)
	// containerElements are accepted without content too.
	containerElements = strings.Fields("AppHdr MsgHdr Header Body Trailer InterfaceInfo NetworkInfo")
	// messageOnlyElements begin a message or refer to a payment, so they are no part of an envelope.
	messageOnlyElements = strings.Fields("GrpHdr Assgnmt PmtId OrgnlMsgId OrgnlInstrId OrgnlEndToEndId OrgnlTxId OrgnlUETR")

	countElementPattern = regexp.MustCompile(`^(Num[A-Za-z]{1,8}Blk|(Ttl)?NbOfDocs)$`)
	// countedLayouts holds the messages that each count element declares. Any other match of countElementPattern
	// counts a type of message that is refused, and must be zero.
	countedLayouts = map[string][]*messageLayout{
		"NumCTBlk":    {&transferLayout},
		"NumRFRBlk":   {&returnLayout},
		"NbOfDocs":    messageLayouts,
		"TtlNbOfDocs": messageLayouts,
	}
)

// headerName is the business application header, which accompanies one message.
const headerName = "AppHdr"

// cancellationElement begins a camt.056.
const (
	cancellationElement = "FIToFIPmtCxlReq"
	cancellationAdvice  = "cancel a payment that has no outcome with viewsync cancel or POST /v1/cancellations, and ask the payee to return a settled one"
)

// declaredCount is the sum of the count elements with one name, and the line of the last.
type declaredCount struct {
	count uint64
	line  int
}

// envelopeChecker refuses whatever the envelope says that could change whether money moves.
type envelopeChecker struct {
	dates *paymentfile.DateParser
	// otherMessageProblem describes a message that the reader does not expect.
	otherMessageProblem string
	// descriptiveDepth is the length of the path of the open descriptive element, or zero.
	descriptiveDepth int
	// isLeaf means that no element has ended since the last one began.
	isLeaf bool
	// declaredCounts and messageCounts belong to the open root element. The first has only keys of countedLayouts.
	declaredCounts map[string]declaredCount
	messageCounts  map[*messageLayout]uint64
	// unpairedHeaderCount is the number of AppHdr elements in the file, less that of its messages and of the ignored
	// elements that may be messages. headerLine is the line of the last AppHdr.
	unpairedHeaderCount int
	headerLine          int
	// definition is the MsgDefIdr of a header whose message has not begun.
	definition xmlField
}

func newEnvelopeChecker(dates *paymentfile.DateParser, otherMessageProblem string) *envelopeChecker {
	return &envelopeChecker{
		dates: dates, otherMessageProblem: otherMessageProblem, declaredCounts: map[string]declaredCount{}, messageCounts: map[*messageLayout]uint64{},
	}
}

func (c *envelopeChecker) startElement(path []string, tags []startTag, line int) error {
	name := getAncestor(path, 0)
	switch {
	case name == cancellationElement:
		return paymentfile.NewError(line, name, "%s; %s", c.otherMessageProblem, cancellationAdvice)
	case len(path) > 1 && slices.Contains(messageOnlyElements, name):
		return paymentfile.NewError(line, getAncestor(path, 1), "%s", c.otherMessageProblem)
	case getAncestor(path, 1) == "Document" && isForeignMessage(getNamespaceType(tags)):
		return paymentfile.NewError(line, name, "%s", c.otherMessageProblem)
	}
	if c.descriptiveDepth == 0 && slices.Contains(descriptiveEnvelopeElements, name) {
		c.descriptiveDepth = len(path)
	}
	if name == headerName {
		c.unpairedHeaderCount++
		c.headerLine = line
	}
	c.isLeaf = true
	return nil
}

// startMessage records a message at path. It refuses one that a descriptive element only quotes, and one that its
// namespace or its header declares to be of another type.
func (c *envelopeChecker) startMessage(path []string, tags []startTag, layout *messageLayout, line int) error {
	if c.descriptiveDepth > 0 {
		return newRefusal(path[:c.descriptiveDepth], line, "contains a message, which may be no order to pay")
	}
	// The namespace may be on the prefix of Document alone.
	declaredType := cmp.Or(getNamespaceType(tags), getNamespaceType(tags[:len(tags)-1]), layout.name)
	if declaredType != layout.name {
		return paymentfile.NewError(line, layout.element, "has the namespace of %s, expected that of %s", declaredType, layout.name)
	}
	if headerType := cmp.Or(findMessageType(c.definition.text), layout.name); headerType != layout.name {
		return newRefusal([]string{c.definition.name}, c.definition.line, fmt.Sprintf("names %s, but the message is a %s", headerType, layout.name))
	}
	c.definition = xmlField{}
	if len(path) > 1 {
		c.messageCounts[layout]++
	}
	c.unpairedHeaderCount--
	c.isLeaf = false
	return nil
}

// skipElement records an ignored element at path.
func (c *envelopeChecker) skipElement(path []string) {
	if !slices.Contains(path, headerName) && c.unpairedHeaderCount > 0 {
		c.unpairedHeaderCount--
		c.definition = xmlField{}
	}
	c.isLeaf = false
}

func (c *envelopeChecker) endFile() error {
	if c.unpairedHeaderCount > 0 {
		return paymentfile.NewError(c.headerLine, headerName, "occurs more often than a message; the file may be truncated")
	}
	return nil
}

// checkText refuses text that is not the whole content of an element, which endElement does not see.
func (c *envelopeChecker) checkText(path []string, text []byte, line int) error {
	isAlphanumeric := func(character rune) bool { return unicode.In(character, unicode.Letter, unicode.Digit) }
	switch {
	case c.descriptiveDepth > 0 || !bytes.ContainsFunc(text, isAlphanumeric):
		return nil
	case len(path) == 0:
		return paymentfile.NewError(line, "the file", "has the text %.40q outside its XML documents; submit a part in another format or encoding separately",
			bytes.TrimSpace(text))
	case c.isLeaf && isCheckedEnvelopeElement(getAncestor(path, 0)):
		return nil
	}
	return newRefusal(path, line, unsupportedProblem)
}

func (c *envelopeChecker) endElement(path []string, value string, line int) error {
	// Rltd holds the header of another message.
	if c.isLeaf && !slices.Contains(path, "Rltd") {
		if err := c.checkValue(path, value, line); err != nil {
			return err
		}
	}
	c.isLeaf = false
	if c.descriptiveDepth == len(path) {
		c.descriptiveDepth = 0
	}
	if len(path) == 1 {
		return c.checkCounts()
	}
	return nil
}

// expectedEnvelopeValues holds the elements that mark a test or a copy, each with the one value that marks neither.
var expectedEnvelopeValues = map[string]string{"TstCode": "P", "CpyDplct": "DUPL", "MessageContext": "Original"}

// serviceElements name a SWIFT service. That of a test service has a suffix after "!", as in swift.finplus!pf.
var serviceElements = []string{"BizSvc", "Service", "SvcName"}

// dateElements name the day on which the file is to be processed.
var dateElements = []string{"BizPrcgDt", "FileBusDt"}

// isCheckedEnvelopeElement reports whether checkValue reads the value of the element with name.
func isCheckedEnvelopeElement(name string) bool {
	marksTestOrCopy := expectedEnvelopeValues[name] != "" || slices.Contains(serviceElements, name)
	return marksTestOrCopy || slices.Contains(dateElements, name) || countElementPattern.MatchString(name)
}

func (c *envelopeChecker) checkValue(path []string, value string, line int) error {
	name := getAncestor(path, 0)
	expectedValue := expectedEnvelopeValues[name]
	switch {
	case expectedValue != "":
		if value != expectedValue {
			return newRefusal(path, line, fmt.Sprintf("is %.40q, expected %s: the file is a test or a copy for information", value, expectedValue))
		}
	case slices.Contains(serviceElements, name):
		if strings.Contains(value, "!") {
			return newRefusal(path, line, fmt.Sprintf("is the test service %.40q", value))
		}
	case slices.Contains(dateElements, name):
		date, _, _ := strings.Cut(value, "T")
		if _, err := c.dates.ParseSettlementDate(date); err != nil {
			return newRefusal(path, line, err.Error())
		}
	case name == "MsgDefIdr" && getAncestor(path, 1) == headerName && c.unpairedHeaderCount > 0:
		c.definition = xmlField{name: name, text: value, line: line}
	case countElementPattern.MatchString(name):
		count, err := strconv.ParseUint(value, 10, 32)
		if err != nil {
			return newRefusal(path, line, fmt.Sprintf("is %.40q, expected a number", value))
		}
		if countedLayouts[name] != nil {
			c.declaredCounts[name] = declaredCount{count: c.declaredCounts[name].count + count, line: line}
		} else if count > 0 {
			return newCountError(name, declaredCount{count: count, line: line}, 0)
		}
	case c.descriptiveDepth == 0 && !slices.Contains(containerElements, name):
		return newRefusal(path, line, unsupportedProblem)
	}
	return nil
}

func newCountError(name string, declared declaredCount, actualCount uint64) error {
	return newRefusal([]string{name}, declared.line, fmt.Sprintf("is %d, but the file has %d such messages", declared.count, actualCount))
}

// checkCounts compares the declared counts with the messages of the root element that has just ended.
func (c *envelopeChecker) checkCounts() error {
	for _, name := range slices.Sorted(maps.Keys(c.declaredCounts)) {
		var actualCount uint64
		for _, layout := range countedLayouts[name] {
			actualCount += c.messageCounts[layout]
		}
		if declared := c.declaredCounts[name]; declared.count != actualCount {
			return newCountError(name, declared, actualCount)
		}
	}
	clear(c.declaredCounts)
	clear(c.messageCounts)
	return nil
}
