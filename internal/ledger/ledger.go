// Package ledger is the payment application: accounts that members own, and
// transfers between them.
//
// Balances are never negative and their sum is fixed at genesis, where it must
// fit in an int64. A credit therefore cannot overflow.
package ledger

import (
	"iter"
	"os"
	"slices"
	"sync"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// MaxGenesisAccounts bounds the accounts of a genesis state. With every member
// at payment.MaxOpenedAccounts, a ledger still has at most maxAccountCount.
const MaxGenesisAccounts = 500_000_000

const (
	maxMemberCount  = 4096
	maxAccountCount = MaxGenesisAccounts + maxMemberCount*payment.MaxOpenedAccounts

	// prefetchGroupSize is the number of instructions whose cache misses overlap.
	prefetchGroupSize = 64
)

// Config describes the members and the genesis state of a ledger.
type Config struct {
	MemberCount int
	// AccountCount is the number of accounts from payment.GenerateAccount. It is
	// used if OpenGenesis is nil.
	AccountCount int
	// OpenGenesis opens a file from GenesisBuilder.Write, having checked its hash.
	OpenGenesis func() (*os.File, error)
}

// Ledger implements application.Application.
type Ledger struct {
	config Config

	// mutex lets snapshots and ListAccounts read balances during execution.
	mutex sync.Mutex
	table table
	// openedCounts holds the number of accounts that each member has opened.
	openedCounts []uint32
	// baselineAccountCount is the number of accounts at the latest Capture or Restore.
	baselineAccountCount int

	group        []decodedInstruction
	hashes       []uint64
	resultBuffer []byte
}

type decodedInstruction struct {
	payment.Instruction
	accountHash, creditorHash uint64
}

// New returns a ledger that has no accounts until LoadGenesis or Restore.
func New(config Config) *Ledger {
	return &Ledger{config: config, table: newTable(), openedCounts: make([]uint32, config.MemberCount)}
}

// Execute implements application.Application.
func (ledger *Ledger) Execute(member int, instructions [][]byte, results application.ResultWriter) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	for encoded := range slices.Chunk(instructions, prefetchGroupSize) {
		group := ledger.decodeAndPrefetch(encoded)
		for index := range group {
			result := ledger.executeInstruction(member, &group[index])
			ledger.resultBuffer = payment.AppendResult(ledger.resultBuffer[:0], result)
			results.WriteResult(ledger.resultBuffer)
		}
		clear(group)
	}
}

// Prefetch implements application.Prefetcher.
func (ledger *Ledger) Prefetch(instructions [][]byte) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	for encoded := range slices.Chunk(instructions, prefetchGroupSize) {
		clear(ledger.decodeAndPrefetch(encoded))
	}
}

func (ledger *Ledger) decodeAndPrefetch(encoded [][]byte) []decodedInstruction {
	ledger.group = slices.Grow(ledger.group[:0], len(encoded))[:len(encoded)]
	ledger.hashes = ledger.hashes[:0]
	for index, data := range encoded {
		if instruction := &ledger.group[index]; instruction.Decode(data) == nil {
			instruction.accountHash = ledger.table.index.hashID(instruction.Account)
			instruction.creditorHash = ledger.table.index.hashID(instruction.Creditor)
			ledger.hashes = append(ledger.hashes, instruction.accountHash, instruction.creditorHash)
		}
	}
	ledger.table.prefetchAccounts(ledger.hashes)
	return ledger.group
}

func (ledger *Ledger) executeInstruction(member int, instruction *decodedInstruction) payment.Result {
	switch instruction.Kind {
	case payment.KindTransfer:
		return ledger.executeTransfer(member, instruction)
	case payment.KindOpenAccount:
		return payment.Result{Reason: ledger.openAccount(member, instruction)}
	case payment.KindReadBalance:
		return ledger.readBalance(member, instruction)
	default:
		return payment.Result{Reason: payment.ReasonMalformed}
	}
}

func (ledger *Ledger) executeTransfer(member int, transfer *decodedInstruction) payment.Result {
	if transfer.Amount <= 0 {
		return payment.Result{Reason: payment.ReasonInvalidAmount}
	}
	table := &ledger.table
	debtor, hasDebtor := table.findAccount(transfer.Account, transfer.accountHash)
	creditor, hasCreditor := table.findAccount(transfer.Creditor, transfer.creditorHash)
	switch {
	case !hasDebtor || !hasCreditor:
		return payment.Result{Reason: payment.ReasonUnknownAccount}
	case table.records.getRecord(debtor).getOwner() != member:
		return payment.Result{Reason: payment.ReasonNotAuthorized}
	case table.getBalance(debtor) < transfer.Amount:
		return payment.Result{Reason: payment.ReasonInsufficientFunds}
	}
	table.addBalance(debtor, -transfer.Amount)
	table.addBalance(creditor, transfer.Amount)
	return payment.Result{CreditorMember: table.records.getRecord(creditor).getOwner()}
}

func (ledger *Ledger) openAccount(member int, instruction *decodedInstruction) payment.Reason {
	if _, exists := ledger.table.findAccount(instruction.Account, instruction.accountHash); exists {
		return payment.ReasonAccountExists
	}
	if ledger.openedCounts[member] >= payment.MaxOpenedAccounts {
		return payment.ReasonAccountLimit
	}
	ledger.openedCounts[member]++
	ledger.table.appendAccount(instruction.Account, member, 0)
	return payment.ReasonNone
}

func (ledger *Ledger) readBalance(member int, instruction *decodedInstruction) payment.Result {
	account, exists := ledger.table.findAccount(instruction.Account, instruction.accountHash)
	if !exists {
		return payment.Result{Reason: payment.ReasonUnknownAccount}
	}
	if ledger.table.records.getRecord(account).getOwner() != member {
		return payment.Result{Reason: payment.ReasonNotAuthorized}
	}
	return payment.Result{Balance: ledger.table.getBalance(account)}
}

// ListAccounts iterates over the accounts in order of creation, as they are
// between two requests when the iteration starts. Any goroutine may use it at
// any time, and a slow consumer does not delay execution.
func (ledger *Ledger) ListAccounts() iter.Seq[payment.Account] {
	return func(yield func(payment.Account) bool) {
		ledger.mutex.Lock()
		view := ledger.newSnapshot()
		ledger.mutex.Unlock()
		defer view.Release()

		var balances []byte
		for account := range view.accountCount {
			offset := account % balancesPerPage
			if offset == 0 {
				balances = view.appendBalances(balances[:0], account/balancesPerPage)
			}
			record := view.records.getRecord(account)
			if !yield(payment.Account{ID: string(record.getID()), Member: record.getOwner(), Balance: decodeBalance(balances, offset)}) {
				return
			}
		}
	}
}
