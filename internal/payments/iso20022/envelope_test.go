package iso20022

import (
	"compress/gzip"
	"encoding/base64"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestMessageOfAnyOtherKindIsRefused(t *testing.T) {
	for other, expected := range map[string]string{
		"<CxlTx><MsgHdr/><PmtId><TxId>tx-1</TxId></PmtId></CxlTx>": "line 10: CxlTx is not a pacs.008",
		"<Document><SysEvtNtfctn/></Document>":                     "line 10: Envelope/Document/SysEvtNtfctn is not supported",
	} {
		text := "<Envelope><MsgHdr/>" + editMessage() + other + "</Envelope>"
		_, err := collectPayments(text, euroOptions)
		requireErrorPrefix(t, err, expected)
		options := euroOptions
		options.IgnoredElements = []string{"CxlTx", "SysEvtNtfctn"}
		_, err = collectPayments(text, options)
		require.NoError(t, err)
	}
	require.Equal(t, readOnlyPayment(t, "<Document><AppHdr/>"+editMessage()+"<Trailer/></Document>").ID, "tx-1")
}

func TestMessageInTheTextOfAnEnvelopeIsRefused(t *testing.T) {
	options := euroOptions
	options.IgnoredElements = []string{"Body"}
	for _, body := range []string{"<![CDATA[" + returnMessage + "]]><Trailer/>", "&lt;p:PmtRtr>&lt;p:GrpHdr>"} {
		text := "<Envelope><Body>" + body + "</Body>" + editMessage() + "</Envelope>"
		_, err := collectPayments(text, euroOptions)
		requireErrorPrefix(t, err, "line 1: Envelope/Body is not supported")
		payments, err := collectPayments(text, options)
		require.NoError(t, err)
		require.Equal(t, len(payments), 1)
	}
}

func TestBase64MessageInAnEnvelopeIsRefused(t *testing.T) {
	encodeText := func(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }
	formatEnvelope := func(body string) string { return "<Envelope><Body>" + body + "</Body>" + editMessage() + "</Envelope>" }
	var compressed strings.Builder
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, returnMessage)
	require.NoError(t, errors.Join(err, writer.Close()))
	options := euroOptions
	options.IgnoredElements = []string{"Body"}
	encoded := encodeText(returnMessage)
	for _, body := range []string{
		encoded, encoded[:10] + "&#13;\n\t " + encoded[10:], "<![CDATA[" + encoded + "]]>", encodeText(encodeUTF16(t, returnMessage)), encodeText(compressed.String()),
	} {
		_, err := collectPayments(formatEnvelope(body), euroOptions)
		requireErrorPrefix(t, err, "line 1: Envelope/Body is not supported")
		payments, err := collectPayments(formatEnvelope(body), options)
		require.NoError(t, err)
		require.Equal(t, len(payments), 1)
	}
	signature := make([]byte, 4096)
	_, _ = rand.NewChaCha8([32]byte{}).Read(signature) // It never fails.
	require.Equal(t, readOnlyPayment(t, formatEnvelope("<Signature><Value>"+encodeText(string(signature))+"</Value></Signature>")).ID, "tx-1")
}

func TestAppendedPartOfAnotherKindIsRefused(t *testing.T) {
	for _, text := range []string{
		encodeUTF16(t, editMessage()) + editMessage(),
		editMessage() + "id,debtor,creditor,amount,reference\n1,a,b,1.00,\n",
	} {
		_, err := collectPayments(text, euroOptions)
		require.ErrorContains(t, err, "outside its XML documents")
	}
	require.Equal(t, readOnlyPayment(t, editMessage()+"\n$\n<!-- end -->\n").ID, "tx-1")
}

func formatBulkFile(header string, messages ...string) string {
	return `<f:SCTIcfBlkCredTrf xmlns:f="urn:bulk"><f:SndgInst>AAAADEFF</f:SndgInst><f:FType>ICF</f:FType>` + header +
		strings.Join(messages, "") + "</f:SCTIcfBlkCredTrf>"
}

func TestEnvelopeThatCouldStopAPaymentIsRefusedByName(t *testing.T) {
	for _, test := range []struct{ header, name, problem string }{
		{"<f:TstCode>T</f:TstCode>", "TstCode", `is "T", expected P`},
		{"<f:TstCode/>", "TstCode", `is "", expected P`},
		{"<f:NumCTBlk>2</f:NumCTBlk>", "NumCTBlk", "is 2, but the file has 1"},
		{"<f:NumCTBlk>0</f:NumCTBlk>", "NumCTBlk", "is 0, but the file has 1"},
		{"<f:NumCTBlk>one</f:NumCTBlk>", "NumCTBlk", `is "one", expected a number`},
		{"<f:NumRFRBlk>1</f:NumRFRBlk>", "NumRFRBlk", "is 1, but the file has 0"},
		{"<f:NumPCRBlk>1</f:NumPCRBlk>", "NumPCRBlk", "is 1, but the file has 0"},
		{"<PyldDesc><ApplSpcfcs><TtlNbOfDocs>2</TtlNbOfDocs></ApplSpcfcs></PyldDesc>", "TtlNbOfDocs", "is 2"},
		{"<NetworkInfo><Service>swift.finplus!pf</Service></NetworkInfo>", "Service", "is the test service"},
		{"<MessageContext>Copy</MessageContext>", "MessageContext", `is "Copy"`},
		{"<AppHdr><BizPrcgDt>2027-01-14T08:00:00Z</BizPrcgDt></AppHdr>", "BizPrcgDt", "2027-01-14 is after the business day"},
		{"<Header><Environment>UAT</Environment></Header>", "Environment", "is not supported"},
		{"<DoNotProcess/>", "DoNotProcess", "is not supported"},
		{"<Remark>on hold<MsgId>1</MsgId></Remark>", "Remark", "is not supported"},
		{`<Header test="true"/>`, "@test", "is not supported"},
	} {
		t.Run(test.header, func(t *testing.T) {
			text := formatBulkFile(test.header, editMessage())
			_, err := collectPayments(text, euroOptions)
			require.ErrorContains(t, err, test.name+" "+test.problem)
			require.ErrorContains(t, err, "--ignore-element "+test.name)
			options := euroOptions
			options.IgnoredElements = []string{test.name}
			payments, err := collectPayments(text, options)
			require.NoError(t, err)
			require.Equal(t, len(payments), 1)
		})
	}
	_, err := collectPayments(editMessage("<CdtTrfTxInf>", `<CdtTrfTxInf status="cancelled">`), euroOptions)
	requireErrorPrefix(t, err, "line 2: CdtTrfTxInf/@status is not supported")
}

const productionHeader = "<f:TstCode>P</f:TstCode><f:NumCTBlk>2</f:NumCTBlk><f:NumPCRBlk>0</f:NumPCRBlk><f:NumRFRBlk>1</f:NumRFRBlk>"

func TestProductionEnvelopesAreRead(t *testing.T) {
	bulkFile := formatBulkFile(productionHeader, editMessage(), editMessage(), returnMessage)
	allianceFile := `<DataPDU><Revision>2.0.14</Revision><Header><Message><SenderReference>1</SenderReference><Sender><DN>o=a</DN></Sender>` +
		`<NetworkInfo><Service>swift.finplus</Service></NetworkInfo></Message></Header><Body><AppHdr><Fr><FIId/></Fr>` +
		`<BizSvc>swift.cbprplus.02</BizSvc><BizPrcgDt>2027-01-13T08:00:00Z</BizPrcgDt></AppHdr>` + editMessage() + `</Body></DataPDU>`
	exchangeFile := `<Xchg><PyldDesc><ApplSpcfcs><TtlNbOfDocs>1</TtlNbOfDocs></ApplSpcfcs><PyldTpDtls><Tp>ISO20022</Tp></PyldTpDtls></PyldDesc>` +
		`<Pyld><AppHdr><Rltd><CpyDplct>COPY</CpyDplct></Rltd></AppHdr>` + editMessage() + `</Pyld></Xchg>`
	for text, expectedCount := range map[string]int{bulkFile: 4, editMessage() + bulkFile + bulkFile: 9, allianceFile: 1, exchangeFile: 1} {
		payments, err := collectPayments(text, euroOptions)
		require.NoError(t, err)
		require.Equal(t, len(payments), expectedCount)
	}
}

func TestEnvelopeThatContradictsItsMessagesIsRefused(t *testing.T) {
	const header = "<AppHdr><BizMsgIdr>1</BizMsgIdr></AppHdr>"
	message := editMessage()
	for name, text := range map[string]string{
		"future business date":       "<E><FileBusDt>2027-03-01</FileBusDt>" + message + "</E>",
		"file cut after a header":    header + message + header,
		"header without a message":   "<E>" + header + message + header + "</E>",
		"empty document":             "<E>" + message + "<Document/></E>",
		"test service in a header":   "<E><SWIFTNetNetworkInfo><Service>swift.finplus!pf</Service></SWIFTNetNetworkInfo>" + message + "</E>",
		"test code in a header":      "<E><Sender><TstCode>T</TstCode></Sender>" + message + "</E>",
		"message as related content": "<E><Rltd>" + message + "</Rltd></E>",
	} {
		if _, err := collectPayments(text, euroOptions); err == nil {
			t.Errorf("%s: the file is accepted, expected a refusal", name)
		}
	}
}
