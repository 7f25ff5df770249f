package executiontest

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// Members 0 to 5 vote. Members 6 and 7 are the subjects of the changes that take keys.
const historyMemberCount, historyVoterCount = 8, 6

// version2Motions is fixed, so that a motion of a later version does not change the history.
var version2Motions = []string{
	"account-quota MEMBER COUNT", "bank-code CODE MEMBER", "close-time HH:MM ZONE_RULE", "duplicate-window DAYS",
	"reassign-accounts LEAVER MEMBER", "settlement-agent MEMBER", "trial on|off",
}

// history draws the requests of a random history.
type history struct {
	*driver
	random *rand.Rand
	// proposals holds the ID that each action so far would have as a proposal.
	proposals []governance.ProposalID
}

func (h *history) drawDate() payment.Date {
	return payment.GetDate(h.time) + 1 - payment.Date(h.random.IntN(4)*h.random.IntN(40))
}

func (h *history) drawInstruction(member int) []byte {
	random, other := h.random, h.random.IntN(historyMemberCount)
	switch random.IntN(14) {
	case 0:
		return h.encodeLiquidity(payment.PurposeFunding+payment.Purpose(random.IntN(2)), random.IntN(200))
	case 1:
		return h.encodeReturn(member, other)
	case 2:
		return h.requireEncoding(payment.AppendOpenAccount(nil, fmt.Sprint(random.IntN(100))))
	case 3:
		return h.requireEncoding(payment.AppendSetStatus(nil, []string{h.getAccountID(member, 3), fmt.Sprint(random.IntN(100))}[random.IntN(2)], payment.AccountStatus(random.IntN(5))))
	case 4:
		return h.requireEncoding(payment.AppendReadBalance(nil, h.getAccountID(member, random.IntN(4))))
	case 5:
		return payment.AppendClaim(nil, uint64(random.IntN(3)), nil)
	case 6:
		return payment.AppendReadPartition(nil, h.drawDate()*payment.Date(random.IntN(2)))
	case 7, 8:
		return payment.AppendReadDay(nil, h.drawDate())
	case 9:
		return payment.AppendFindDay(nil, random.Uint64N(uint64(h.sequence)+9))
	case 10: // Any kind, also of a later version, with zeros as its arguments.
		return append([]byte{byte(random.IntN(20))}, make([]byte, []int{0, 2, 8, 64}[random.IntN(4)])...)
	default:
		return h.requireEncoding(payment.AppendTransfer(nil, payment.Transfer{
			ID: "p", Amount: 1 << random.IntN(32), Date: h.drawDate() * payment.Date(random.IntN(2)),
			Debtor: h.getAccountID(member, random.IntN(4)), Creditor: h.getAccountID(other, random.IntN(4)),
		}))
	}
}

func (h *history) drawActions() (requests []protocol.Request) {
	random, action := h.random, newProposal(governance.KindMotion, fillMotion(version2Motions[h.random.IntN(len(version2Motions))], h.random.IntN(3), 7))
	switch choice := random.IntN(14); {
	case choice == 0:
		member := random.IntN(historyVoterCount)
		return []protocol.Request{h.newAction(member, newAnnouncement(member, random.IntN(3)))}
	case choice == 1:
		rotation, signers := newKeyChange(governance.KindRotate, 6, 1000)
		return []protocol.Request{h.newAction(6, rotation, signers...)}
	case choice == 2:
		action = h.newAdmission(random.IntN(3))
	case choice == 3:
		action = newProposal(governance.KindParameter, fmt.Sprint("checkpoint_blocks ", random.IntN(4)))
	case choice == 4:
		action.Change = []*governance.Change{{Kind: governance.KindSuspend, Member: 6}, {Kind: governance.KindRemove, Member: 7}}[random.IntN(2)]
	case choice < 8 && len(h.proposals) > 0:
		action = governance.Action{Proposal: h.proposals[max(0, len(h.proposals)-1-random.IntN(8))], IsWithdrawal: choice == 7}
	}
	action.Lifetime = time.Duration(1+random.IntN(30)) * 24 * time.Hour
	for _, member := range random.Perm(historyMemberCount)[random.IntN(3)*random.IntN(3):] {
		requests = append(requests, h.newAction(member, action))
	}
	h.proposals = append(h.proposals, governance.ProposalID(requests[0].Digest))
	return requests
}

// drawRequests uses few sessions with large replies, so that reply caches overflow.
func (h *history) drawRequests() (requests []protocol.Request) {
	for range h.random.IntN(6) {
		session := sessionID{h.random.IntN(historyMemberCount) * h.random.IntN(2), uint64(1 + h.random.IntN(5))}
		instructions := make([][]byte, []int{0, 0, 1, 10, 1000}[h.random.IntN(5)])
		for index := range instructions {
			if instructions[index] = h.drawInstruction(session.member); index > 100 {
				instructions[index] = payment.AppendReadDay(nil, h.drawDate())
			}
		}
		requests = append(requests, h.newRequest(protocol.RequestExecute, session, instructions...))
		if h.random.IntN(20) == 0 { // A copy of that request, and a registration that is new or refused.
			requests = append(requests, requests[len(requests)-1], newRegistration(protocol.RequestOpen, sessionID{session.member, h.random.Uint64N(50)}))
		}
	}
	return requests
}

// computeHistoryDigest hashes every reply, candidate, answer and snapshot of a random history. It continues from a
// snapshot in a new executor after each restartInterval blocks.
func computeHistoryDigest(t *testing.T, version protocol.Version, zoneRule string, restartInterval int) string {
	const blockCount, snapshotInterval = 400, 20
	rules := ledger.Rules{IsTrial: true, DuplicateWindowDays: 7, Schedule: ledger.Schedule{ZoneRule: zoneRule}}
	config := ledger.Config{MemberCount: historyMemberCount, AccountCount: 4 * historyMemberCount, Rules: rules}
	h, digest := &history{driver: newDriver(t, version, config, 0), random: rand.New(rand.NewPCG(1, 0))}, sha256.New()
	for index := range 4 * historyMemberCount {
		h.executeBlock(nil, newRegistration(protocol.RequestOpen, sessionID{index / 4, uint64(2 + index%4)}))
	}
	h.time = time.Date(2027, 12, 31, 12, 0, 0, 0, time.UTC)
	for index := 1; index <= blockCount; index++ {
		requests := append(h.drawRequests(), h.drawActions()...)
		for _, reply := range h.executeBlock(nil, append(requests, h.newExecution(1, payment.AppendReadDay(nil, payment.CurrentDay)))...) {
			digest.Write(protocol.Encode(&reply))
		}
		if candidates := h.GetCandidates(); candidates != nil {
			for _, candidate := range *candidates {
				digest.Write(protocol.Encode(&candidate.Next))
			}
			if h.random.IntN(6) == 0 {
				h.enactCandidate(h.random.IntN(len(*candidates)))
			}
		}
		answer, _, err := h.Query(0, payment.AppendQueryDay(nil, h.drawDate()))
		require.NoError(t, err)
		if digest.Write(answer); index%snapshotInterval == 0 {
			for _, ref := range h.saveSnapshot().refs {
				digest.Write(ref.Hash[:])
			}
		}
		if index%restartInterval == 0 {
			h.restartFrom(h.saveSnapshot())
		}
		h.time = h.time.Add(time.Duration(h.random.IntN(2)*h.random.IntN(60)) * time.Hour)
	}
	return fmt.Sprintf("%x", digest.Sum(nil))
}

const noRestart = 1 << 30

// The digest is from this test at commit a4ee3aa. It must never change.
func TestVersion2ExecutesAsItsRelease(t *testing.T) {
	require.Equal(t, computeHistoryDigest(t, protocol.Version2, "NZST-12NZDT,M9.5.0,M4.1.0/3", noRestart), "16aacd978af770e42a038b3407306fce476bf187e6069aaee9cb2ede1336268b")
}

// The digest is from this test at commit 7ebecb2. It must never change.
func TestVersion3ExecutesAsItsRelease(t *testing.T) {
	require.Equal(t, computeHistoryDigest(t, protocol.Version3, "NZST-12NZDT,M9.5.0,M4.1.0/3", noRestart), "6d9f061e53c10962a8b436cccd04493ccb62a81b26647a43e195a8b8f0316cf7")
}

// The digest is from this test at commit 2b459886. It must never change.
func TestVersion5ExecutesAsItsRelease(t *testing.T) {
	require.Equal(t, computeHistoryDigest(t, protocol.Version5, "NZST-12NZDT,M9.5.0,M4.1.0/3", noRestart), "aec020caab8632dbc0fc550080b3fa106b41dc1cba4d8a18fc68c3dcff4c6eca")
}

func TestExecutionDependsOnNeitherTheProcessNorItsHost(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer func(local *time.Location) { time.Local = local }(time.Local)
	computeOnHost := func(version protocol.Version, startYear, zoneHours, coreCount, restartInterval int) (digest string) {
		runtime.GOMAXPROCS(coreCount)
		time.Local = time.FixedZone("", zoneHours*60*60)
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(time.Date(startYear, 6, 1, 0, 0, 0, 0, time.UTC)))
			digest = computeHistoryDigest(t, version, "EST5EDT,0/0,J365/25", restartInterval)
		})
		return digest
	}
	for version := protocol.Version2; version <= protocol.MaxVersion; version++ {
		require.Equal(t, computeOnHost(version, 2027, 13, 4, 7), computeOnHost(version, 2026, -8, 1, noRestart))
	}
}
