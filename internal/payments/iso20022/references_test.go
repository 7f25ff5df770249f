package iso20022

import (
	"fmt"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/testing/require"
)

func formatReport(content string) string {
	return `<Envelope><AppHdr><BizMsgIdr>h</BizMsgIdr></AppHdr><p:Document xmlns:p="urn:x"><p:FIToFIPmtStsRpt><GrpHdr><MsgId>m</MsgId></GrpHdr>` + content +
		"</p:FIToFIPmtStsRpt></p:Document></Envelope>"
}

func formatGroup(position, content string) string {
	return "<OrgnlGrpInfAndSts><OrgnlMsgId>000000-" + position + "</OrgnlMsgId>" + content + "</OrgnlGrpInfAndSts>"
}

func formatStatus(position, content string) string {
	return "<TxInfAndSts><OrgnlGrpInf><OrgnlMsgId>000000-" + position + "</OrgnlMsgId></OrgnlGrpInf>" + content + "</TxInfAndSts>"
}

const twoReasons = "<StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf><StsRsnInf><Rsn><Cd>MS03</Cd></Rsn></StsRsnInf>"

func TestDecisionsOfEachScheme(t *testing.T) {
	for content, expected := range map[string]string{
		formatGroup("5-1", "<GrpSts>ACCP</GrpSts>") + "<TxInfAndSts><OrgnlTxId>t</OrgnlTxId></TxInfAndSts>": "{5 1} 0 ",
		formatGroup("5-1", "<GrpSts>RJCT</GrpSts>"+twoReasons):                                              "{5 1} 1 AC04",
		formatStatus("5-1", "<TxSts>ACTC</TxSts>"+twoReasons) + formatStatus("6-0", "<TxSts>RJCT</TxSts>"):  "{5 1} 0 {6 0} 1 ",
	} {
		require.Equal(t, FindMessageKind([]byte(formatReport(content))), KindDecisions)
		decisions, err := ReadDecisions(strings.NewReader(formatReport(content)), euroOptions)
		require.NoError(t, err)
		var actual string
		for _, decision := range decisions {
			actual += fmt.Sprintf("%v %d %s", decision.Reservation, decision.Verdict, strings.Trim(string(decision.ReasonCode[:]), "\x00"))
		}
		require.Equal(t, actual, expected)
	}
}

func TestAmbiguousDecisionsAreRefused(t *testing.T) {
	const accept = "<TxSts>ACCP</TxSts>"
	for content, expected := range map[string]string{
		"": "TxInfAndSts is missing",
		formatStatus("5-1", accept) + formatStatus("5-1", "<TxSts>RJCT</TxSts>"):                       "TxSts contradicts",
		formatGroup("5-1", "<GrpSts>ACCP</GrpSts>") + formatStatus("5-1", twoReasons):                  "TxSts is missing beside a reason",
		formatGroup("5-1", "<GrpSts>ACCP</GrpSts>") + formatStatus("5-1", "<TxStatus>RJCT</TxStatus>"): "TxInfAndSts/TxStatus is not supported",
		formatGroup("5-1", "<GrpSts>ACCP</GrpSts>") + "<TxInf><TxSts>RJCT</TxSts></TxInf>":             "TxInf is not supported",
		formatStatus("5-1", ""):                                                                `TxSts is "", expected RJCT`,
		formatStatus("5", accept):                                                              `OrgnlMsgId is "000000-5"`,
		formatStatus("5-1", accept+accept):                                                     "TxSts is repeated",
		formatStatus("5-1", "<TxSts>PDNG</TxSts>"):                                             `TxSts is "PDNG"`,
		formatGroup("5-1", "<GrpSts>RJCT</GrpSts>") + formatStatus("5-1", accept):              "TxSts is ACCP, but GrpSts",
		formatGroup("5-1", "") + formatStatus("5-2", accept):                                   `OrgnlMsgId is "000000-5-2", but`,
		formatGroup("5-1", "") + formatGroup("5-2", "") + formatStatus("5-2", accept):          "OrgnlGrpInfAndSts is repeated",
		formatStatus("5-1", "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>x</Cd></Rsn></StsRsnInf>"): "StsRsnInf/Rsn/Cd is invalid",
	} {
		_, err := ReadDecisions(strings.NewReader(formatReport(content)), euroOptions)
		requireErrorPrefix(t, err, "line 1: "+expected)
	}
}

func TestTestOrCopyOfADecisionIsRefused(t *testing.T) {
	for header, ignoredName := range map[string]string{
		"<TstCode>T</TstCode>": "TstCode", "<CpyDplct>COPY</CpyDplct>": "CpyDplct", "<Environment>UAT</Environment>": "Environment",
		`<Body mode="test"/>`: "@mode", "<NbOfDocs>2</NbOfDocs>": "NbOfDocs", "<TstCode>P</TstCode><NbOfDocs>1</NbOfDocs>": "",
	} {
		report := strings.Replace(formatReport(formatStatus("5-1", "<TxSts>ACCP</TxSts>")), "<AppHdr>", "<AppHdr>"+header, 1)
		if ignoredName != "" {
			_, err := ReadDecisions(strings.NewReader(report), euroOptions)
			require.ErrorContains(t, err, "--ignore-element "+ignoredName)
		}
		decisions, err := ReadDecisions(strings.NewReader(report), paymentfile.Options{IgnoredElements: []string{ignoredName}})
		require.NoError(t, err)
		require.Equal(t, len(decisions), 1)
	}
}

func TestInvalidStatusRequestsAreRefused(t *testing.T) {
	const valid = "<TxInf><OrgnlTxId>t</OrgnlTxId></TxInf>"
	for content, expected := range map[string]string{
		"<OrgnlGrpInf><OrgnlMsgId>000000-5-1</OrgnlMsgId></OrgnlGrpInf>" + valid: "OrgnlMsgId names an incoming payment",
		"<TxInf><OrgnlEndToEndId>e</OrgnlEndToEndId></TxInf>":                    "OrgnlTxId is missing",
		"<OrgnlGrpInf><OrgnlMsgId>m</OrgnlMsgId></OrgnlGrpInf>":                  "OrgnlTxId is missing",
		"<TxInf><OrgnlTxId>t</OrgnlTxId><OrgnlUETR>u</OrgnlUETR></TxInf>":        "OrgnlUETR is",
		"<TxInf><OrgnlTxId>" + strings.Repeat("t", 37) + "</OrgnlTxId></TxInf>":  "OrgnlTxId",
		strings.Repeat(valid, MaxStatusRequests+1):                               "TxInf occurs more than 100 times",
	} {
		_, err := ReadStatusRequests(strings.NewReader("<FIToFIPmtStsReq>"+content+"</FIToFIPmtStsReq>"), euroOptions)
		requireErrorPrefix(t, err, "line 1: "+expected)
	}
}

func FuzzReadDecisions(f *testing.F) {
	f.Add(formatReport(formatGroup("5-1", "<GrpSts>RJCT</GrpSts>"+twoReasons) + formatStatus("5-1", "")))
	f.Fuzz(func(t *testing.T, text string) {
		decisions, err := ReadDecisions(strings.NewReader(text), euroOptions)
		require.Equal(t, len(decisions) > 0, err == nil)
	})
}
