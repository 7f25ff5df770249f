package access

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/time/rate"

	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	flushInterval  = 100 * time.Millisecond
	maxPendingSize = 16 << 20
	maxTextSize    = 512
	// anonymousLinesPerSecond keeps calls without a token from rotating the others out of the log.
	anonymousLinesPerSecond = 10
)

// Log writes one line of JSON for each call. No call waits for the disk: lines that it cannot take are
// omitted, and a later line counts them.
type Log struct {
	output         io.WriteCloser
	failing        *health.Condition
	anonymousLimit *rate.Limiter
	// lastError is that of the last write. Only Run uses it.
	lastError error
	// unwrittenTail is the rest of a line of which a failed write has left a part in the output. Only Run uses it.
	unwrittenTail []byte

	mutex        sync.Mutex
	pending      []byte
	pendingCount int
	omittedCount int
}

// NewLog returns a log that Run writes to output.
func NewLog(output io.WriteCloser, registry *health.Registry) *Log {
	return &Log{
		output: output, failing: registry.Register("access_log_failing", health.Warning, 2*time.Second),
		anonymousLimit: rate.NewLimiter(anonymousLinesPerSecond, 10*anonymousLinesPerSecond),
	}
}

// RecordCall logs a call that began at start and whose answer begins now. tokenName is empty if the call
// had no valid token.
func (l *Log) RecordCall(start time.Time, tokenName string, request *http.Request, status int) {
	line := start.UTC().AppendFormat(append(make([]byte, 0, 256), `{"time":"`...), time.RFC3339Nano)
	line = appendText(line, `","token":`, tokenName)
	line = appendText(line, `,"address":`, request.RemoteAddr)
	line = appendText(line, `,"method":`, request.Method)
	line = appendText(line, `,"path":`, request.URL.Path)
	// A query that the gateway has not accepted may hold a misplaced secret.
	if request.URL.RawQuery != "" && status < http.StatusBadRequest {
		line = appendText(line, `,"query":`, request.URL.RawQuery)
	}
	line = strconv.AppendInt(append(line, `,"status":`...), int64(status), 10)
	line = strconv.AppendInt(append(line, `,"duration_us":`...), time.Since(start).Microseconds(), 10)
	isAllowed := tokenName != "" || l.anonymousLimit.Allow()

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !isAllowed || len(l.pending) >= maxPendingSize {
		l.omittedCount++
		return
	}
	l.pending = append(append(l.pending, line...), "}\n"...)
	l.pendingCount++
}

func appendText(line []byte, prefix, text string) []byte {
	line, _ = jsontext.AppendQuote(append(line, prefix...), text[:min(len(text), maxTextSize)]) // It replaces invalid UTF-8.
	return line
}

// Run writes the log until ctx ends, and then writes the remaining lines and closes the output.
func (l *Log) Run(ctx context.Context) {
	var buffer []byte
	for isRunning := true; isRunning; {
		isRunning = wait.Sleep(ctx, flushInterval) == nil
		buffer = l.flushLines(buffer[:0])
	}
	l.failing.Report(l.output.Close())
}

// flushLines exchanges the pending lines for spare, writes them and returns their buffer.
func (l *Log) flushLines(spare []byte) []byte {
	l.mutex.Lock()
	lines, lineCount, omittedCount := l.pending, l.pendingCount, l.omittedCount
	l.pending, l.pendingCount, l.omittedCount = spare, 0, 0
	l.mutex.Unlock()
	tailSize := len(l.unwrittenTail)
	lines = slices.Insert(lines, 0, l.unwrittenTail...)
	if omittedCount > 0 {
		lines = fmt.Appendf(lines, `{"time":%q,"omitted_calls":%d}`+"\n", time.Now().UTC().Format(time.RFC3339Nano), omittedCount)
	}
	if len(lines) == 0 {
		return lines
	}
	// A write that hangs is reported too.
	l.failing.Report(errors.Join(errors.New("a write to the access log has not succeeded"), l.lastError))
	var writtenSize int
	writtenSize, l.lastError = l.output.Write(lines)
	l.failing.Report(l.lastError)
	// A line that has begun is completed by the next write. Only the lines after it are omitted.
	keptSize := tailSize
	if writtenSize > tailSize {
		keptSize = writtenSize + bytes.IndexByte(lines[writtenSize-1:], '\n')
	}
	l.unwrittenTail = bytes.Clone(lines[writtenSize:keptSize])
	if keptSize < len(lines) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.omittedCount += lineCount + omittedCount - bytes.Count(lines[tailSize:keptSize], []byte{'\n'})
	}
	return lines
}
