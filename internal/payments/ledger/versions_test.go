package ledger

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"math/rand/v2"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// transcript hashes every result and snapshot of a run.
type transcript struct {
	digest  hash.Hash
	reasons map[payment.Reason]bool
}

func (t *transcript) WriteResult(data []byte) {
	fmt.Fprintf(t.digest, "%x\n", data)
	t.reasons[requireValue(payment.DecodeResult(data)).Reason] = true
}

func pickRandom[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func generateAccountID(random *rand.Rand) string {
	if random.IntN(4) > 0 {
		return getGeneratedID(random.IntN(3))
	}
	return pickRandom(random, germanIBAN, printedGermanIBAN, britishIBAN, "DE00370400440532013000", "alice")
}

func generateAnyTransfer(random *rand.Rand, block *application.Context) []byte {
	today := payment.GetDate(block.Time)
	transfer := payment.Transfer{
		ID: fmt.Sprint("p", random.IntN(200)), Debtor: generateAccountID(random), Creditor: generateAccountID(random),
		Amount: pickRandom[int64](random, -5, 0, 5, 5, 5, 5, 1<<62), Date: pickRandom(random, 0, today, today, today-1, today-3, today+1),
		Purpose: payment.Purpose(random.IntN(4)), InstructionID: pickRandom(random, "", "i"),
	}
	if random.IntN(4) == 0 {
		transfer.HasCreditorMember = true
		transfer.CreditorMember = pickRandom(random, 0, 1, 50_000)
	}
	switch transfer.Purpose {
	case payment.PurposeFunding:
		transfer.Debtor = ""
	case payment.PurposeDefunding:
		transfer.Creditor = ""
	case payment.PurposeReturn:
		transfer.Original = payment.Original{Sequence: 1 + random.Uint64N(block.Sequence), ID: "original", Amount: 9}
	case payment.PurposePayment:
	}
	return requireValue(payment.AppendTransfer(nil, transfer))
}

// generateAnyInstruction also returns the kinds 17 to 19 of version 5, which the released versions must refuse.
func generateAnyInstruction(random *rand.Rand, block *application.Context) []byte {
	transfer := generateAnyTransfer(random, block)
	if random.IntN(2) == 0 {
		return transfer
	}
	account := generateAccountID(random)
	status := payment.AccountStatus(max(0, random.IntN(12)-7))
	date := payment.GetDate(block.Time) - payment.Date(random.IntN(3))
	return pickRandom(random,
		requireValue(payment.AppendOpenAccount(nil, account)), requireValue(payment.AppendReadBalance(nil, account)),
		requireValue(payment.AppendSetStatus(nil, account, status)), requireValue(payment.AppendSequencedStatus(nil, account, status, random.Uint64N(block.Sequence+1))),
		payment.AppendClaim(nil, random.Uint64N(4), nil), payment.AppendReadPayer(nil), payment.AppendReadKey(nil, uint16(random.IntN(6))),
		payment.AppendReadPartition(nil, pickRandom(random, 0, date)), payment.AppendReadDay(nil, date), payment.AppendFindDay(nil, random.Uint64N(block.Sequence+9)),
		payment.AppendReadPredecessor(nil, 0), payment.AppendReadCheckpoint(nil), payment.AppendCommitCheckpoint(nil, [32]byte{}, [32]byte{1}), payment.AppendReadVersion(nil),
		encodeTransfer(getGeneratedID(block.Member), account, 7), transfer[:random.IntN(len(transfer))],
		append([]byte{17}, transfer...), []byte("\x12\x00\x00\x00\x00p1"), append([]byte{19}, transfer...),
	)
}

// The digests come from the ledger of release v0.4.0, and must never be updated.
func TestReleasedVersionsKeepTheirResultsAndSnapshots(t *testing.T) {
	const blocksPerVersion, instructionsPerBlock, minReasonCount = 600, 8, 18
	h := newHarness(t, Rules{IsTrial: true, DuplicateWindowDays: 2})
	h.block.Time = time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	random := rand.New(rand.NewPCG(1, 2))
	output := &transcript{digest: sha256.New(), reasons: map[payment.Reason]bool{}}
	for index, expected := range []string{
		"9a24fe92a4550ae64eca94ff78d6103e8567da04c93b4b18fe14b6c141330836",
		"25af70d0a4180d8862730d4c7df4226f447b82dbd27843d1dc399dce199efaa5",
		"c6ef213bf88c74035eff90409cfb81dd03d7b2a54ae2b3ef0232294b79a5cec2",
		"ca398c11dde72b8e3fe70be72c3f5b6eb23e218c497827206600a8c4d2fe722d",
	} {
		version := index + 1
		h.epoch.Version = version
		h.block.Version = version
		h.ledger.BeginEpoch(h.epoch)
		for blockIndex := range blocksPerVersion {
			if version > 1 && blockIndex%100 == 0 {
				h.applyMotion(fmt.Sprint("settlement-agent ", blockIndex/100%3))
			}
			h.block.Sequence++
			h.block.Time = h.block.Time.Add(15 * time.Minute)
			h.block.Member = random.IntN(3)
			h.block.Key = 2 * h.block.Member
			request := &application.Request{Context: h.block, Session: pickRandom[uint64](random, 1, 1, 1, 1, 1, 1, 1, 2)}
			for range instructionsPerBlock {
				request.Instructions = append(request.Instructions, generateAnyInstruction(random, &h.block))
			}
			h.ledger.Execute(request, output)
		}
		chunks := saveSnapshot(h.ledger.Capture())
		fmt.Fprintf(output.digest, "%x\n", chunks)
		h.ledger = New(h.ledger.config)
		require.NoError(t, h.ledger.Restore(chunks))
		if actual := hex.EncodeToString(output.digest.Sum(nil)); actual != expected {
			t.Errorf("version %d has the digest %s, expected %s", version, actual, expected)
		}
	}
	if len(output.reasons) < minReasonCount {
		t.Errorf("the run produced %d reasons, expected at least %d", len(output.reasons), minReasonCount)
	}
}
