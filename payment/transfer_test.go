package payment

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

const (
	germanIBAN  = "DE89370400440532013000"
	frenchIBAN  = "FR1420041010050500013M02606"
	britishIBAN = "GB29NWBK60161331926819"
	sampleUUID  = "8a562c67-ca16-48ba-b074-65581be6f011"
)

var fullTransfer = Transfer{
	ID: "TX-0042", Debtor: germanIBAN, Creditor: frenchIBAN, Amount: 1250, Reference: "rent", Date: 20826,
	UETR: sampleUUID, EndToEndID: "E1", InstructionID: "123", TransactionID: "TX-0042", CreditorMember: 3, HasCreditorMember: true,
}

func encodeTransfer(t testing.TB, transfer Transfer) []byte {
	t.Helper()
	encoded, err := AppendUnsealedTransfer(nil, transfer)
	require.NoError(t, err)
	return encoded
}

func TestVersion2LayoutsAreStable(t *testing.T) {
	for expected, actual := range map[string][]byte{
		"bf e209 32 54582d 0042 2a 4445 89370400440532013000 f01b" + hex.EncodeToString([]byte(frenchIBAN)) +
			"5a51 0300 f1 8a562c67ca1648bab07465581be6f011 20 4531 11 31 23 f2 72656e74": encodeTransfer(t, fullTransfer),
		"04 0700000000000000 61":             AppendClaim(nil, 7, []byte("a")),
		"05 060100 075a51":                   AppendReadPartition(AppendReadKey(AppendReadPayer(nil), 1), 20826),
		"80":                                 AppendResult(nil, Result{}),
		"8104":                               AppendResult(nil, Result{Reason: ReasonInsufficientFunds}),
		"8203 84daa201":                      AppendResult(nil, Result{CreditorMember: 3, Partition: 20826}),
		"ac02 05 0900000000000000 0161 0180": AppendRecord(nil, &Record{Sequence: 300, Index: 5, Time: 9, Instruction: []byte("a"), Result: []byte{tagEmpty}}),
	} {
		require.Equal(t, hex.EncodeToString(actual), strings.ReplaceAll(expected, " ", ""))
	}
}

// generateIdentifier covers the boundaries between the forms of an identifier.
func generateIdentifier(random *rand.Rand) string {
	if samples := []string{sampleUUID, strings.ToUpper(sampleUUID), germanIBAN, "de89 3704 0044 0532 0130 00", ""}; random.IntN(3) == 0 {
		return samples[random.IntN(len(samples))]
	}
	prefix := strings.Repeat([]string{"a", "Z", "é", "7-"}[random.IntN(4)], random.IntN(17))
	return prefix + fmt.Sprintf("%020d%020d", random.Uint64(), random.Uint64())[:random.IntN(37-len(prefix))]
}

func TestEveryTransferHasExactlyOneEncoding(t *testing.T) {
	random, validCount := rand.New(rand.NewPCG(1, 1)), 0
	var instruction Instruction
	for range 5000 {
		transfer := Transfer{
			ID: generateIdentifier(random), Debtor: generateIdentifier(random), Creditor: generateIdentifier(random),
			Amount: int64(random.Uint64()) >> random.IntN(64), Reference: generateIdentifier(random), Date: Date(random.IntN(2) * random.IntN(1<<16)),
			UETR: sampleUUID[:random.IntN(2)*uuidTextSize], EndToEndID: generateIdentifier(random), TransactionID: generateIdentifier(random),
			HasCreditorMember: random.IntN(2) == 0,
		}
		encoded, err := AppendTransfer(nil, transfer)
		if err != nil {
			continue
		}
		validCount++
		require.NoError(t, instruction.Decode(encoded))
		transfer.Debtor, transfer.Creditor = NormalizeAccountID(transfer.Debtor), NormalizeAccountID(transfer.Creditor)
		require.Equal(t, instruction.CopyTransfer(), transfer)
		for range 50 {
			mutated := bytes.Clone(encoded)
			mutated[random.IntN(len(mutated))] ^= byte(random.IntN(256))
			requireCanonicalOrMalformed(t, mutated)
			requireCanonicalOrMalformed(t, mutated[:random.IntN(len(mutated))])
		}
	}
	if validCount < 1000 {
		t.Fatalf("%d transfers were valid, expected at least 1000", validCount)
	}
}

func TestSecondEncodingsOfATransferAreMalformed(t *testing.T) {
	var instruction Instruction
	require.NoError(t, instruction.Decode([]byte("\x80\x01\x10p\x10a\x10b")))
	for name, data := range map[string]string{
		"padded amount":         "\x80\x81\x00\x10p\x10a\x10b",
		"short ID as text":      "\x80\x01\xf0\x01p\x10a\x10b",
		"UUID as text":          "\x80\x01\xf0\x24" + sampleUUID + "\x10a\x10b",
		"unpacked digits":       "\x80\x01\x2012\x10a\x10b",
		"lower-case IBAN":       "\x80\x01\x10p\x10a\x2ade\x89\x37\x04\x00\x44\x05\x32\x01\x30\x00",
		"repeated ID":           "\x88\x01\x10p\x10a\x10b\x10p",
		"date zero":             "\x81\x01\x10p\x10a\x10b\x00\x00",
		"another debtor's text": "\xc0\x01\x10p\x10a\x10b\x01c",
	} {
		if instruction.Decode([]byte(data)) == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestEveryFieldIsPartOfTheContent(t *testing.T) {
	stored := encodeTransfer(t, fullTransfer)
	version1, err := AppendVersion1Transfer(nil, fullTransfer)
	require.NoError(t, err)
	for index, test := range []struct {
		change                  func(*Transfer)
		isSame, matchesVersion1 bool
	}{
		{func(transfer *Transfer) { transfer.Debtor = "de89 3704 0044 0532 0130 00" }, true, true},
		{func(transfer *Transfer) { transfer.Creditor = strings.ToLower(frenchIBAN) }, true, true},
		{func(transfer *Transfer) { transfer.UETR = strings.ToUpper(sampleUUID) }, true, true},
		{func(transfer *Transfer) { transfer.UETR = "9" + sampleUUID[1:] }, false, true},
		{func(transfer *Transfer) { transfer.EndToEndID = "E2" }, false, true},
		{func(transfer *Transfer) { transfer.InstructionID = "" }, false, true},
		{func(transfer *Transfer) { transfer.TransactionID = "other" }, false, true},
		{func(transfer *Transfer) { transfer.Date++ }, false, true},
		{func(transfer *Transfer) { transfer.CreditorMember = 0 }, false, true},
		{func(transfer *Transfer) { transfer.Amount++ }, false, false},
		{func(transfer *Transfer) { transfer.Creditor = britishIBAN }, false, false},
		{func(transfer *Transfer) { transfer.Reference = "" }, false, false},
	} {
		changed := fullTransfer
		test.change(&changed)
		encoded := encodeTransfer(t, changed)
		if HasSameContent(stored, encoded) != test.isSame || HasSameContent(version1, encoded) != test.matchesVersion1 {
			t.Errorf("change %d: expected %v against version 2 and %v against version 1", index, test.isSame, test.matchesVersion1)
		}
	}
}

func TestIBANHasOneSpelling(t *testing.T) {
	for spelling, expected := range map[string]string{
		"DE89 3704 0044 0532 0130 00":                            germanIBAN,
		" de89\u00a03704\u202f0044\t0532013000 ":                 germanIBAN,
		"gb29nwbk60161331926819":                                 britishIBAN,
		"DE00 3704 0044 0532 0130 00":                            "DE00370400440532013000",
		"MT84 MALT 0110 0001 2345 MTLC AST0 01S":                 "MT84MALT011000012345MTLCAST001S",
		"ab12 my savings account":                                "ab12 my savings account",
		"de89 3704 0044 0532 0130 0\u0660":                       "de89 3704 0044 0532 0130 0\u0660",
		strings.ToLower(string(AppendGeneratedID(nil, 123_456))): string(AppendGeneratedID(nil, 123_456)),
	} {
		require.Equal(t, NormalizeAccountID(spelling), expected)
	}
}

func TestBankCodesAndCheckDigits(t *testing.T) {
	for iban, expected := range map[string]string{
		germanIBAN: "DE37040044", frenchIBAN: "FR20041", britishIBAN: "GBNWBK", "IT60X0542811101000000123456": "IT05428",
		"NO9386011117947": "NO8601", "DE02120300000000202051": "DE12030000",
	} {
		require.Equal(t, GetBankCode(iban), expected)
		require.Equal(t, IsValidBankCode(expected), true)
		require.Equal(t, NewIBAN(iban[:2], iban[bbanOffset:]), iban)
		for digits := range 100 {
			candidate := fmt.Sprintf("%s%02d%s", iban[:2], digits, iban[bbanOffset:])
			require.Equal(t, IsValidIBAN(candidate), candidate == iban)
			require.Equal(t, HasWrongCheckDigits(candidate), candidate != iban)
		}
	}
}

func TestDates(t *testing.T) {
	for text, expected := range map[string]Date{"": 0, "1970-01-02": 1, "2027-01-08": 20826, "2149-06-06": math.MaxUint16} {
		actual, err := ParseDate(text)
		require.NoError(t, err)
		require.Equal(t, actual, expected)
		require.Equal(t, actual.String(), text)
	}
	for _, text := range []string{"1970-01-01", "2149-06-07", "2027-02-29", "2027-1-8", "08.01.2027"} {
		_, err := ParseDate(text)
		require.ErrorContains(t, err, "YYYY-MM-DD")
	}
	require.Equal(t, GetDate(time.Date(2027, 1, 8, 23, 30, 0, 0, time.FixedZone("", -5*3600))), 20826)
}

func generateRealisticTransfers() []Transfer {
	random, transfers := rand.New(rand.NewPCG(1, 1)), make([]Transfer, 1<<12)
	generator := AccountGenerator{MemberCount: 31, IsRealistic: true}
	generateAccount := func() string { return string(generator.AppendID(nil, TrialAccountCount+random.IntN(3_000_000))) }
	for index := range transfers {
		digits := fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
		transfers[index] = Transfer{
			ID:     strings.Join([]string{digits[:8], digits[8:12], digits[12:16], digits[16:20], digits[20:]}, "-"),
			Debtor: generateAccount(), Creditor: generateAccount(), Amount: int64(math.Exp(9 + 1.5*random.NormFloat64())),
			Reference: "Invoice 2027-0001 for order 123456789012"[:random.IntN(41)],
		}
	}
	return transfers
}

func TestDecodeDoesNotAllocate(t *testing.T) {
	instruction, encoded := new(Instruction), encodeTransfer(t, fullTransfer)
	require.Equal(t, testing.AllocsPerRun(10, func() { _ = instruction.Decode(encoded) }), 0)
}

func BenchmarkTransfer(b *testing.B) {
	transfers := generateRealisticTransfers()
	for version, appendTransfer := range map[int]func([]byte, Transfer) ([]byte, error){1: AppendVersion1Transfer, 2: AppendTransfer, 5: appendCompactTransfer} {
		encoded, totalSize := make([][]byte, len(transfers)), 0
		for index, transfer := range transfers {
			encoded[index], _ = appendTransfer(nil, transfer)
			totalSize += len(encoded[index])
		}
		b.Run(fmt.Sprintf("version=%d/encode", version), func(b *testing.B) {
			var buffer []byte
			for index := 0; b.Loop(); index++ {
				buffer, _ = appendTransfer(buffer[:0], transfers[index%len(transfers)])
			}
			b.ReportMetric(float64(totalSize)/float64(len(transfers)), "bytes")
		})
		b.Run(fmt.Sprintf("version=%d/decode", version), func(b *testing.B) {
			var instruction Instruction
			for index := 0; b.Loop(); index++ {
				if err := instruction.Decode(encoded[index%len(encoded)]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
