package ledger

import (
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

const (
	// taskSize is the number of consecutive instructions that one goroutine resolves.
	taskSize = 4 * prefetchGroupSize
	// A window gets one worker for every instructionsPerWorker instructions, which outweigh waking a thread. More than
	// maxWorkerCount workers would wait for the serial stage (journal/staged-execution.md).
	instructionsPerWorker = 1500
	maxWorkerCount        = 2
)

// window holds the requests of one Prepare. Workers resolve their payments in tasks, ahead of Execute, which settles them
// in order and resolves a task itself instead of waiting. No result depends on which goroutine ran a task.
type window struct {
	view     accountView
	requests []*application.Request
	// endOffsets holds, for each request, the offset in transfers after its last instruction.
	endOffsets []int
	transfers  []resolvedTransfer
	tasks      []resolveTask

	// resolvers[0] is that of Execute.
	resolvers   [1 + maxWorkerCount]resolver
	workers     sync.WaitGroup
	workerCount int
	// startedCount tasks have been taken by a goroutine.
	startedCount atomic.Int64
	// nextRequest is the index of the first request that has been neither executed nor skipped.
	nextRequest int
}

type resolveTask struct {
	isDone  atomic.Bool
	running sync.WaitGroup
}

// Prepare implements application.Preparer.
func (ledger *Ledger) Prepare(requests []*application.Request) (finish func()) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	return ledger.startWindow(requests)
}

// startWindow requires ledger.mutex.
func (ledger *Ledger) startWindow(requests []*application.Request) (finish func()) {
	w := &ledger.window
	if s := ledger.state; s != nil {
		t := &ledger.table
		t.advanceGrowth(accountsPerWindow)
		if s.version < versionAcceptance {
			t.advanceSummary()
		}
		if s.bankCodes.mappedCount > 0 {
			s.ibanLikeAccounts.advanceScan(t)
		}
		view := accountView{table: table{accountCount: t.accountCount, records: t.records, index: t.index}, directory: s.directory, version: s.version}
		// Another spelling of an IBAN is found only by its text.
		if s.version >= versionCancellations && len(s.directory.spellings) == 0 {
			t.keyIndexer.addHeavyLoad(t, estimateHeavyPayments(requests))
			view.keyIndex = t.keyIndexer.getIndex()
		}
		w.start(view, requests)
	}
	return w.finish
}

// estimateHeavyPayments returns about the number of compact payments in requests, or 0 if an ordinary load has as many.
func estimateHeavyPayments(requests []*application.Request) (paymentCount int) {
	for _, request := range requests {
		if len(request.Instructions) > 0 && payment.PeekIsCompactPayment(request.Instructions[0]) {
			paymentCount += len(request.Instructions)
		}
	}
	if paymentCount < instructionsPerWorker {
		return 0
	}
	return paymentCount
}

func (w *window) start(view accountView, requests []*application.Request) {
	w.view = view
	w.requests = requests
	w.endOffsets = w.endOffsets[:0]
	instructionCount := 0
	for _, request := range requests {
		instructionCount += len(request.Instructions)
		w.endOffsets = append(w.endOffsets, instructionCount)
	}
	w.transfers = slices.Grow(w.transfers[:0], instructionCount)[:instructionCount]
	w.tasks = extendList(w.tasks[:0], countPages(instructionCount, taskSize))
	for index := range w.tasks {
		w.tasks[index].running.Add(1)
	}
	w.startedCount.Store(0)
	w.workerCount = 0
	// With a keyIndex, workers would save a fifth of the elapsed time for two fifths more CPU time.
	if instructionCount >= instructionsPerWorker && view.keyIndex == nil {
		w.workerCount = min(instructionCount/instructionsPerWorker, maxWorkerCount, runtime.GOMAXPROCS(0)-1)
	}
	for worker := range w.workerCount {
		w.workers.Go(func() { w.runTasks(&w.resolvers[1+worker]) })
	}
}

// finish ends the workers and drops the requests.
func (w *window) finish() {
	w.startedCount.Store(int64(len(w.tasks)))
	w.resolveAll()
	for index := range w.resolvers[:1+w.workerCount] {
		w.resolvers[index].clearPointers(len(w.transfers))
		if w.view.keyIndex != nil {
			w.resolvers[index].keyed.clearPointers(len(w.transfers))
		}
	}
	w.view = accountView{}
	w.requests = nil
	w.nextRequest = 0
}

// resolveAll returns once no task reads the table, so that an account can be added to it.
func (w *window) resolveAll() {
	w.runTasks(&w.resolvers[0])
	w.workers.Wait()
}

func (w *window) runTasks(r *resolver) {
	for w.runNextTask(r) {
	}
}

// findRequest returns the offset of request in transfers, if it is one of the remaining requests.
func (w *window) findRequest(request *application.Request) (offset int, exists bool) {
	distance := slices.Index(w.requests[w.nextRequest:], request)
	if distance < 0 {
		return 0, false
	}
	w.nextRequest += distance + 1
	return w.endOffsets[w.nextRequest-1] - len(request.Instructions), true
}

// awaitTransfers returns between 1 and maxCount transfers from offset on, once their task is done.
func (w *window) awaitTransfers(offset, maxCount int) []resolvedTransfer {
	taskIndex := offset / taskSize
	task := &w.tasks[taskIndex]
	for !task.isDone.Load() && w.runNextTask(&w.resolvers[0]) {
	}
	task.running.Wait()
	return w.transfers[offset:min(offset+maxCount, (taskIndex+1)*taskSize)]
}

// runNextTask returns false if every task has been started.
func (w *window) runNextTask(r *resolver) bool {
	taskIndex := int(w.startedCount.Add(1)) - 1
	if taskIndex >= len(w.tasks) {
		return false
	}
	w.resolveRange(r, taskIndex*taskSize, min((taskIndex+1)*taskSize, len(w.transfers)))
	w.tasks[taskIndex].isDone.Store(true)
	w.tasks[taskIndex].running.Done()
	return true
}

func (w *window) resolveRange(r *resolver, start, end int) {
	defer func() {
		// A panic must not end the process from a worker. It recurs in Execute, at the instruction that causes it.
		if recover() != nil {
			r.count = 0
			r.keyed.count = 0
			clear(w.transfers[start:end])
		}
	}()
	offset := start
	for index := sort.SearchInts(w.endOffsets, start+1); offset < end; index++ {
		request := w.requests[index]
		requestOffset := w.endOffsets[index] - len(request.Instructions)
		for _, data := range request.Instructions[offset-requestOffset : min(end, w.endOffsets[index])-requestOffset] {
			r.addInstruction(&w.view, request.Member, data, &w.transfers[offset])
			offset++
		}
	}
	r.resolvePending(&w.view)
}

// isCurrent reports whether transfer, of the window, is what resolving its instruction now would give. The opening of
// an account changes the meaning of no ID that already names one.
func (ledger *Ledger) isCurrent(transfer *resolvedTransfer) bool {
	view := &ledger.window.view
	mayNameNewAccount := transfer.accountReason == payment.ReasonUnknownAccount &&
		(ledger.table.accountCount != view.table.accountCount || ledger.state.bankCodes.mappedCount > 0)
	return transfer.isResolved && ledger.state.directory == view.directory && !mayNameNewAccount
}
