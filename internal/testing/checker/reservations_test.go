package checker

import (
	"bytes"
	"cmp"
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

const acceptanceMemberCount = 4

// acceptanceGenerator generates instructions for members that each have one key, of their own number.
type acceptanceGenerator struct {
	*rand.Rand
	now time.Time
	// today, unless it is 0, replaces the date of now.
	today payment.Date
	// sequence is the next block. It is 0 under protocol version 5, for which the generator draws no returns.
	sequence uint64
	// reserved holds the latest reservations, with their payers and payees.
	reserved []generatedReservation
}

type generatedReservation struct {
	decision payment.Decision
	parties  [2]int
}

func (g *acceptanceGenerator) generateIBAN() string {
	return payment.NewIBAN("NL", []string{"ABNA", "INGB", "RABO"}[g.IntN(3)]+[]string{"0000000001", "0000000002"}[g.IntN(2)])
}

func (g *acceptanceGenerator) generateAccountID(member int) string {
	if g.IntN(5) == 0 {
		return g.generateIBAN()
	}
	return string(payment.AppendGeneratedID(nil, member))
}

func (g *acceptanceGenerator) generateTransfer(t *testing.T, member int) []byte {
	transfer := payment.Transfer{
		ID: "p", Debtor: g.generateAccountID(member), Creditor: g.generateAccountID(g.IntN(acceptanceMemberCount)), Amount: g.Int64N(payment.GeneratedBalance / 2),
		Date: payment.Date(g.IntN(2)) * cmp.Or(g.today, payment.GetDate(g.now)), RequiresAcceptance: g.IntN(5) > 0,
		ExpiresAt: payment.NewDeadline(g.now.Add(time.Duration(g.IntN(66)-2) * time.Second)),
	}
	if g.sequence > 0 {
		transfer.ExpiresAt += payment.Deadline(g.IntN(2)) * 10_000
	}
	if g.sequence > 0 && g.IntN(4) == 0 {
		transfer.Purpose = payment.PurposeReturn
		transfer.Debtor = g.generateIBAN()
		transfer.ExpiresAt = 0
		transfer.RequiresAcceptance = false
		transfer.Original = payment.Original{Sequence: g.sequence - g.Uint64N(min(g.sequence, 100)), ID: "original", Amount: transfer.Amount + 1}
		transfer.Original.Member = g.IntN(acceptanceMemberCount)
		if transfer.HasCreditorMember = g.IntN(3) > 0; transfer.HasCreditorMember {
			transfer.CreditorMember = transfer.Original.Member
		}
		if transfer.Creditor[0] != 'N' && g.IntN(4) > 0 {
			transfer.Creditor = string(payment.AppendGeneratedID(nil, transfer.Original.Member))
		}
	}
	encoded, err := payment.AppendTransfer(nil, transfer)
	var instruction payment.Instruction
	require.NoError(t, err)
	require.NoError(t, instruction.Decode(encoded))
	instruction.HideAccounts(transfer.Debtor[0] == 'N' && g.IntN(8) > 0, transfer.Creditor[0] == 'N' && g.IntN(8) > 0)
	if !instruction.NeedsEnvelope() {
		return encoded
	}
	// Members 0 and 1 own the declared bank codes.
	sealed := instruction.AppendEnvelopeHeader(nil, 0, 0, [payment.EnvelopeSaltSize]byte{})
	sealed[len(sealed)-payment.EnvelopeSaltSize-1] = byte(g.IntN(2))
	return append(sealed, make([]byte, 64+payment.EnvelopeTagSize)...)
}

func (g *acceptanceGenerator) generateInstruction(t *testing.T) (member int, instruction []byte) {
	member = g.IntN(acceptanceMemberCount)
	choice := g.IntN(40)
	if g.sequence > 0 && g.IntN(6) == 0 {
		return member, g.generateMappingInstruction(member)
	}
	switch {
	case choice < 2:
		instruction = payment.AppendSetAcceptance(nil, []payment.AcceptanceMode{0, 1, 1, 1, 1, 2}[g.IntN(6)])
		if g.sequence > 64 && g.sequence%3 == 0 {
			instruction = payment.AppendSequencedSetting(nil, g.sequence-g.sequence%64-1, instruction)
		}
	case choice < 4:
		instruction = payment.AppendReadPosition(nil)
	case choice == 4:
		instruction, _ = payment.AppendReadBalance(nil, g.generateAccountID(member))
	case choice == 5:
		instruction, _ = payment.AppendSetStatus(nil, g.generateAccountID(member), payment.AccountStatus(g.IntN(2)*g.IntN(5)))
	case choice == 6:
		instruction, _ = payment.AppendSetSettlementAccount(nil, payment.GetBankCode(g.generateIBAN()), g.generateAccountID(member))
	case choice == 7:
		instruction, _ = payment.AppendOpenAccount(nil, g.generateIBAN())
	case choice == 8:
		instruction = [][]byte{payment.AppendReadDay(nil, payment.GetDate(g.now)-1), payment.AppendReadPartition(nil, payment.Date(g.IntN(2)))}[g.IntN(2)]
	case choice < 22 || len(g.reserved) == 0:
		instruction = g.generateTransfer(t, member)
	default:
		return g.generateDecisionOrRecord(member)
	}
	return member, instruction
}

// generateMappingInstruction concerns a second account of member, so that mappings move.
func (g *acceptanceGenerator) generateMappingInstruction(member int) (instruction []byte) {
	accountID := []string{fmt.Sprint("second-", member), g.generateAccountID(member)}[g.IntN(2)]
	switch g.IntN(4) {
	case 0:
		instruction, _ = payment.AppendOpenAccount(nil, accountID)
	case 1:
		instruction, _ = payment.AppendSetStatus(nil, accountID, payment.AccountStatus(g.IntN(2)*g.IntN(5)))
	default:
		instruction, _ = payment.AppendSetSettlementAccount(nil, payment.GetBankCode(g.generateIBAN()), accountID)
		// Many settings read the same block.
		if readSequence := g.sequence - g.sequence%64; g.sequence%3 == 0 && readSequence > 0 {
			instruction = payment.AppendSequencedSetting(nil, readSequence-1, instruction)
		}
	}
	return instruction
}

func (g *acceptanceGenerator) generateDecisionOrRecord(anyMember int) (member int, instruction []byte) {
	reserved := g.reserved[max(0, len(g.reserved)-1-g.IntN(5))]
	payer, payee := reserved.parties[0], reserved.parties[1]
	if g.IntN(3) == 0 {
		return []int{payer, payer, anyMember}[g.IntN(3)], payment.AppendRecordOutcome(nil, reserved.decision.Reservation)
	}
	reserved.decision.Verdict = payment.Verdict(g.IntN(3))
	reserved.decision.ReasonCode, _ = payment.ParseReasonCode([]string{"", "AC04"}[g.IntN(2)])
	if g.IntN(20) == 0 {
		reserved.decision.Transfer = g.reserved[0].decision.Transfer
	}
	return []int{payee, payee, payer, anyMember}[g.IntN(4)], payment.AppendDecision(nil, &reserved.decision)
}

func TestBothLedgersAgreeOnReservationsAndSettlementAccounts(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version5, protocol.Version6} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { compareAcceptanceHistories(t, version) })
	}
}

// acceptanceMotions is by block.
var acceptanceMotions = map[uint64]string{200: "bank-code NLABNA 0", 250: "bank-code NLINGB 1", 300: "bank-code NLABNA 1", 401: "reassign-accounts 2 0"}

// compareAcceptanceHistories adds, from version 6, short business days, returns, a new key and acceptanceMotions.
func compareAcceptanceHistories(t *testing.T, version protocol.Version) {
	finalReasons, reasons := map[payment.Reason]bool{}, map[payment.Reason]bool{}
	hiddenSettlementCount := 0
	for seed := range uint64(200) {
		g := &acceptanceGenerator{Rand: rand.New(rand.NewPCG(seed, 2)), now: time.Date(2027, 1, 8, 23, 52, 0, 0, time.UTC)}
		rules := ledger.Rules{IsTrial: seed%2 == 0, DuplicateWindowDays: 2, BankCodes: map[string]int{"NLABNA": 1, "NLINGB": 0}}
		if version >= protocol.Version6 && seed%4 >= 2 {
			rules.Schedule = ledger.Schedule{DaySeconds: 30, Origin: g.now.Unix()}
		}
		product := ledger.New(ledger.Config{MemberCount: acceptanceMemberCount, AccountCount: acceptanceMemberCount, Rules: rules})
		require.NoError(t, product.LoadGenesis())
		reference := newSequentialLedger(payment.AccountGenerator{MemberCount: acceptanceMemberCount}, acceptanceMemberCount, LedgerRules(rules))
		committee, epoch := &protocol.Committee{}, application.Epoch{Version: int(version), MemberCount: acceptanceMemberCount}
		committee.Version = version
		for member := range acceptanceMemberCount {
			committee.Members = append(committee.Members, protocol.Member{Role: protocol.RoleVoter})
			committee.ClientKeys = append(committee.ClientKeys, protocol.ClientKey{Member: protocol.MemberID(member)})
			epoch.Keys = append(epoch.Keys, application.Key{Member: member})
		}
		product.BeginEpoch(epoch)
		for sequence := uint64(1); sequence < 500; sequence++ {
			g.now = g.now.Add(time.Duration(g.IntN(4)) * time.Second)
			if sequence == 400 || sequence == 420 {
				leaver := 2 + len(epoch.RetiredMembers)
				epoch.RetiredMembers = append(epoch.RetiredMembers, leaver)
				product.BeginEpoch(epoch)
				committee = &protocol.Committee{Configuration: committee.Configuration}
				committee.Members = slices.Clone(committee.Members)
				committee.Members[leaver].Role = protocol.RoleRetired
			}
			if version >= protocol.Version6 {
				g.sequence = sequence
				g.today = reference.clock.GetDay(g.now)
			}
			if version >= protocol.Version6 && sequence == 350 {
				epoch.Keys = append(epoch.Keys, application.Key{Member: 1})
				product.BeginEpoch(epoch)
				committee.ClientKeys = append(committee.ClientKeys, protocol.ClientKey{Member: 1})
			}
			if motion := acceptanceMotions[sequence]; version >= protocol.Version6 && motion != "" {
				words := strings.Fields(motion)
				product.ApplyMotion(application.Context{Sequence: sequence, Time: g.now, Version: int(version)}, words)
				blockTime := protocol.Timestamp(g.now.UnixNano())
				motions{&replay{committee: committee, sequence: sequence, blockTime: blockTime, ledger: reference}}.ApplyMotion(0, words)
			}
			member, instruction := g.generateInstruction(t)
			if sequence <= acceptanceMemberCount {
				member, instruction = int(sequence-1), payment.AppendClaim(nil, 0, nil)
			} else if sequence%4 == 0 && !reference.getPayer(member).isPayingSession(&ledgerCall{key: protocol.KeyID(member), session: 1}) {
				instruction = payment.AppendClaim(nil, uint64(len(reference.getPayer(member).claims)), nil)
			}
			if slices.Contains(epoch.RetiredMembers, member) {
				continue
			}
			call := &ledgerCall{
				committee: committee, position: position{sequence: sequence}, time: protocol.Timestamp(g.now.UnixNano()),
				key: protocol.KeyID(member), session: 1 + uint64(g.IntN(30)/29),
			}
			var actual lastResult
			block := application.Context{Sequence: sequence, Time: g.now, Version: int(version), Member: member, Key: member}
			product.Execute(&application.Request{Context: block, Session: call.session, Instructions: [][]byte{instruction}}, &actual)
			if expected := reference.executeInstruction(nil, call, instruction); !bytes.Equal(actual, expected) {
				t.Fatalf("seed %d, block %d: %q has result %x, expected %x", seed, sequence, instruction, actual, expected)
			}
			result, err := payment.DecodeResult(actual)
			require.NoError(t, err)
			reasons[result.Reason] = true
			switch {
			case result.Reason == payment.ReasonReserved:
				decision := payment.Decision{Reservation: payment.Position{Sequence: sequence}, Transfer: instruction}
				g.reserved = append(g.reserved, generatedReservation{decision, [2]int{member, result.CreditorMember}})
			case result.Decided.Execution.Sequence != 0:
				finalReasons[result.Reason] = true
			case result.Reason == payment.ReasonNone && reference.instruction.Envelope.HidesAccount():
				hiddenSettlementCount++
			}
		}
		var balances []int64
		for account := range product.ListAccounts() {
			balances = append(balances, account.Balance)
		}
		require.Equal(t, slices.Equal(balances, reference.balances), true)
	}
	for _, reason := range []payment.Reason{payment.ReasonNone, payment.ReasonRejectedByPayee, payment.ReasonExpired, payment.ReasonAccountBlocked} {
		if !finalReasons[reason] {
			t.Errorf("no recorded outcome has the reason %q", reason)
		}
	}
	for _, reason := range []payment.Reason{
		payment.ReasonPayeeOffline, payment.ReasonInvalidDeadline, payment.ReasonNotReserved, payment.ReasonUndecided, payment.ReasonBankCodeInUse, payment.ReasonWrongEnvelopeKey,
	} {
		if !reasons[reason] {
			t.Errorf("no result has the reason %q", reason)
		}
	}
	if hiddenSettlementCount == 0 {
		t.Error("no payment has settled on a settlement account")
	}
}
