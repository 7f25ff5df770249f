package payment

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"math/big"
	"strings"
	"testing"
)

var sampleTransfer = Transfer{ID: "p-1", Debtor: "alice", Creditor: "bob", Amount: 1250, Reference: "Miete März"}

func TestVersion1TransferLayoutIsStable(t *testing.T) {
	expected := "\x01\xe2\x04\x00\x00\x00\x00\x00\x00\x03\x05\x03p-1alicebobMiete März"
	actual, err := AppendVersion1Transfer(nil, sampleTransfer)
	if err != nil || string(actual) != expected {
		t.Fatalf("encoded %q with error %v, expected %q", actual, err, expected)
	}
}

func TestTransferFieldLimits(t *testing.T) {
	longest := Transfer{ID: strings.Repeat("𝄞", 36), Debtor: strings.Repeat("d", 34), Creditor: strings.Repeat("é", 17), Amount: math.MinInt64, Reference: strings.Repeat("€", 140)}
	encoded, err := AppendTransfer(nil, longest)
	var decoded Instruction
	if err := errors.Join(err, decoded.Decode(encoded)); err != nil || decoded.CopyTransfer() != longest {
		t.Fatalf("decoded %+v with error %v", decoded.CopyTransfer(), err)
	}
	for expected, change := range map[string]func(*Transfer){
		"id is empty": func(transfer *Transfer) { transfer.ID = "" },
		"id has 37 characters, expected at most 36":           func(transfer *Transfer) { transfer.ID += "x" },
		"debtor has 35 characters, expected at most 34":       func(transfer *Transfer) { transfer.Debtor += "x" },
		"creditor has 35 bytes in UTF-8, expected at most 34": func(transfer *Transfer) { transfer.Creditor += "x" },
		"creditor is not valid UTF-8":                         func(transfer *Transfer) { transfer.Creditor = "M\xfcller" },
		"reference has 141 characters, expected at most 140":  func(transfer *Transfer) { transfer.Reference += "x" },
		"reference contains the control character U+0085":     func(transfer *Transfer) { transfer.Reference = "a\u0085" },
	} {
		transfer := longest
		change(&transfer)
		if _, err := AppendTransfer(nil, transfer); err == nil || err.Error() != expected {
			t.Errorf("error is %v, expected %s", err, expected)
		}
	}
}

func TestIsPrintableASCIIAtEveryOffset(t *testing.T) {
	for _, filler := range []string{" ", "~"} {
		for offset := range 19 {
			for value := range 256 {
				text := []byte(strings.Repeat(filler, 19))
				text[offset] = byte(value)
				if expected := value >= 0x20 && value <= 0x7e; isPrintableASCII(text) != expected {
					t.Fatalf("%q: expected %v", text, expected)
				}
			}
		}
	}
}

func TestGeneratedIDsHaveValidCheckDigits(t *testing.T) {
	for _, index := range []int{0, 1, 96, 97, 2_999_999, 499_999_999} {
		account := GenerateAccount(index, 31)
		number, _ := new(big.Int).SetString(account.ID[4:], 10)
		rearranged, _ := new(big.Int).SetString(account.ID[4:]+"3535"+account.ID[2:4], 10)
		if len(account.ID) != GeneratedIDSize || number.Int64() != int64(index) || rearranged.Mod(rearranged, big.NewInt(97)).Int64() != 1 || account.Member != index%31 {
			t.Errorf("account %d is %+v", index, account)
		}
	}
}

func TestAmounts(t *testing.T) {
	for _, test := range []struct {
		code, text string
		minorUnits int64
	}{
		{"EUR", "12.50", 1250}, {"EUR", "0.05", 5}, {"EUR", "-0.05", -5}, {"EUR", "0.00", 0}, {"JPY", "-7", -7}, {"KWD", "1.234", 1234},
		{"EUR", "92233720368547758.07", math.MaxInt64}, {"EUR", "-92233720368547758.08", math.MinInt64},
	} {
		currency, err := LookupCurrency(test.code)
		actual, parseErr := currency.ParseAmount(test.text)
		if text := currency.FormatAmount(test.minorUnits); err != nil || parseErr != nil || actual != test.minorUnits || text != test.text {
			t.Errorf("%+v: parsed %d, formatted %s, errors %v and %v", test, actual, text, err, parseErr)
		}
	}
	for _, text := range []string{"", ".", "-", "1.005", "1,50", "1e3", "1.2.3", " 1", "--1", "1.-5", "92233720368547758.08"} {
		if actual, err := (Currency{Exponent: 2}).ParseAmount(text); err == nil {
			t.Errorf("%q was parsed as %d, expected an error", text, actual)
		}
	}
	if _, err := LookupCurrency("EURO"); err == nil {
		t.Error("currency EURO was accepted")
	}
}

func FuzzInstruction(f *testing.F) {
	transfer, _ := AppendTransfer(nil, sampleTransfer)
	f.Add(transfer)
	f.Add(transfer[:14])
	f.Add(append([]byte{byte(cancellationTag)}, transfer...))
	f.Add([]byte("\x12\x00\x00\x00\x00p-1"))
	f.Add(AppendReadDay(nil, 1))
	f.Add(AppendQueryOwners(nil, []string{"alice", "bob"}))
	f.Add(AppendHandOverKey(nil, KeyHandover{Key: 1}))
	withDeadline, _ := AppendTransfer(nil, Transfer{ID: "p", Debtor: "a", Creditor: "b", Amount: 1, ExpiresAt: 1})
	f.Add(AppendExpiry(nil, withDeadline))
	f.Add([]byte("\x02alice"))
	f.Add([]byte("\x03alice"))
	// A kind that requireCanonicalOrMalformed lacks would end every run of the fuzzer at once.
	for kind := range byte(compactTag) {
		f.Add([]byte{kind})
	}
	f.Fuzz(requireCanonicalOrMalformed)
}

func requireCanonicalOrMalformed(t *testing.T, data []byte) {
	var instruction Instruction
	var encoded []byte
	err := instruction.Decode(data)
	switch instruction.Kind {
	case KindTransfer:
		if tag := data[len(instruction.appendPrefixes(nil))]; tag >= compactTag && tag < transferTag {
			encoded = reencodeCompact(&instruction, data)
			break
		}
		transfer := instruction.CopyTransfer()
		transfer.Debtor = cmp.Or(string(instruction.DebtorSpelling), transfer.Debtor)
		if encoded, err = AppendUnsealedTransfer(nil, transfer); instruction.Version == 1 {
			encoded, err = AppendVersion1Transfer(nil, transfer)
		}
		if instruction.IsCancellation {
			encoded, err = AppendCancellation(nil, encoded, CancellationVersion)
		}
	case KindFindLiquidity:
		requireCanonicalOrMalformed(t, data[1:])
		return
	case KindHandOverKey:
		handover, _ := DecodeHandOverKey(data)
		encoded = AppendHandOverKey(nil, handover)
	case KindAnnounceDeadlines:
		encoded = AppendAnnounceDeadlines(nil)
	case KindQueryHandovers:
		encoded = AppendQueryHandovers(nil)
	case KindQueryOwners:
		accountIDs, _ := DecodeQueryOwners(data)
		encoded = AppendQueryOwners(nil, accountIDs)
	case KindQueryBankCodes:
		revision, _ := DecodeQueryBankCodes(data)
		encoded = AppendQueryBankCodes(nil, revision)
	case KindQueryLiquidity:
		encoded = AppendQueryLiquidity(nil, instruction.Sequence)
	case KindRefusal:
		encoded, err = AppendRefusal(nil, instruction.CopyRefusal(), CancellationVersion)
	case KindClaim:
		encoded = AppendClaim(nil, instruction.Generation, instruction.Announcement)
	case KindReadPayer:
		encoded = AppendReadPayer(nil)
	case KindReadKey:
		encoded = AppendReadKey(nil, instruction.Key)
	case KindReadPartition:
		encoded = AppendReadPartition(nil, instruction.Date)
	case KindOpenAccount:
		encoded, err = AppendOpenAccount(nil, string(instruction.Account))
	case KindReadBalance:
		encoded, err = AppendReadBalance(nil, string(instruction.Account))
	case KindReadDay:
		encoded = AppendReadDay(nil, instruction.Date)
	case KindQueryDay:
		encoded = AppendQueryDay(nil, instruction.Date)
	case KindFindDay:
		encoded = AppendFindDay(nil, instruction.Sequence)
	case KindReadPredecessor:
		encoded = AppendReadPredecessor(nil, instruction.Member)
	case KindReadVersion, KindReadCheckpoint, KindReadPosition:
		encoded = []byte{byte(instruction.Kind)}
	case KindCommitCheckpoint:
		previous, next := GetCheckpointHashes(data)
		encoded = AppendCommitCheckpoint(nil, previous, next)
	case KindSetStatus:
		encoded, err = AppendSetStatus(nil, string(instruction.Account), instruction.Status)
		if Kind(data[0]) == sequencedStatusTag {
			encoded, err = AppendSequencedStatus(nil, string(instruction.Account), instruction.Status, instruction.Sequence)
		}
	case KindSetAcceptance, KindDecision, KindRecordOutcome, KindQueryReservations, KindSetSettlementAccount, KindSequencedSetting:
		return // See FuzzAcceptanceValuesHaveOneEncoding.
	default:
		if errors.Is(err, ErrMalformed) {
			return
		}
		encoded, err = reencodeClearingInstruction(&instruction, data)
	}
	if err != nil || !bytes.Equal(encoded, data) {
		t.Fatalf("%q was encoded again as %q with error %v", data, encoded, err)
	}
}

// reencodeClearingInstruction returns the encoding of instruction, which was decoded from data, or nil for an unknown kind.
func reencodeClearingInstruction(instruction *Instruction, data []byte) ([]byte, error) {
	switch instruction.Kind {
	case KindSetStatus:
		if Kind(data[0]) == sequencedStatusTag {
			return AppendSequencedStatus(nil, string(instruction.Account), instruction.Status, instruction.Sequence)
		}
		return AppendSetStatus(nil, string(instruction.Account), instruction.Status)
	case KindSetSettlementAccount:
		bankCode, accountID, _ := DecodeSetSettlementAccount(data)
		return AppendSetSettlementAccount(nil, string(bankCode), string(accountID))
	case KindSequencedSetting:
		readSequence, setting, _ := DecodeSequencedSetting(data)
		return AppendSequencedSetting(nil, readSequence, setting), nil
	case KindCommitCheckpoint:
		return AppendCommitCheckpoint(nil, [32]byte(data[1:]), [32]byte(data[33:])), nil
	case KindSetAcceptance:
		return AppendSetAcceptance(nil, AcceptanceMode(data[1])), nil
	case KindDecision:
		decision, _ := DecodeDecision(data)
		return AppendDecision(nil, &decision), nil
	case KindQueryReservations:
		if reservations, isForOutcomes := DecodeOutcomeQuery(data); isForOutcomes {
			return AppendOutcomeQuery(nil, reservations), nil
		}
		query, _ := DecodeReservationQuery(data)
		return AppendReservationQuery(nil, query), nil
	case KindRecordOutcome:
		return AppendRecordOutcome(nil, GetRecordedReservation(data)), nil
	}
	return map[Kind][]byte{
		KindReadDay: AppendReadDay(nil, instruction.Date), KindQueryDay: AppendQueryDay(nil, instruction.Date), KindFindDay: AppendFindDay(nil, instruction.Sequence),
		KindReadPredecessor: AppendReadPredecessor(nil, instruction.Member), KindReadCheckpoint: AppendReadCheckpoint(nil),
		KindReadVersion: AppendReadVersion(nil), KindReadPosition: AppendReadPosition(nil),
	}[instruction.Kind], nil
}

func FuzzResult(f *testing.F) {
	for _, result := range []Result{{}, {Reason: ReasonMalformed}, {CreditorMember: 300}, {Links: [2]Link{1 << 20, 1 << 30}}, {Balance: math.MaxInt64}} {
		encoded := AppendResult(nil, result)
		if actual, err := DecodeResult(encoded); err != nil || actual != result {
			f.Fatalf("decoded %+v with error %v, expected %+v", actual, err, result)
		}
		f.Add(encoded)
	}
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		if result, err := DecodeResult(data); err == nil && !bytes.Equal(AppendResult(nil, result), data) && !bytes.Equal(AppendVersion1Result(nil, result), data) {
			t.Fatalf("%q is not the canonical encoding of %+v", data, result)
		}
	})
}

func FuzzDay(f *testing.F) {
	f.Add(AppendDay(nil, &Day{Members: make([]MemberDay, 2)}))
	f.Add(AppendDay(nil, &Day{
		IsClosed: true, HasFlows: true, Members: make([]MemberDay, 2), MemberNumbers: []int{1024, OtherMembers}, Flows: []Flow{{Payee: 1}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if day, err := DecodeDay(data); err == nil {
			day.GetMember(1024)
			if again, err := DecodeDay(AppendDay(nil, day)); err != nil || again.GetDigest() != day.GetDigest() {
				t.Fatalf("%q does not survive another encoding: %v", data, err)
			}
		}
	})
}
