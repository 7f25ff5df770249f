package checker

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

type lastResult []byte

func (r *lastResult) WriteResult(result []byte) { *r = bytes.Clone(result) }

func generateAccountID(random *rand.Rand) string {
	ids := []string{
		"name", "DE89370400440532013000", "DE88370400440532013000", payment.NewIBAN("DE", "370400440000000001"),
		"GB29NWBK60161331926819", payment.NewIBAN("GB", "NWBK60161300000001"), "NL91ABNA0417164300", "NO9386011117947",
	}
	id := ids[random.IntN(len(ids))]
	if random.IntN(2) == 0 {
		id = string(payment.AppendGeneratedID(nil, random.IntN(3)))
	}
	return []string{id, id, strings.ToLower(id), id[:4] + " " + id[4:]}[random.IntN(4)]
}

// generateInstruction mostly follows the layout of version.
func generateInstruction(random *rand.Rand, version protocol.Version, today payment.Date) (instruction []byte) {
	transfer := payment.Transfer{
		ID: "p", Debtor: generateAccountID(random), Creditor: generateAccountID(random), Amount: random.Int64N(10) * payment.GeneratedBalance / 50,
		Date: payment.Date(random.IntN(2)) * (today + 1 - payment.Date(random.IntN(5))),
	}
	if transfer.HasCreditorMember = random.IntN(2) == 0; transfer.HasCreditorMember {
		transfer.CreditorMember = random.IntN(2)
	}
	switch choice := random.IntN(22); {
	case version >= protocol.Version4 && choice == 12:
		return payment.AppendReadVersion(nil)
	case version >= protocol.Version4 && choice > 12 && choice < 16:
		instruction, _ = payment.AppendSequencedStatus(nil, transfer.Debtor, payment.AccountStatus(random.IntN(2)*random.IntN(5)), random.Uint64N(400))
	case choice == 16:
		instruction, _ = payment.AppendSetStatus(nil, transfer.Debtor, payment.AccountStatus(random.IntN(2)*random.IntN(5)))
	case choice == 17:
		date := today + 1 - payment.Date(random.IntN(10))
		return [][]byte{payment.AppendReadDay(nil, date), payment.AppendQueryDay(nil, date), payment.AppendFindDay(nil, random.Uint64N(500)), payment.AppendReadPredecessor(nil, 0)}[random.IntN(4)]
	case choice > 17:
		transfer.ID = fmt.Sprint("p", random.IntN(20))
		switch transfer.Purpose = payment.Purpose(1 + random.IntN(3)); transfer.Purpose {
		case payment.PurposeFunding:
			transfer.Debtor, transfer.Amount = "", transfer.Amount<<(35*random.IntN(2))
		case payment.PurposeDefunding:
			transfer.Creditor = ""
		default:
			transfer.Original = payment.Original{Sequence: 1 + random.Uint64N(400), ID: "o", Amount: payment.GeneratedBalance / 10}
		}
		instruction, _ = payment.AppendTransfer(nil, transfer)
	case choice < 2 || choice < 8 && version == protocol.Version1:
		instruction, _ = payment.AppendOpenAccount(nil, transfer.Debtor)
	case choice == 8:
		instruction, _ = payment.AppendReadBalance(nil, transfer.Debtor)
	case choice == 9:
		return payment.AppendClaim(nil, random.Uint64N(4), nil)
	case choice == 10:
		return [][]byte{payment.AppendReadPayer(nil), payment.AppendReadKey(nil, uint16(random.IntN(5))), payment.AppendReadPartition(nil, transfer.Date)}[random.IntN(3)]
	case (choice == 11) != (version == protocol.Version1):
		instruction, _ = payment.AppendVersion1Transfer(nil, transfer)
	default:
		instruction, _ = payment.AppendTransfer(nil, transfer)
	}
	return instruction
}

// deriveVersion5Instruction returns the last of instructions, or a resend, cancellation, search or refusal of any transfer among them.
func deriveVersion5Instruction(t *testing.T, random *rand.Rand, instructions [][]byte) []byte {
	encoded := instructions[random.IntN(len(instructions))]
	var transfer payment.Instruction
	err := transfer.Decode(encoded)
	if err != nil || transfer.Kind != payment.KindTransfer || transfer.Version == 1 {
		return instructions[len(instructions)-1]
	}
	choice := random.IntN(5)
	switch {
	case choice == 0:
		encoded, err = payment.AppendCancellation(nil, encoded, 5)
	case choice == 1:
		subject := payment.Subject{Kind: payment.SubjectPaymentID, Text: "p"}
		encoded, err = payment.AppendRefusal(nil, payment.Refusal{Subject: subject, Date: transfer.Date}, 5)
	case choice == 2 && transfer.Purpose.IsLiquidity():
		encoded = payment.AppendFindLiquidity(nil, encoded)
	}
	require.NoError(t, err)
	return encoded
}

func generateCheckpointInstruction(random *rand.Rand) []byte {
	if random.IntN(3) == 0 {
		return payment.AppendReadCheckpoint(nil)
	}
	return payment.AppendCommitCheckpoint(nil, [32]byte{byte(random.IntN(3))}, [32]byte{byte(random.IntN(3))})
}

func generateMotion(random *rand.Rand) []string {
	return strings.Fields([]string{
		fmt.Sprint("settlement-agent ", random.IntN(2)), fmt.Sprint("account-quota ", random.IntN(2), random.IntN(20)),
		fmt.Sprintf("close-time %02d:30 ABC%d", random.IntN(24), random.IntN(24)-12),
	}[random.IntN(3)])
}

func TestBothLedgersAgreeOnRandomHistoriesAcrossTheUpgrade(t *testing.T) {
	isReached := map[payment.Reason]bool{payment.ReasonUnknownOriginal: true, payment.ReasonAmbiguousOriginal: true}
	for seed := range uint64(800) {
		random := rand.New(rand.NewPCG(seed, 1))
		rules := ledger.Rules{IsTrial: seed%2 == 0, DuplicateWindowDays: 2, Schedule: ledger.Schedule{ZoneRule: "<-02>2"}, BankCodes: map[string]int{"NLABNA": 1}}
		product := ledger.New(ledger.Config{MemberCount: 2, AccountCount: 2, Rules: rules})
		require.NoError(t, product.LoadGenesis())
		reference := newSequentialLedger(payment.AccountGenerator{MemberCount: 2}, 2, LedgerRules(rules))
		committee := &protocol.Committee{}
		committee.Members = []protocol.Member{{Role: protocol.RoleVoter}, {Role: protocol.RoleVoter}}
		committee.Version, committee.ClientKeys = protocol.Version1, []protocol.ClientKey{{Member: 0}, {Member: 0}, {Member: 1}, {Member: 1}}
		epoch := application.Epoch{Version: 2, MemberCount: 2, Keys: []application.Key{{Member: 0}, {Member: 0}, {Member: 1}, {Member: 1}}}
		var instructions [][]byte
		upgradeSequence := 1 + random.Uint64N(60)
		for sequence := uint64(1); sequence < 510; sequence++ {
			if sequence == upgradeSequence {
				committee.Version = protocol.Version2
				product.BeginEpoch(epoch)
			}
			// The seeds from 200 go on to version 4, those from 400 to version 5, and those from 600 to version 6.
			if slices.Contains([]uint64{60, 100, 120, 130}[:1+seed/200], sequence-2*(seed%200)) {
				committee.Version++
				epoch.Version++
				product.BeginEpoch(epoch)
			}
			now := time.Date(2027, 1, 8+3*int(sequence/200), 0, 20*int(sequence), 0, 0, time.UTC)
			call := &ledgerCall{
				committee: committee, position: position{sequence: sequence}, time: protocol.Timestamp(now.UnixNano()),
				key: protocol.KeyID(random.IntN(4)), session: 1 + random.Uint64N(2),
			}
			instruction := generateInstruction(random, committee.Version, payment.GetDate(now))
			if seed >= 400 {
				instructions = append(instructions, instruction)
				instruction = deriveVersion5Instruction(t, random, instructions)
			}
			if sequence >= 500 || sequence%100 == 0 {
				instruction = generateCheckpointInstruction(rand.New(rand.NewPCG(seed, sequence)))
			}
			block := application.Context{Sequence: sequence, Time: now, Version: int(committee.Version), Member: call.getMember(), Key: int(call.key)}
			if committee.Version >= protocol.Version2 && random.IntN(20) == 0 {
				words := generateMotion(random)
				product.ApplyMotion(block, words)
				motions{&replay{committee: committee, sequence: sequence, blockTime: call.time, ledger: reference}}.ApplyMotion(0, words)
			}
			var actual lastResult
			product.Execute(&application.Request{
				Context: block, Session: call.session, Instructions: [][]byte{instruction},
			}, &actual)
			epoch.Keys[call.key].LastSequence = sequence
			if expected := reference.executeInstruction(nil, call, instruction); !bytes.Equal(actual, expected) {
				t.Fatalf("seed %d, block %d: %q has result %x, expected %x", seed, sequence, instruction, actual, expected)
			}
			result, err := payment.DecodeResult(actual)
			require.NoError(t, err)
			isReached[result.Reason] = true
		}
	}
	require.Equal(t, len(isReached), int(payment.ReasonCancelled)+1)
}
