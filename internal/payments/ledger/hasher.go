package ledger

import (
	"hash"
	"sync"

	"mirova.example/viewsync/payment"
)

// hashBatchSize is large enough to outweigh waking a thread, and is hashed in about 0.4 ms.
const hashBatchSize = 512 << 10

// recordHasher adds records to digests in order, concurrently with execution.
type recordHasher struct {
	// running is the batch of the goroutine in group, and pending the one after it.
	pending, running recordBatch
	group            sync.WaitGroup
}

type recordBatch struct {
	records []byte
	runs    []recordRun
}

// recordRun says that the records from the previous run's end up to end belong to digest.
type recordRun struct {
	digest hash.Hash
	end    int
}

func (h *recordHasher) addRecord(digest hash.Hash, record *payment.Record) {
	h.pending.records = payment.AppendRecord(h.pending.records, record)
	h.extendRun(digest)
}

func (h *recordHasher) addGroup(digest hash.Hash, group *payment.RecordGroup) {
	h.pending.records = payment.AppendRecordGroup(h.pending.records, group)
	h.extendRun(digest)
}

// extendRun assigns the pending bytes after the last run to digest.
func (h *recordHasher) extendRun(digest hash.Hash) {
	batch := &h.pending
	if len(batch.runs) == 0 || batch.runs[len(batch.runs)-1].digest != digest {
		batch.runs = append(batch.runs, recordRun{digest: digest})
	}
	batch.runs[len(batch.runs)-1].end = len(batch.records)
	if len(batch.records) >= hashBatchSize {
		h.group.Wait()
		h.pending, h.running = h.running, h.pending
		h.group.Go(h.running.hashRecords)
	}
}

// flushRecords must precede any read of a digest.
func (h *recordHasher) flushRecords() {
	h.group.Wait()
	h.pending.hashRecords()
}

func (b *recordBatch) hashRecords() {
	start := 0
	for _, run := range b.runs {
		run.digest.Write(b.records[start:run.end])
		start = run.end
	}
	b.records, b.runs = b.records[:0], b.runs[:0]
}
