package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// chunkList is an application.Source in memory.
type chunkList [][]byte

func (chunks chunkList) ChunkCount() int { return len(chunks) }

func (chunkList) IsChunkUnchanged(int) bool { return false }

func (chunks chunkList) AppendChunk(buffer []byte, index int) ([]byte, error) {
	return append(buffer, chunks[index]...), nil
}

func saveSnapshot(captured application.Snapshot) chunkList {
	defer captured.Release()
	chunks := make(chunkList, captured.ChunkCount())
	for index := range chunks {
		chunks[index] = captured.AppendChunk(nil, index)
	}
	return chunks
}

// peekChunks serializes the ledger without changing its baseline.
func peekChunks(ledger *Ledger) chunkList { return saveSnapshot(ledger.newSnapshot()) }

func requireEqualChunks(t *testing.T, actual, expected chunkList) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("the %d chunks differ from the %d expected", len(actual), len(expected))
	}
}

// differenceSource reports the chunks that equal baseline, and counts reads.
type differenceSource struct {
	chunkList
	baseline  chunkList
	readCount atomic.Int32
}

func (source *differenceSource) IsChunkUnchanged(index int) bool {
	return index < len(source.baseline) && bytes.Equal(source.baseline[index], source.chunkList[index])
}

func (source *differenceSource) AppendChunk(buffer []byte, index int) ([]byte, error) {
	source.readCount.Add(1)
	return source.chunkList.AppendChunk(buffer, index)
}

// changeLedger executes transfers and opens accounts in a ledger of one member.
func changeLedger(ledger *Ledger, random *rand.Rand, transferCount, openCount int) {
	for range transferCount {
		accountCount := ledger.config.AccountCount
		executeInstructions(ledger, 0, encodeTransfer(getGeneratedID(random.IntN(accountCount)), getGeneratedID(random.IntN(accountCount)), 1))
	}
	for range openCount {
		id := fmt.Sprint(random.Uint64())
		executeInstructions(ledger, 0, encodeOpen(id), encodeTransfer(getGeneratedID(0), id, 1))
	}
}

func TestSnapshotAndListingIgnoreConcurrentExecution(t *testing.T) {
	ledger, random := newGeneratedLedger(t, 1, balancesPerPage-50), rand.New(rand.NewPCG(2, 2))
	expected, expectedAccounts := peekChunks(ledger), slices.Collect(ledger.ListAccounts())
	captured := ledger.Capture()
	var accounts []payment.Account
	var group sync.WaitGroup
	for account := range ledger.ListAccounts() {
		if len(accounts) == 0 {
			changeLedger(ledger, random, 5000, 20)
			group.Go(func() { changeLedger(ledger, random, 50_000, 100) })
		}
		accounts = append(accounts, account)
	}
	actual := saveSnapshot(captured)
	group.Wait()
	requireEqualChunks(t, actual, expected)
	if !slices.Equal(accounts, expectedAccounts) {
		t.Error("the listing saw later changes")
	}
	if views := ledger.table.balances[0].views; len(views) > 0 {
		t.Errorf("%d views remain after their release", len(views))
	}
}

// Two ledgers diverge, capture and restore each other's older and newer snapshots across page boundaries.
func TestRandomCapturesAndRestores(t *testing.T) {
	const accountCount = 2*balancesPerPage - 3
	random := rand.New(rand.NewPCG(3, 3))
	ledgers := []*Ledger{newGeneratedLedger(t, 1, accountCount), newGeneratedLedger(t, 1, accountCount)}
	saved, baselines := []chunkList{peekChunks(ledgers[0])}, make([]chunkList, 2)
	for step := range 120 {
		ledgerIndex := random.IntN(2)
		ledger, baseline := ledgers[ledgerIndex], baselines[ledgerIndex]
		changeLedger(ledger, random, random.IntN(2), random.IntN(3))
		chunks := saved[random.IntN(len(saved))]
		if random.IntN(2) == 0 {
			chunks = peekChunks(ledger)
			captured := ledger.Capture()
			for index := range baseline {
				if captured.IsChunkUnchanged(index) && !bytes.Equal(chunks[index], baseline[index]) {
					t.Fatalf("step %d: chunk %d changed but is reported unchanged", step, index)
				}
			}
			captured.Release()
			saved = append(saved[max(0, len(saved)-5):], chunks)
		} else if err := ledger.Restore(&differenceSource{chunkList: chunks, baseline: baseline}); err != nil {
			t.Fatal(err)
		}
		baselines[ledgerIndex] = chunks
		requireEqualChunks(t, peekChunks(ledger), chunks)
		for account := accountCount - 10; account < ledger.table.accountCount; account++ {
			id := ledger.table.records.getRecord(account).getID()
			if found, exists := ledger.table.findAccount(id, ledger.table.index.hashID(id)); !exists || found != account {
				t.Fatalf("step %d: account %d is not in the index", step, account)
			}
		}
	}
}

func TestRestoreReadsOnlyChangedChunksAndKeepsTheIndex(t *testing.T) {
	ahead, behind := newGeneratedLedger(t, 1, 2*balancesPerPage+1), newGeneratedLedger(t, 1, 2*balancesPerPage+1)
	executeInstructions(ahead, 0, encodeTransfer(getGeneratedID(0), getGeneratedID(1), 1), encodeOpen("new"))
	source := &differenceSource{chunkList: saveSnapshot(ahead.Capture()), baseline: saveSnapshot(behind.Capture())}
	firstSlot := &behind.table.index.slots[0]
	if err := behind.Restore(source); err != nil {
		t.Fatal(err)
	}
	// The header, the first balance page, and the last balance and record pages.
	if count := source.readCount.Load(); count != 4 || firstSlot != &behind.table.index.slots[0] {
		t.Errorf("read %d chunks, expected 4 and the same index", count)
	}
	if result := executeInstructions(behind, 0, encodeRead("new"))[0]; result.Reason != payment.ReasonNone {
		t.Errorf("the new account is not readable: %v", result.Reason)
	}
}

func TestRestoreRefusesInvalidSnapshots(t *testing.T) {
	for name, damage := range map[string]func(chunkList) chunkList{
		"no chunks":        func(chunkList) chunkList { return nil },
		"missing chunk":    func(chunks chunkList) chunkList { return chunks[:2] },
		"version":          func(chunks chunkList) chunkList { chunks[0][0]++; return chunks },
		"member count":     func(chunks chunkList) chunkList { chunks[0] = append(chunks[0], 0, 0, 0, 0); return chunks },
		"negative balance": func(chunks chunkList) chunkList { encodeBalance(chunks[1], 0, -1); return chunks },
		"total overflow":   func(chunks chunkList) chunkList { encodeBalance(chunks[1], 0, math.MaxInt64); return chunks },
		"ID length":        func(chunks chunkList) chunkList { chunks[2][0] = 35; return chunks },
		"owner":            func(chunks chunkList) chunkList { chunks[2][ownerOffset] = 2; return chunks },
		"duplicate ID": func(chunks chunkList) chunkList {
			copy(chunks[2][4*recordSize:], chunks[2][:recordSize])
			return chunks
		},
	} {
		ledger, valid := newGeneratedLedger(t, 2, 3), newGeneratedLedger(t, 2, 5)
		if err := ledger.Restore(damage(peekChunks(valid))); err == nil {
			t.Errorf("%s: the snapshot was accepted", name)
		}
		if err := ledger.Restore(peekChunks(valid)); err != nil {
			t.Fatalf("%s: the next restore failed: %v", name, err)
		}
		requireEqualChunks(t, peekChunks(ledger), peekChunks(valid))
	}
}

func buildGenesis(accounts ...payment.Account) ([]byte, error) {
	builder := NewGenesisBuilder(2)
	if _, err := builder.AddAccounts(accounts); err != nil {
		return nil, err
	}
	var file bytes.Buffer
	err := builder.Write(&file)
	if file.Len() != builder.GetFileSize() {
		return nil, fmt.Errorf("the file has %d bytes, expected GetFileSize = %d", file.Len(), builder.GetFileSize())
	}
	return file.Bytes(), err
}

func TestGenesisFileRoundTrip(t *testing.T) {
	expected := slices.Collect(newGeneratedLedger(t, 2, balancesPerPage+7).ListAccounts())
	path := filepath.Join(t.TempDir(), "genesis")
	if err := os.WriteFile(path, requireValue(buildGenesis(expected...)), 0o600); err != nil {
		t.Fatal(err)
	}
	ledger := New(Config{MemberCount: 2, OpenGenesis: func() (*os.File, error) { return os.Open(path) }})
	if err := ledger.LoadGenesis(); err != nil || !slices.Equal(slices.Collect(ledger.ListAccounts()), expected) {
		t.Fatalf("the loaded accounts differ; error %v", err)
	}
}

func TestGenesisBuilderNamesTheInvalidField(t *testing.T) {
	for account, expected := range map[payment.Account]string{
		{}: "account", {ID: "a"}: "account", {ID: "b", Member: 2}: "member", {ID: "b", Member: -1}: "member",
		{ID: "b", Balance: -1}: "balance", {ID: "b", Balance: math.MaxInt64}: "balance",
	} {
		_, err := buildGenesis(payment.Account{ID: "a", Balance: 1}, account)
		if fieldError, ok := errors.AsType[*payment.FieldError](err); !ok || fieldError.Field != expected {
			t.Errorf("%+v: error is %v, expected one about %s", account, err, expected)
		}
	}
}

func TestTruncatedGenesisFileIsRefused(t *testing.T) {
	file := requireValue(buildGenesis(payment.Account{ID: "a", Balance: 1}))
	for size := range file {
		if New(Config{MemberCount: 2}).readGenesis(bytes.NewReader(file[:size])) == nil {
			t.Errorf("the first %d of %d bytes were accepted", size, len(file))
		}
	}
}

func FuzzGenesisFile(f *testing.F) {
	f.Add(requireValue(buildGenesis(payment.Account{ID: "a", Balance: 1}, payment.Account{ID: "b", Member: 1})))
	f.Fuzz(func(t *testing.T, file []byte) {
		builder := NewGenesisBuilder(2)
		if builder.ledger.readGenesis(bytes.NewReader(file)) != nil {
			return
		}
		var written bytes.Buffer
		if err := builder.Write(&written); err != nil || !bytes.Equal(written.Bytes(), file) {
			t.Fatalf("%q was written again as %q with error %v", file, written.Bytes(), err)
		}
	})
}
