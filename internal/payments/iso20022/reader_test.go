package iso20022

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/testing/require"
)

// messageSample is a valid message with one transaction, whose amount is ` Ccy="EUR">`.
type messageSample struct {
	layout *messageLayout
	text   string
	read   func(io.Reader, paymentfile.Options) error
}

func listMessageSamples() []messageSample {
	const amount = `<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt></OrgnlTxRef>`
	readPayments := func(input io.Reader, options paymentfile.Options) error {
		return ReadPayments(input, options, func(paymentfile.Payment) error { return nil })
	}
	samples := []messageSample{
		{&transferLayout, `<GrpHdr><NbOfTxs>1</NbOfTxs></GrpHdr>` + sampleTransaction, readPayments},
		{&returnLayout, `<GrpHdr><NbOfTxs>1</NbOfTxs></GrpHdr><TxInf><RtrId>r</RtrId><OrgnlTxId>t</OrgnlTxId><RtrdIntrBkSttlmAmt Ccy="EUR">1</RtrdIntrBkSttlmAmt></TxInf>`, readPayments},
		{&statusReportLayout, "<GrpHdr/>" + formatStatus("5-1", "<TxSts>ACCP</TxSts>"+amount), func(input io.Reader, options paymentfile.Options) error {
			_, err := ReadDecisions(input, options)
			return err
		}},
		{&statusRequestLayout, "<GrpHdr/><TxInf><OrgnlTxId>t</OrgnlTxId>" + amount + "</TxInf>", func(input io.Reader, options paymentfile.Options) error {
			_, err := ReadStatusRequests(input, options)
			return err
		}},
	}
	for index, sample := range samples {
		samples[index].text = fmt.Sprintf(`<Envelope><AppHdr><MsgDefIdr>%s.001.08</MsgDefIdr></AppHdr><Document xmlns="%s%[1]s.001.08"><%[3]s>%s</%[3]s></Document></Envelope>`,
			sample.layout.name, namespacePrefix, sample.layout.element, sample.text)
	}
	return samples
}

func TestEveryMessagePassesTheSameChecks(t *testing.T) {
	for _, sample := range listMessageSamples() {
		name := sample.layout.name
		endTag := "</" + sample.layout.transactionElement + ">"
		namespace := namespacePrefix + name + ".001.08"
		for _, test := range []struct{ old, replacement, expected, ignoredName string }{
			{"", "", "", ""},
			{namespace, "urn:bank:payments", "", ""},
			{namespace, namespacePrefix + "head.003.001.01", "", ""},
			{"<Envelope>", `<Envelope xmlns:other="` + namespacePrefix + `camt.056.001.08">`, "", ""},
			{` Ccy="EUR"`, ` xmlns:Ccy="urn:x" Ccy="EUR"`, "", ""},
			{` Ccy="EUR"`, ` Ccy="JPY"`, `has currency "JPY"`, ""},
			{` Ccy="EUR"`, ` xmlns:Ccy="EUR" Ccy="JPY"`, `has currency "JPY"`, ""},
			{` Ccy="EUR"`, ` Ccy="EUR" p:Ccy="JPY"`, `has currency "JPY"`, ""},
			{` Ccy="EUR"`, ` Ccy="EUR" Ccy="JPY"`, `has the attribute "Ccy" twice`, ""},
			{namespace, namespacePrefix + "pacs.003.001.08", "has the namespace of pacs.003", ""},
			{"<MsgDefIdr>" + name, "<MsgDefIdr>camt.056", "MsgDefIdr names camt.056", "MsgDefIdr"},
			{endTag, "<Hold>true</Hold>" + endTag, "/Hold is not supported", "Hold"},
			{` Ccy="EUR"`, ` Ccy="EUR" unit="cent"`, "@unit is not supported", "@unit"},
			{"<AppHdr>", "<AppHdr><CpyDplct>COPY</CpyDplct>", "a copy for information", "CpyDplct"},
			{"<AppHdr>", "<AppHdr><NumDDBlk>1</NumDDBlk>", "NumDDBlk is 1, but the file has 0", "NumDDBlk"},
		} {
			text := strings.Replace(sample.text, test.old, test.replacement, 1)
			err := sample.read(strings.NewReader(text), euroOptions)
			if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
				t.Errorf("%s with %s: error %v, expected %q", name, test.replacement, err, test.expected)
			}
			if test.ignoredName != "" {
				options := euroOptions
				options.IgnoredElements = []string{test.ignoredName}
				require.NoError(t, sample.read(strings.NewReader(text), options))
			}
		}
	}
}

func TestOtherMessageIsRefusedWithoutAdviceToIgnoreIt(t *testing.T) {
	for text, expected := range map[string]string{
		"<Document><FIToFIPmtCxlReq/></Document>":                                         "POST /v1/cancellations",
		"<Document><FIToFIPmtCxlReq><Assgnmt/></FIToFIPmtCxlReq></Document>":              "POST /v1/cancellations",
		`<Document xmlns="` + namespacePrefix + `admi.002.001.01"><Rejected/></Document>`: "Rejected is not a pacs.008 or pacs.004 message",
	} {
		_, err := collectPayments(text, euroOptions)
		require.ErrorContains(t, err, expected)
		require.Equal(t, strings.Contains(err.Error(), "ignore"), false)
	}
}

func TestGroupThatContradictsADecisionIsRefused(t *testing.T) {
	const counts = "<NbOfTxsPerSts><DtldNbOfTxs>%d</DtldNbOfTxs><DtldSts>RJCT</DtldSts></NbOfTxsPerSts><NbOfTxsPerSts><DtldNbOfTxs>1</DtldNbOfTxs><DtldSts>ACCP</DtldSts></NbOfTxsPerSts>"
	for _, test := range []struct{ valid, invalid, expected string }{
		{"<OrgnlNbOfTxs>1</OrgnlNbOfTxs>", "<OrgnlNbOfTxs>2</OrgnlNbOfTxs>", "OrgnlNbOfTxs is"},
		{"<OrgnlMsgNmId>PACS.008</OrgnlMsgNmId>", "<OrgnlMsgNmId>pacs.004.001.09</OrgnlMsgNmId>", "OrgnlMsgNmId is"},
		{fmt.Sprintf(counts, 0), fmt.Sprintf(counts, 1), "NbOfTxsPerSts counts another status"},
	} {
		read := func(content string) error {
			_, err := ReadDecisions(strings.NewReader(formatReport(formatGroup("5-1", content)+formatStatus("5-1", "<TxSts>ACCP</TxSts>"))), euroOptions)
			return err
		}
		require.NoError(t, read(test.valid))
		require.ErrorContains(t, read(test.invalid), test.expected)
	}
}

// costlyInput is a document that was built to take much work for its size.
type costlyInput struct {
	sample  messageSample
	text    string
	options paymentfile.Options
}

func listCostlyInputs(size int) map[string]costlyInput {
	samples := listMessageSamples()
	transfer, request := samples[0], samples[3]
	repeat := func(part string) string { return strings.Repeat(part, size/len(part)) }
	insert := func(sample messageSample, after, added string) costlyInput {
		return costlyInput{sample: sample, text: strings.Replace(sample.text, after, after+added, 1), options: euroOptions}
	}
	repeatTransaction := func(group, transaction string) costlyInput {
		header := fmt.Sprintf("<NbOfTxs>%d</NbOfTxs>%s", size/len(transaction), group)
		return costlyInput{sample: transfer, text: formatMessage(header, repeat(transaction)), options: euroOptions}
	}
	var counts strings.Builder
	for index := 0; counts.Len() < size; index++ {
		name := strings.Map(func(digit rune) rune { return digit - '0' + 'a' }, fmt.Sprint(index))
		fmt.Fprintf(&counts, "<Num%sBlk>0</Num%[1]sBlk>", name)
	}
	longName := strings.Repeat("a", maxXMLNameSize)
	const depth = maxXMLDepth - 10
	nested := strings.Repeat("<"+longName+">", depth) + repeat("<b/>") + strings.Repeat("</"+longName+">", depth)
	ignoring := insert(request, "<OrgnlTxRef>", "<SttlmInf>"+nested+"</SttlmInf>")
	for index := range 4000 {
		ignoring.options.IgnoredElements = append(ignoring.options.IgnoredElements, fmt.Sprint(index))
	}
	return map[string]costlyInput{
		"counts":          {transfer, "<Header>" + counts.String() + "</Header>" + repeat("<NumABlk>0</NumABlk>") + transfer.text, euroOptions},
		"nested request":  insert(request, "<OrgnlTxRef>", "<SttlmInf>"+nested+"</SttlmInf>"),
		"nested party":    insert(request, "<OrgnlTxRef>", "<Dbtr><Pty>"+strings.ReplaceAll(nested, "<b/>", "<b>x</b>")+"</Pty></Dbtr>"),
		"nested transfer": insert(transfer, "<RmtInf>", nested),
		"nested envelope": insert(transfer, "<AppHdr>", "<Sgntr>"+nested+"</Sgntr>"),
		"ignored names":   ignoring,
		"receivers":       repeatTransaction(repeat(formatAgent("InstdAgt", "2")), strings.Replace(sampleTransaction, "<RmtInf>", formatAgent("CdtrAgt", "2")+"<RmtInf>", 1)),
		"misread IDs":     repeatTransaction("", strings.Replace(sampleTransaction, "tx-1", "t<!--ä-->", 1)),
		"non-ASCII IDs":   repeatTransaction("", strings.Replace(sampleTransaction, "tx-1", "ä", 1)),
		"declarations":    {transfer, repeat(`<?xml encoding="l1"?>`) + strings.Replace(transfer.text, "ä", "a", 1), euroOptions},
		"remittance": {transfer, formatMessage(fmt.Sprintf("<NbOfTxs>%d</NbOfTxs>", 1+size>>17), strings.Repeat(
			strings.Replace(sampleTransaction, "<RmtInf>", "<RmtInf>"+strings.Repeat("<Ustrd>a</Ustrd>", 8000), 1), 1+size>>17)), paymentfile.Options{Currency: euroOptions.Currency, ShortensReferences: true}},
	}
}

func TestAllocationIsProportionalToTheSizeOfAnyInput(t *testing.T) {
	const maxAllocationRatio = 100
	inputs := listCostlyInputs(256 << 10)
	// Each declaration takes the two fixed buffers of a decoder, which the next one releases.
	delete(inputs, "declarations")
	for name, input := range inputs {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := input.sample.read(strings.NewReader(input.text), input.options)
		runtime.ReadMemStats(&after)
		if ratio := (after.TotalAlloc - before.TotalAlloc) / uint64(len(input.text)); err != nil || ratio > maxAllocationRatio {
			t.Errorf("%s: allocated %d bytes for each byte with error %v, expected at most %d", name, ratio, err, maxAllocationRatio)
		}
	}
}

func TestCheckerKeepsBoundedState(t *testing.T) {
	inputs := listCostlyInputs(64 << 10)
	for _, text := range []string{inputs["counts"].text, inputs["receivers"].text} {
		// Without its first end tag of a root, the text leaves the state of that root in the checker.
		text = text[:max(strings.Index(text, "</Header>"), strings.LastIndex(text, "</InstdAgt>"))]
		reader := newPacsReader(strings.NewReader(text), euroOptions, &transferLayout)
		checker := newElementChecker(reader, euroOptions)
		require.ErrorContains(t, walkXML(reader.documents, checker), "may be truncated")
		if count := len(checker.envelope.declaredCounts) + len(checker.receivers); count > 1 {
			t.Errorf("the checker holds %d counts and receivers, expected at most 1", count)
		}
	}
}

func BenchmarkCostlyInputs(b *testing.B) {
	for name, input := range listCostlyInputs(4 << 20) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(input.text)))
			for b.Loop() {
				require.NoError(b, input.sample.read(strings.NewReader(input.text), input.options))
			}
		})
	}
}

func FuzzReadAnyMessage(f *testing.F) {
	samples := listMessageSamples()
	for _, sample := range samples {
		f.Add(sample.text)
	}
	f.Add(strings.Replace(samples[3].text, "</OrgnlTxRef>", formatAgent("DbtrAgt", "1")+"<Dbtr><Pty><PstlAdr><AdrLine>a</AdrLine></PstlAdr></Pty></Dbtr></OrgnlTxRef>", 1))
	f.Fuzz(func(t *testing.T, text string) {
		acceptedCount := 0
		// The samples after the first have one reader each.
		for _, sample := range samples[1:] {
			err := sample.read(strings.NewReader(text), euroOptions)
			if _, isContentError := errors.AsType[*paymentfile.Error](err); err != nil && !isContentError && !strings.HasPrefix(err.Error(), "line ") {
				t.Fatalf("%s: the error %v names no line", sample.layout.name, err)
			}
			if err == nil {
				acceptedCount++
			}
		}
		if acceptedCount > 1 {
			t.Fatalf("%d readers accept the text, expected at most 1", acceptedCount)
		}
	})
}
