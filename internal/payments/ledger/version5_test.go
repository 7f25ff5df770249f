package ledger

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// version5History draws the instructions that protocol version 5 added, for three voters and two participants.
type version5History struct {
	*harness
	random *rand.Rand
	output *transcript
	// lastResult is that of the latest instruction.
	lastResult payment.Result
	// reservations holds the decision on each reserved payment, without a verdict.
	reservations []payment.Decision
}

func (h *version5History) WriteResult(data []byte) {
	h.output.WriteResult(data)
	h.lastResult = requireValue(payment.DecodeResult(data))
}

func (h *version5History) drawMember() int {
	return pickRandom(h.random, 0, 0, 1, 1, 2, firstParticipant, firstParticipant+1)
}

// getGatewayKey returns the first gateway key of member.
func getGatewayKey(member int) int {
	if member >= firstParticipant {
		return firstParticipantKey + 2*(member-firstParticipant) + 1
	}
	return 2*member + 1
}

func (h *version5History) drawIBAN() string {
	return payment.NewIBAN("NL", pickRandom(h.random, "ABNA", "INGB", "RABO", "SNSB", "TRIO")+pickRandom(h.random, "0000000001", "0000000002"))
}

func (h *version5History) drawAccountID(member int) string {
	switch {
	case h.random.IntN(4) == 0:
		return h.drawIBAN()
	case member >= firstParticipant:
		return strconv.Itoa(member)
	}
	return getGeneratedID(member)
}

func (h *version5History) drawTransfer(member int) []byte {
	payee, today := h.drawMember(), payment.GetDate(h.block.Time)
	transfer := payment.Transfer{
		ID: fmt.Sprint("p", h.random.IntN(50)), Debtor: h.drawAccountID(member), Creditor: h.drawAccountID(payee), Amount: 1 + h.random.Int64N(50),
		Date: pickRandom(h.random, 0, today, today, today, today-3, today+1), RequiresAcceptance: h.random.IntN(2) == 0,
		ExpiresAt: payment.NewDeadline(h.block.Time.Add(time.Duration(h.random.IntN(80)-2) * time.Second)),
	}
	if payee >= firstParticipant {
		transfer.HasCreditorMember = true
		transfer.CreditorMember = payee
	}
	encoded := requireValue(payment.AppendTransfer(nil, transfer))
	if h.random.IntN(2) == 0 {
		return encoded
	}
	instruction := decodeInstruction(encoded)
	instruction.HideAccounts(transfer.Debtor[0] == 'N', transfer.Creditor[0] == 'N')
	recipientKey := getGatewayKey(pickRandom(h.random, payee, payee, payee, 1))
	sealed := instruction.AppendEnvelopeHeader(nil, payment.KeyNumber(getGatewayKey(member)), payment.KeyNumber(recipientKey), [payment.EnvelopeSaltSize]byte{})
	return append(sealed, make([]byte, 64+payment.EnvelopeTagSize)...)
}

func (h *version5History) drawFunding() []byte {
	funding := payment.Transfer{Purpose: payment.PurposeFunding, ID: fmt.Sprint("f", h.random.IntN(20)), Creditor: getGeneratedID(1), Amount: 5}
	return requireValue(payment.AppendTransfer(nil, funding))
}

func (h *version5History) drawInstruction(member int) []byte {
	choice := h.random.IntN(10)
	switch {
	case choice < 3:
		return h.drawTransfer(member)
	case choice < 7 && len(h.reservations) > 0:
		decision := h.reservations[max(0, len(h.reservations)-1-h.random.IntN(3))]
		decision.Verdict = payment.Verdict(h.random.IntN(3))
		return pickRandom(h.random, payment.AppendDecision(nil, &decision), payment.AppendRecordOutcome(nil, decision.Reservation))
	case choice == 7:
		return generateAnyInstruction(h.random, &h.block)
	}
	mapping := requireValue(payment.AppendSetSettlementAccount(nil, payment.GetBankCode(h.drawIBAN()), h.drawAccountID(member)))
	refusal := payment.Refusal{Subject: payment.Subject{Text: "p"}, Date: pickRandom(h.random, 0, payment.GetDate(h.block.Time))}
	handover := payment.KeyHandover{Key: payment.KeyNumber(h.random.IntN(7)), RecipientKey: payment.KeyNumber(h.block.Key)}
	return pickRandom(h.random,
		mapping, payment.AppendSequencedSetting(nil, h.random.Uint64N(h.block.Sequence), mapping), encodeOpen(h.drawAccountID(member)),
		payment.AppendSetAcceptance(nil, pickRandom[payment.AcceptanceMode](h.random, 0, 1, 1, 1, 1, 2)), payment.AppendReadPosition(nil),
		encodeCancellation(h.drawTransfer(member), 5), requireValue(payment.AppendRefusal(nil, refusal, 5)), payment.AppendHandOverKey(nil, handover),
		h.drawFunding(), append([]byte{byte(payment.KindFindLiquidity)}, h.drawFunding()...), payment.AppendReadPartition(nil, refusal.Date),
	)
}

// executeBlock executes one instruction of a random member in its paying session.
func (h *version5History) executeBlock() {
	member := h.drawMember()
	if h.ledger.state.directory.members[member].IsRetired {
		return
	}
	h.block.Sequence++
	h.block.Time = h.block.Time.Add(pickRandom(h.random, 0, time.Second, time.Second, 2*time.Second))
	h.block.Member = member
	h.block.Key = getGatewayKey(member)
	if member == 1 {
		h.block.Key = max(h.block.Key, len(h.epoch.Keys)-1)
	}
	fence := &h.ledger.state.payers[member].fence
	request := &application.Request{Context: h.block, Session: fence.Generation, Instructions: [][]byte{h.drawInstruction(member)}}
	if !fence.isHeldBy(request.Key, request.Session) {
		request.Session++
		request.Instructions[0] = payment.AppendClaim(nil, fence.Generation, nil)
	}
	h.ledger.Execute(request, h)
	if h.lastResult.Reason == payment.ReasonReserved {
		h.reservations = append(h.reservations, payment.Decision{Reservation: payment.Position{Sequence: h.block.Sequence}, Transfer: request.Instructions[0]})
	}
}

// changeMembership performs the step of a rotation, a removal and a reassignment that is due at blockIndex.
func (h *version5History) changeMembership(blockIndex int) {
	switch blockIndex {
	case 1000:
		h.epoch.Keys[3].IsRetired = true
		h.epoch.Keys = append(h.epoch.Keys, application.Key{Member: 1})
		h.ledger.BeginEpoch(h.epoch)
	case 1500:
		h.retireMembers(0)
	case 1505:
		h.ledger.ApplyMotion(h.block, strings.Fields("reassign-accounts 0 2"))
	}
}

// The digest comes from the ledger of release v0.5.0, and must never be updated.
func TestVersion5KeepsItsResultsAndSnapshots(t *testing.T) {
	const seedCount, blockCount, minReasonCount = 20, 2000, 25
	output := &transcript{digest: sha256.New(), reasons: map[payment.Reason]bool{}}
	for seed := range uint64(seedCount) {
		rules := Rules{IsTrial: seed%2 == 0, DuplicateWindowDays: 2, BankCodes: map[string]int{"NLABNA": 1, "NLINGB": 0}}
		h := &version5History{harness: newHarness(t, rules).beginVersion2().beginVersion5(), random: rand.New(rand.NewPCG(seed, 5)), output: output}
		h.ledger.UpdateParticipants(h.block, []application.Participant{describeParticipant(0), describeParticipant(1)})
		for blockIndex := range blockCount {
			h.changeMembership(blockIndex)
			h.executeBlock()
			if blockIndex%100 != 0 {
				continue
			}
			h.block.Time = h.block.Time.Add(pickRandom(h.random, 0, 20*time.Hour))
			h.ledger.ApplyMotion(h.block, strings.Fields(pickRandom(h.random, "settlement-agent 1", "settlement-agent 2", "bank-code NLABNA 2", "bank-code NLRABO 1")))
			for _, query := range [][]byte{payment.AppendQueryBankCodes(nil, 0), payment.AppendQueryLiquidity(nil, h.block.Sequence)} {
				fmt.Fprintf(output.digest, "%x\n", h.queryAs(0, query))
			}
			chunks := saveSnapshot(h.ledger.Capture())
			fmt.Fprintf(output.digest, "%x\n", chunks)
			h.ledger = New(h.ledger.config)
			require.NoError(t, h.ledger.Restore(chunks))
		}
	}
	require.Equal(t, hex.EncodeToString(output.digest.Sum(nil)), "475a025c9af2bd48261176677a739278fa0d1e7ebdd6e38991eb0068353b3bea")
	if len(output.reasons) < minReasonCount {
		t.Errorf("the run produced %d reasons, expected at least %d", len(output.reasons), minReasonCount)
	}
}
