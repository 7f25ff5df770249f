package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

// newPaymentOfFile returns what submit sends for a transaction of a pacs.008.
func newPaymentOfFile(id, amount string) api.Payment {
	submitted := newPayment(id, amount)
	submitted.TransactionID = id
	return submitted
}

func TestMisreadIDDoesNotPayAgainWithoutALookup(t *testing.T) {
	t.Parallel()
	cluster := startScriptedCluster(t, func(c *scriptedCluster) {
		// The first has had Windows-1252 and then macintosh. In the second, Ö was a character reference. The others are correct.
		for _, savedID := range []string{"M√É‚ÄûRZ-5", "MÃ„RZ-Ö", "工资十一月", "Μισθοδοσία-Σεπτεμβρίου-2026"} {
			transfer := newTransfer(savedID)
			transfer.Amount = 100
			c.payInVersion1(c.directories[0].Self.GetGatewayKeyID(), transfer)
		}
	})
	payer := cluster.startPayer()
	// The encodings are Windows-1252 once and twice, macintosh and GBK.
	for _, misreadID := range []string{"MÃ„RZ-1", "MÃƒâ€žRZ-2", "M√ÑRZ-3", "M脛RZ-4"} {
		payer.requireSettled(newPayment(misreadID, "1"))
	}
	withoutLookups := payer.newScopedCaller("pay")
	require.Equal(t, newKeptAliveEntry(cluster, withoutLookups)(newPaymentOfFile("MÄRZ-1", "1")), "unknown duplicate_id")
	for _, paymentID := range []string{"MÄRZ-1", "MÄRZ-2", "MÄRZ-3", "MÄRZ-4", "MÄRZ-5", "MÄRZ-Ö"} {
		withoutLookups.requireOutcomes("duplicate_id", newPaymentOfFile(paymentID, "1"))
		require.Equal(t, withoutLookups.submitPayment(newPaymentOfFile(paymentID, "1"), http.StatusConflict).Reason, "duplicate_id")
	}
	withoutLookups.requireOutcomes("settled settled", newPaymentOfFile("MÖRZ-1", "1"), newPaymentOfFile("MÄRZ-1", "2"))
	withoutLookups.requireOutcomes("settled settled settled", newPaymentOfFile("MÖRZ-5", "1"), newPaymentOfFile("MÄRZ-5", "2"), newPaymentOfFile("工资二月", "1"))
	withoutLookups.requireOutcomes("settled", newPaymentOfFile("Μισθοδοσία-Οκτωβρίου-2026", "1")) // H3821
}

// submit of v0.3.0 can also send a garbled ID to a later gateway. This one has had Windows-1252 and then macintosh.
func TestIDThatTwoEncodingsGarbledAtALaterGatewayDoesNotPayAgain(t *testing.T) {
	t.Parallel()
	payer := startScriptedCluster(t, func(*scriptedCluster) {}).startPayer()
	payer.requireSettled(newPayment("M√É‚ÄûRZ-5", "1"))
	resent := payer.newScopedCaller("pay").submitBatch(newPaymentOfFile("MÄRZ-5", "1"))[0]
	require.Equal(t, resent.Reason, "duplicate_id")
}

func TestReturnWithAMisreadIDDoesNotPayAgainWithoutALookup(t *testing.T) {
	t.Parallel()
	cluster := startScriptedCluster(t, func(*scriptedCluster) {})
	position := cluster.startGateway(1).requireSettled(newIncomingPayment("p", 1))
	newReturn := func(returnID string) api.Payment {
		return api.Payment{Purpose: "return", ID: returnID, Amount: "0.10", Original: &api.Original{Sequence: position.Sequence, Index: &position.Index}}
	}
	payee := cluster.startPayer().newScopedCaller("pay")
	payee.requireSettled(newReturn("RÃœCK-1"))
	payee.requireOutcomes("duplicate_id settled", newReturn("RÜCK-1"), newReturn("RÜCK-2"))
}

// W3932: the scan skipped the payments of version 1 unless the member had a later undated payment.
func TestMisreadIDOfVersion1DoesNotPayAgainAsTheFirstLaterPayment(t *testing.T) {
	t.Parallel()
	payer := startScriptedCluster(t, func(c *scriptedCluster) {
		c.payInVersion1(c.directories[0].Self.GetGatewayKeyID(), newTransfer("MÃ„RZ-Ö"))
	}).startPayer()
	payer.requireOutcomes("duplicate_id settled", newPaymentOfFile("MÄRZ-Ö", "1"), newPaymentOfFile("MÖRZ-Ö", "1"))
}

// W3986: the second byte of à became a no-break space, which the XML reader removed from the end of an ID.
func TestMisreadIDThatLostItsLastByteDoesNotPayAgain(t *testing.T) {
	t.Parallel()
	payer := startScriptedCluster(t, func(c *scriptedCluster) {
		// In the first, Ö was a character reference. The second has had two conversions.
		for _, savedID := range []string{"Ö-Ã", "nÃƒÂ", "Ãœ-voilÃ"} {
			c.payInVersion1(c.directories[0].Self.GetGatewayKeyID(), newTransfer(savedID))
		}
	}).startPayer()
	payer.requireSettled(newPayment("cittÃ", "1"))
	for _, paymentID := range []string{"Ö-à", "nà", "Ü-voilà", "città"} {
		payer.requireOutcomes("duplicate_id", newPaymentOfFile(paymentID, "1"))
	}
	payer.requireOutcomes("settled settled settled", newPaymentOfFile("Ö-á", "1"), newPaymentOfFile("città", "2"), newPaymentOfFile("unità", "1"))
}

// H3931: each new payment was compared with every early one of its amount, so this batch got 504.
func TestManyEarlyIDsOfOneAmountDelayNoNewPayment(t *testing.T) {
	t.Parallel()
	const savedCount, newCount = 500, 2000
	cluster := startScriptedCluster(t, func(c *scriptedCluster) {
		for number := range savedCount {
			transfer := newTransfer(fmt.Sprintf("Überweisung-2026-%06d", number))
			transfer.Amount = 1
			c.payInVersion1(c.directories[0].Self.GetGatewayKeyID(), transfer)
		}
	})
	var payments []api.Payment
	for number := range newCount {
		payments = append(payments, newPaymentOfFile(fmt.Sprint("Überweisung-", number), "0.01"))
	}
	cluster.startPayer().requireOutcomes(strings.TrimSpace(strings.Repeat("settled ", newCount)), payments...)
}
