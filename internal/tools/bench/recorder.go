package bench

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"mirova.example/viewsync/internal/tools/history"
)

// Progress is a view of a run that is under way.
type Progress struct {
	// Elapsed counts from the opening of the sessions.
	Elapsed time.Duration
	Counts
	// Latencies covers the instructions that were saved since the previous Progress.
	Latencies
}

// recorder counts and times requests and writes the history.
type recorder struct {
	options       *Options
	writer        *history.Writer
	busiestMember uint32
	// anchor is the only reading of the wall clock. Later times add monotonic time to it.
	anchor time.Time

	mutex            sync.Mutex
	counts           Counts
	latencies        *hdrhistogram.Histogram
	recentLatencies  *hdrhistogram.Histogram
	busiestLatencies *hdrhistogram.Histogram
	phases           *phaseRecorder
	pendingCount     int64
	// waitStart is the later of the last save and the moment since which requests are pending.
	waitStart  int64
	longestGap int64
	// The run lasts from the first due time to the last save or the end of the last phase.
	startTime int64
	endTime   int64
}

func newRecorder(options *Options, clusterID [32]byte, busiestMember int) (r *recorder, err error) {
	r = &recorder{
		options: options, busiestMember: uint32(busiestMember), anchor: time.Now(),
		latencies: newHistogram(), recentLatencies: newHistogram(), busiestLatencies: newHistogram(),
		phases: newPhaseRecorder(options.PhaseEnds),
	}
	if options.HistoryPath != "" {
		r.writer, err = history.Create(options.HistoryPath, clusterID)
	}
	return r, err
}

func (r *recorder) toUnixNano(moment time.Time) int64 {
	return r.anchor.UnixNano() + int64(moment.Sub(r.anchor))
}

func (r *recorder) includeInRun(start, end int64) {
	if r.startTime == 0 || start < r.startTime {
		r.startTime = start
	}
	r.endTime = max(r.endTime, end)
}

func (r *recorder) recordPhase(startTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	end := r.toUnixNano(time.Now())
	r.includeInRun(min(r.toUnixNano(startTime), end), end)
}

func (r *recorder) beginRequest(record *history.Record, dueTime time.Time) {
	record.Shard, record.Due, record.Sent = uint32(r.options.Shard), r.toUnixNano(dueTime), r.toUnixNano(time.Now())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pendingCount == 0 {
		r.waitStart = max(r.waitStart, record.Due)
	}
	r.pendingCount++
	r.counts.Offered += int64(r.options.RequestSize)
}

func (r *recorder) finishRequest(record *history.Record, wrongCount int, received *answer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record.Done = r.toUnixNano(time.Now())
	r.pendingCount--
	r.longestGap = max(r.longestGap, record.Done-r.waitStart)
	count := int64(r.options.RequestSize)
	switch record.Outcome {
	case history.Saved:
		r.counts.Saved += count
		r.counts.Wrong += int64(wrongCount)
		r.counts.Repeated += int64(received.repeatedCount)
		r.counts.Reserved += int64(received.instant.reserved)
		r.counts.Undecided += int64(received.instant.undecided)
		r.counts.TimedOut += int64(received.instant.timedOut)
		r.waitStart = record.Done
		if received.instant.undecided > 0 {
			break
		}
		r.includeInRun(record.Due, record.Done)
		latency := time.Duration(record.Done - record.Due)
		recordLatency(r.latencies, latency, count)
		recordLatency(r.recentLatencies, latency, count)
		r.phases.recordLatency(record.Due, latency, count)
		if record.Member == r.busiestMember {
			recordLatency(r.busiestLatencies, latency, count)
		}
	case history.Refused:
		r.counts.Refused += count
	case history.Unknown:
		r.counts.Unknown += count
	}
	if r.writer != nil {
		r.writer.Append(record)
	}
	if r.options.OnRecord != nil {
		r.options.OnRecord(record)
	}
}

func (r *recorder) getPendingCount() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pendingCount
}

func (r *recorder) takeProgress() Progress {
	fresh := newHistogram()
	r.mutex.Lock()
	counts, recent := r.counts, r.recentLatencies
	r.recentLatencies = fresh
	r.mutex.Unlock()
	return Progress{Elapsed: time.Since(r.anchor), Counts: counts, Latencies: summarizeLatencies(recent)}
}

func (r *recorder) finish() (result *Result, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.writer != nil {
		err = r.writer.Close()
	}
	result = &Result{
		Counts: r.counts, LongestGapMs: toMilliseconds(r.longestGap / 1000),
		ElapsedSeconds: time.Duration(r.endTime - r.startTime).Seconds(),
		latencies:      r.latencies, busiestLatencies: r.busiestLatencies, phaseHistograms: r.phases.listHistograms(),
		shards: []int{r.options.Shard}, shardCount: r.options.ShardCount,
	}
	result.computeSummary()
	return result, err
}
