// Package ledger is the payment application: accounts that members own, and
// transfers between them.
//
// Balances are never negative and their sum changes only by funding and defunding. It
// always fits in an int64. A credit therefore cannot overflow. The table holds each balance less its reserved amounts.
package ledger

import (
	"iter"
	"maps"
	"os"
	"sync"
	"sync/atomic"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// MaxGenesisAccounts bounds the accounts of a genesis state. With 4,096 members
// at payment.MaxOpenedAccounts, a ledger still has at most maxAccountCount.
const MaxGenesisAccounts = 500_000_000

const (
	maxMemberCount  = payment.MaxMemberCount
	maxAccountCount = MaxGenesisAccounts + 4096*payment.MaxOpenedAccounts
)

// Config describes the members and the genesis state of a ledger.
type Config struct {
	MemberCount int
	// AccountCount is the number of accounts from payment.AccountGenerator. It is
	// used if OpenGenesis is nil.
	AccountCount int
	// OpenGenesis opens a file from GenesisBuilder.Write, having checked its hash.
	OpenGenesis func() (*os.File, error)
	Rules
}

// Ledger implements application.Application and its optional interfaces.
type Ledger struct {
	config Config

	// mutex lets snapshots and ListAccounts read balances during execution.
	mutex sync.RWMutex
	// restoreMutex is held while the balances are partly those of a snapshot. It is locked before mutex.
	restoreMutex sync.Mutex
	table        table
	// state is nil in protocol version 1.
	state *state
	// openingStatuses holds the statuses of a genesis file until BeginEpoch creates state.
	openingStatuses statusTable
	// openedCounts holds the number of accounts that each member has opened.
	openedCounts []uint32
	// baselineAccountCount is the number of accounts at the latest Capture or Restore.
	baselineAccountCount int

	deadlineUse deadlineUse
	// linkKey is a copy of state.linkKey, or nil before that is set.
	linkKey atomic.Pointer[linkKey]

	window   window
	recorder recorder
	// instruction is the buffer of decodeSingle, and addresses that of prefetchBalances.
	instruction payment.Instruction
	addresses   []uintptr
}

// New returns a ledger that has no accounts until LoadGenesis or Restore.
func New(config Config) *Ledger {
	return &Ledger{config: config, table: newTable(), openedCounts: make([]uint32, config.MemberCount)}
}

// Execute implements application.Application.
func (ledger *Ledger) Execute(request *application.Request, results application.ResultWriter) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	ledger.table.sequence = request.Sequence
	ledger.recorder.beginRequest(ledger.state, request, results)
	defer ledger.recorder.finishRequest()
	if ledger.state == nil {
		for _, data := range request.Instructions {
			ledger.recorder.writeResult(ledger.executeVersion1(request.Member, data))
		}
		return
	}
	ledger.advanceCalendar(&request.Context)
	ledger.deriveLinkKey(request)
	offset, isPrepared := ledger.window.findRequest(request)
	if !isPrepared {
		defer ledger.startWindow([]*application.Request{request})()
	}
	for index := 0; index < len(request.Instructions); {
		transfers := ledger.window.awaitTransfers(offset+index, len(request.Instructions)-index)
		ledger.addresses = ledger.table.prefetchBalances(transfers, ledger.addresses)
		for position := range transfers {
			if transfer := &transfers[position]; ledger.isCurrent(transfer) {
				ledger.executePayment(request, transfer)
			} else {
				ledger.executeInstruction(request, index)
			}
			index++
		}
	}
}

// decodeSingle decodes an instruction that the window has not resolved, and begins the lookups of its Account and
// Creditor. The instruction is valid until the next call.
func (ledger *Ledger) decodeSingle(data []byte, version int) (instruction *payment.Instruction, account, creditor lookup) {
	instruction = &ledger.instruction
	decodeUnderVersion(instruction, data, version)
	return instruction, ledger.table.newLookup(instruction.Account), ledger.table.newLookup(instruction.Creditor)
}

// addAccount opens an account whose ID is not in the table, within the member's limit.
func (ledger *Ledger) addAccount(member int, id []byte) payment.Reason {
	quota := uint32(payment.MaxOpenedAccounts)
	if ledger.state != nil {
		quota = ledger.state.directory.members[member].AccountQuota
	}
	if ledger.openedCounts[member] >= quota || ledger.table.accountCount >= maxAccountCount {
		return payment.ReasonAccountLimit
	}
	ledger.openedCounts[member]++
	ledger.window.resolveAll()
	ledger.table.appendAccount(id, member, 0)
	return payment.ReasonNone
}

// getOwnerFunc returns a function that gives the owners of accounts as they are now.
func (ledger *Ledger) getOwnerFunc() func(*record) int {
	if ledger.state == nil {
		return (*record).getOwner
	}
	return ledger.state.directory.getOwner
}

func (ledger *Ledger) readBalance(member int, l *lookup) payment.Result {
	if ledger.getOwnerFunc()(l.record) != member {
		return payment.Result{Reason: payment.ReasonNotAuthorized}
	}
	return payment.Result{Balance: ledger.table.getBalance(l.account)}
}

// ListAccounts iterates over the accounts in order of creation, as they are
// between two requests when the iteration starts. Any goroutine may use it at
// any time, and a slow consumer does not delay execution.
func (ledger *Ledger) ListAccounts() iter.Seq[payment.Account] {
	return func(yield func(payment.Account) bool) {
		ledger.restoreMutex.Lock()
		ledger.mutex.Lock()
		view := ledger.newSnapshot()
		getOwner, statuses := ledger.getOwnerFunc(), ledger.openingStatuses.clone()
		var reservedAmounts map[uint32]int64
		if ledger.state != nil {
			statuses = ledger.state.statuses.clone()
			reservedAmounts = maps.Clone(ledger.state.reservations.accountAmounts)
		}
		ledger.mutex.Unlock()
		ledger.restoreMutex.Unlock()
		defer view.Release()

		var balances []byte
		for account := range view.accountCount {
			offset := account % balancesPerPage
			if offset == 0 {
				balances = view.appendBalances(balances[:0], account/balancesPerPage)
			}
			record := view.records.getRecord(account)
			balance := decodeBalance(balances, offset) + reservedAmounts[uint32(account)]
			if !yield(payment.Account{ID: string(record.getID()), Member: getOwner(record), Balance: balance, Status: statuses.getStatus(account)}) {
				return
			}
		}
	}
}
