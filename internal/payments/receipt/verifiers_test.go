package receipt

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"golang.org/x/crypto/chacha20poly1305"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// verifyLinesScript prints one line for each receipt on its standard input: "valid", or the error.
const verifyLinesScript = `
import { readFileSync } from "node:fs";
import { readCluster, verifyReceipt } from "../../../examples/node/receipt.mjs";
const cluster = readCluster(process.argv[1]);
for (const line of readFileSync(0, "utf8").split("\n")) {
  try {
    verifyReceipt(cluster, line);
    console.log("valid");
  } catch (error) {
    console.log(JSON.stringify(error.message));
  }
}`

// requireEqualVerdicts requires that both verifiers accept the same documents, and returns how many they accept.
func requireEqualVerdicts(t *testing.T, genesis *protocol.Committee, documents []string) (validCount int) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("node is not installed")
	}
	command := exec.CommandContext(t.Context(), "node", "--input-type=module", "--eval", verifyLinesScript, writeClusterFile(t, genesis))
	command.Stdin = strings.NewReader(strings.Join(documents, "\n"))
	output, err := command.Output()
	require.NoError(t, err)
	verdicts := strings.Split(strings.TrimSpace(string(output)), "\n")
	require.Equal(t, len(verdicts), len(documents))
	for index, document := range documents {
		err := verifyDocument(genesis, document)
		if (err == nil) != (verdicts[index] == "valid") {
			t.Errorf("Go returned %v and Node.js %.100s for %.450s", err, verdicts[index], document)
		}
		if err == nil {
			validCount++
		}
	}
	return validCount
}

// decodeAnyEntry shows the transfer in entry whether or not its result is final, as a member that forges a receipt would.
func decodeAnyEntry(entry *query.Entry, currency payment.Currency) (*api.OrderedPayment, error) {
	var instruction payment.Instruction
	resolved := *entry
	result, _, err := api.DecodeTransfer(&resolved, &instruction)
	if instruction.Kind != payment.KindTransfer {
		return decodeLiteralEntry(entry, currency)
	}
	return api.NewOrderedPayment(&resolved, instruction.CopyTransfer(), &result, currency), err
}

func TestBothVerifiersAcceptOnlyFinalResults(t *testing.T) {
	chain := chaintest.New(t, 1, 7)
	requireEncoded := func(data []byte, err error) []byte {
		require.NoError(t, err)
		return data
	}
	instant := requireEncoded(payment.AppendTransfer(nil, payment.Transfer{
		ID: "p2", Debtor: "from", Creditor: "to", Amount: 1, ExpiresAt: 1_800_000_000_000, RequiresAcceptance: true,
	}))
	var documents []string
	for _, test := range []struct {
		instruction []byte
		// recordedReason, if it is set, is the only reason with which the ledger records instruction.
		recordedReason payment.Reason
	}{
		{instruction: encodeRent(t)},
		{instruction: instant},
		{instruction: requireEncoded(payment.AppendTransfer(nil, payment.Transfer{Purpose: payment.PurposeFunding, ID: "f", Creditor: "to", Amount: 1}))},
		{payment.AppendExpiry(nil, instant), payment.ReasonExpired},
		{requireEncoded(payment.AppendCancellation(nil, encodeRent(t), 4)), payment.ReasonInvalidAmount},
		{requireEncoded(payment.AppendCancellation(nil, encodeRent(t), 5)), payment.ReasonCancelled},
	} {
		for reason := payment.ReasonNone; reason <= payment.ReasonUndecided; reason++ {
			result := payment.Result{Reason: reason}
			if result.IsRecorded() && test.recordedReason != payment.ReasonNone && reason != test.recordedReason {
				continue
			}
			documents = append(documents, issueEntryReceipt(t, chain, test.instruction, result, decodeAnyEntry))
			// A reservation needs the paying session.
			result.IsUnfenced = reason != payment.ReasonReserved
			documents = append(documents, issueEntryReceipt(t, chain, test.instruction, result, decodeAnyEntry))
		}
	}
	refusal := requireEncoded(payment.AppendRefusal(nil, payment.Refusal{Subject: payment.Subject{Kind: payment.SubjectPaymentID, Text: "p1"}}, 4))
	documents = append(documents, issueEntryReceipt(t, chain, refusal, payment.Result{Reason: payment.ReasonInvalidAmount}, decodeAnyEntry))
	validCount := requireEqualVerdicts(t, chain.Genesis, documents)
	if validCount < len(documents)/4 || validCount > len(documents)*3/4 {
		t.Errorf("%d of %d receipts are valid, expected between a quarter and three quarters", validCount, len(documents))
	}
}

// sealPlaintext returns transfer with an envelope of any plaintext under key, as docs/reference/receipt-format.md specifies it.
func sealPlaintext(t *testing.T, transfer payment.Transfer, hidesCreditor bool, plaintext string, key envelope.PaymentKey) []byte {
	encoded, err := payment.AppendTransfer(nil, transfer)
	require.NoError(t, err)
	var instruction payment.Instruction
	require.NoError(t, instruction.Decode(encoded))
	instruction.HideAccounts(false, hidesCreditor)
	header := instruction.AppendEnvelopeHeader(nil, 1, 2, [payment.EnvelopeSaltSize]byte{})
	aead, err := chacha20poly1305.New(key[:])
	require.NoError(t, err)
	const paddedSize = 64
	padded := append([]byte(plaintext), bytes.Repeat([]byte{0}, paddedSize-len(plaintext))...)
	sealed := aead.Seal(nil, make([]byte, aead.NonceSize()), padded, nil)
	tag := sha256.Sum256(slices.Concat(key[:], sealed[paddedSize:], header))
	return slices.Concat(header, sealed[:paddedSize], tag[:payment.EnvelopeTagSize])
}

func TestBothVerifiersLetAnEnvelopeCompleteOnlyABankCode(t *testing.T) {
	const bankCode, iban, mistypedIBAN, foreignIBAN = "DE37040044", "DE89370400440532013000", "DE88370400440532013000", "GB29NWBK60161331926819"
	chain, key := chaintest.New(t, 1, 7), envelope.PaymentKey{1}
	var documents []string
	for _, purpose := range []payment.Purpose{payment.PurposePayment, payment.PurposeReturn} {
		for _, creditor := range []struct {
			account    string
			isBankCode bool
		}{{bankCode, true}, {bankCode, false}, {"DE", false}, {iban, false}} {
			for _, stated := range []string{"", iban, mistypedIBAN, foreignIBAN} {
				transfer := payment.Transfer{Purpose: purpose, ID: "p", Debtor: "from", Creditor: creditor.account, Amount: 1}
				if purpose == payment.PurposeReturn {
					transfer.Original = payment.Original{Sequence: 1, ID: "o", Amount: 1}
				}
				plaintext, claimed := "rent", creditor.account
				if stated != "" {
					plaintext, claimed = fmt.Sprintf("rent\x09%s", stated), stated
				}
				document := issueEntryReceipt(t, chain, sealPlaintext(t, transfer, creditor.isBankCode, plaintext, key), payment.Result{}, decodeAnyEntry)
				forged, err := Read(strings.NewReader(document), chain.Genesis)
				require.NoError(t, err)
				forged.EnvelopeKey = hex.EncodeToString(key[:])
				forged.Payment.Reference = "rent"
				forged.Payment.Creditor = claimed
				encoded, err := json.Marshal(forged)
				require.NoError(t, err)
				documents = append(documents, string(encoded))
			}
		}
	}
	// Each purpose has three ordinary accounts without field 9, and one bank code with its IBAN. A return may omit that IBAN.
	require.Equal(t, requireEqualVerdicts(t, chain.Genesis, documents), 2*4+1)
}
