package submit

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func formatDocument(encoding, paymentID string) string {
	return `<?xml version="1.0" encoding="` + encoding + `"?><FIToFICstmrCdtTrf><GrpHdr><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf><PmtId><TxId>` + paymentID +
		`</TxId></PmtId><IntrBkSttlmAmt Ccy="EUR">1.00</IntrBkSttlmAmt><DbtrAcct><Id><Othr><Id>a</Id></Othr></Id></DbtrAcct>` +
		`<CdtrAcct><Id><Othr><Id>b</Id></Othr></Id></CdtrAcct></CdtTrfTxInf></FIToFICstmrCdtTrf>`
}

// checkMisreadRepeats checks the file with text against a gateway that has saved only savedID.
func checkMisreadRepeats(t *testing.T, text, savedID string, hasReadScope bool) error {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		switch {
		case !hasReadScope:
			writer.WriteHeader(http.StatusForbidden)
			fmt.Fprintf(writer, `{"code": %q, "message": "the token lacks read-own"}`, api.CodeInsufficientScope)
		case request.URL.Query().Get("id") == savedID:
			writeLookupResponse(writer, formatSavedPayment(savedID))
		default:
			writeLookupResponse(writer, "")
		}
	}))
	defer server.Close()
	gateway, err := api.NewClientWithToken(server.URL, "token", nil)
	require.NoError(t, err)
	defer gateway.Close()
	file, err := Validate(t.Context(), strings.NewReader(text), euroOptions)
	require.NoError(t, err)
	s := &sender{gateway: gateway, epochs: protocol.NewEpochs(newGenesis(protocol.Version3)), timeout: time.Minute}
	return s.checkIDs(t.Context(), file, selectAll)
}

func TestMisreadIDIsFoundWithCharacterReferencesAndAfterASplit(t *testing.T) {
	first := formatDocument("ISO-8859-1", "1")
	returnDocument := `<PmtRtr><GrpHdr><MsgId>Ä&#214;</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><TxInf><OrgnlTxId>p</OrgnlTxId>` +
		`<RtrdIntrBkSttlmAmt Ccy="EUR">1.00</RtrdIntrBkSttlmAmt></TxInf></PmtRtr>`
	// The keys are the IDs that 7ebecb2 reads for the last payment of the file before the split.
	for misreadID, text := range map[string]string{
		"Ã„Ö":        first + formatDocument("UTF-8", "Ä&#214;"),
		"Ã„€&<":      first + formatDocument("ISO-8859-1", "\n \xc4&#x20AC;&amp;<!-- > --><![CDATA[<]]> "),
		"Ã„Ö/1":      first + returnDocument,
		"MÃ„RZ-2":    formatDocument("UTF-8", "MÄRZ-2"),
		"MÃƒâ€žRZ-3": formatDocument("ISO-8859-1", "M\xc4RZ-3"),
		"MÃƒâ€žRZ-4": first + formatDocument("UTF-8", "MÄRZ-4"),
		"M√ÑRZ-5":    formatDocument("macintosh", "M\x80RZ-5"),
	} {
		t.Run(misreadID, func(t *testing.T) {
			require.ErrorContains(t, checkMisreadRepeats(t, text, misreadID, true), fmt.Sprintf("under the misread ID %q", misreadID))
			require.NoError(t, checkMisreadRepeats(t, text, "other", true))
		})
	}
}

func TestCorrectlyReadIDIsNoMisreadID(t *testing.T) {
	for _, text := range []string{formatDocument("UTF-8", "MÄRZ"), formatDocument("ISO-8859-1", "M\xc4RZ")} {
		require.NoError(t, checkMisreadRepeats(t, text, "MÄRZ", true))
		require.NoError(t, checkMisreadRepeats(t, text, "MÄRZ", false))
	}
	concatenated := formatDocument("ISO-8859-1", "1") + formatDocument("UTF-8", "MÄRZ")
	require.ErrorContains(t, checkMisreadRepeats(t, concatenated, "", false), "lacks read-own")
}
