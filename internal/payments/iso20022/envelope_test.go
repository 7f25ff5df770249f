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
		"<Document><SysEvtNtfctn/></Document>":                     "line 10: SysEvtNtfctn is not a pacs.008",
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
		requireErrorPrefix(t, err, "line 1: Body has a message as text")
		payments, err := collectPayments(text, options)
		require.NoError(t, err)
		require.Equal(t, len(payments), 1)
	}
	require.Equal(t, readOnlyPayment(t, "<Envelope><Note><![CDATA[<b>Document</b>]]></Note>"+editMessage()+"</Envelope>").ID, "tx-1")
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
		requireErrorPrefix(t, err, "line 1: Body has a message or an archive in Base64")
		payments, err := collectPayments(formatEnvelope(body), options)
		require.NoError(t, err)
		require.Equal(t, len(payments), 1)
	}
	signature := make([]byte, 4096)
	_, _ = rand.NewChaCha8([32]byte{}).Read(signature) // It never fails.
	for _, body := range []string{encodeText(string(signature)), encodeText("<html>Invoice</html>"), "Payments of January"} {
		require.Equal(t, readOnlyPayment(t, formatEnvelope(body)).ID, "tx-1")
	}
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
