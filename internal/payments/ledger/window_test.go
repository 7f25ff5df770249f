package ledger

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// generateWindow returns requests whose payments depend on the openings, statuses and claims among them.
func generateWindow(random *rand.Rand, block application.Context) (requests []*application.Request) {
	getNewID := func() string { return fmt.Sprint("new-", block.Sequence, "-", random.IntN(8)) }
	getNewIBAN := func() string {
		return payment.NewIBAN("NL", fmt.Sprintf("ABNA%010d", random.IntN(2*int(block.Sequence))))
	}
	for range 1 + random.IntN(60) {
		block.Member = random.IntN(3)
		block.Key = 2 * block.Member
		request := &application.Request{Context: block, Session: 1, Header: new(protocol.Request).AppendHeader(nil)}
		otherPercent := pickRandom(random, 0, 0, 3, 30)
		for range pickRandom(random, 0, 1, payment.MinGroupSize, taskSize, random.IntN(4*taskSize)) {
			namedMember := random.IntN(4) - 1
			data := encodePayment(payment.Transfer{
				Debtor: getGeneratedID(block.Member), Creditor: pickRandom(random, getNewID(), getNewIBAN(), getGeneratedID(random.IntN(3))),
				HasCreditorMember: namedMember >= 0, CreditorMember: max(namedMember, 0), Date: payment.GetDate(block.Time),
			})
			if random.IntN(2) == 0 {
				data = decodeInstruction(data).AppendCompact(nil)
			}
			if random.IntN(1000) < otherPercent {
				data[random.IntN(len(data))] = byte(random.Uint32())
			}
			if random.IntN(100) < otherPercent {
				status := payment.AccountStatus(max(0, random.IntN(12)-8))
				data = pickRandom(random, encodeOpen(getNewID()), encodeOpen(getNewIBAN()), generateAnyInstruction(random, &block), payment.AppendClaim(nil, 0, nil),
					requireValue(payment.AppendSetStatus(nil, getGeneratedID(block.Member), status)))
			}
			request.Instructions = append(request.Instructions, data)
		}
		requests = append(requests, request)
	}
	return requests
}

// hashWindows returns the hash of all results and snapshots of one random history through every protocol version.
func hashWindows(t *testing.T, seed uint64, prepare func(*Ledger, []*application.Request) (finish func())) string {
	const windowsPerVersion, minReasonCount = 4, 10
	h := newHarness(t, Rules{IsTrial: true, DuplicateWindowDays: 2})
	h.block.Time = time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	random := rand.New(rand.NewPCG(seed, 1))
	output := &transcript{digest: sha256.New(), reasons: map[payment.Reason]bool{}}
	retirementVersion := 2 + int(seed)%int(protocol.MaxVersion-1)
	for version := 1; version <= int(protocol.MaxVersion); version++ {
		h.epoch.Version = version
		h.block.Version = version
		h.ledger.BeginEpoch(h.epoch)
		for windowIndex := range windowsPerVersion {
			h.block.Sequence++
			h.block.Time = h.block.Time.Add(5 * time.Hour)
			hasMotion := version == retirementVersion && windowIndex == 1
			if hasMotion {
				h.retireMembers(1)
			}
			requests := generateWindow(random, h.block)
			finish := prepare(h.ledger, requests)
			for index, request := range requests {
				if hasMotion && index == len(requests)/2 {
					h.applyMotion("reassign-accounts 1 2")
				}
				if isRepeat := random.IntN(10) == 0; !isRepeat {
					h.ledger.Execute(request, output)
				}
			}
			finish()
		}
		fmt.Fprintf(output.digest, "%x\n", saveSnapshot(h.ledger.Capture()))
	}
	if len(output.reasons) < minReasonCount {
		t.Errorf("seed %d produced %d reasons, expected at least %d", seed, len(output.reasons), minReasonCount)
	}
	return fmt.Sprintf("%x", output.digest.Sum(nil))
}

// prepareNothing discards the resolved transfers, so that each instruction is decoded and checked at its turn.
func prepareNothing(ledger *Ledger, requests []*application.Request) (finish func()) {
	finish = ledger.Prepare(requests)
	ledger.window.resolveAll()
	clear(ledger.window.transfers)
	return finish
}

// prepareWithKeys gives the ledger a keyIndex, which lacks its newest account.
func prepareWithKeys(ledger *Ledger, requests []*application.Request) (finish func()) {
	t := &ledger.table
	t.keyIndexer = keyIndexer{latest: new(atomic.Pointer[keyIndex]), accountCount: maxKeyedAccounts}
	t.keyIndexer.latest.Store(newKeyIndex(t.records, t.accountCount-1))
	return ledger.Prepare(requests)
}

func TestStagedExecutionEqualsSerialExecution(t *testing.T) {
	for seed := range uint64(4) {
		expected := hashWindows(t, seed, prepareNothing)
		if actual := hashWindows(t, seed, (*Ledger).Prepare); actual != expected {
			t.Errorf("seed %d has the digest %s, expected %s", seed, actual, expected)
		}
		if actual := hashWindows(t, seed, prepareWithKeys); actual != expected {
			t.Errorf("seed %d has the digest %s with a keyIndex, expected %s", seed, actual, expected)
		}
	}
}
