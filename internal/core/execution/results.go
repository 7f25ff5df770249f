package execution

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
)

// resultWriter builds the results of one block. It implements application.ResultWriter.
type resultWriter struct {
	sequence    protocol.Sequence
	time        protocol.Timestamp
	data        []byte
	resultCount uint32

	// The current request's results begin at requestOffset in data, after requestIndex results.
	requestOffset int
	requestIndex  uint32
	// oversizedResultSize is the size of one of its results that exceeds the limit, or 0.
	oversizedResultSize int
}

func newResultWriter(block *protocol.Block, requestCount, instructionCount int) resultWriter {
	const typicalEntrySize, typicalItemSize = 40, 7
	data := make([]byte, 0, 1+requestCount*typicalEntrySize+instructionCount*typicalItemSize)
	return resultWriter{sequence: block.Sequence, time: block.Time, data: append(data, protocol.ResultsVersion)}
}

// getOutcome returns the outcome of a request that takes effect now.
func (w *resultWriter) getOutcome(request *protocol.Request) outcome {
	return outcome{digest: request.Digest, sequence: w.sequence, time: w.time, index: w.resultCount}
}

func (w *resultWriter) skipRequest() { w.data = append(w.data, 0) }

func (w *resultWriter) beginRequest(member protocol.MemberID, previousSequence protocol.Sequence) {
	w.data = binary.AppendUvarint(w.data, uint64(member)+1)
	w.data = binary.AppendUvarint(w.data, uint64(w.sequence-previousSequence))
	w.requestOffset, w.requestIndex, w.oversizedResultSize = len(w.data), w.resultCount, 0
}

// finishRequest returns the results of the current request. If the application panicked with panicError
// or wrote invalid results, it replaces each with a failure result and also returns an ErrApplication.
func (w *resultWriter) finishRequest(instructionCount int, panicError error) (results []byte, err error) {
	var cause string
	switch resultCount := int(w.resultCount - w.requestIndex); {
	case panicError != nil:
		cause = "Execute panicked" // The panic's value may differ between replicas.
	case w.oversizedResultSize > 0:
		cause = fmt.Sprintf("Execute wrote a result of %d bytes, expected at most %d", w.oversizedResultSize, application.MaxResultSize)
	case resultCount != instructionCount:
		cause = fmt.Sprintf("Execute wrote %d results for %d instructions", resultCount, instructionCount)
	default:
		return slices.Clip(w.data[w.requestOffset:]), nil
	}
	results = bytes.Repeat(protocol.AppendItem(nil, protocol.NewFailureResult(cause)), instructionCount)
	w.data, w.resultCount = append(w.data[:w.requestOffset], results...), w.requestIndex+uint32(instructionCount)
	return results, cmp.Or(panicError, fmt.Errorf("%w: %s", ErrApplication, cause))
}

// WriteResult implements application.ResultWriter.
func (w *resultWriter) WriteResult(result []byte) {
	if len(result) > application.MaxResultSize {
		w.oversizedResultSize = len(result)
		return
	}
	w.data = protocol.AppendItem(w.data, result)
	w.resultCount++
}

// WriteResultList implements application.ResultListWriter. It panics if list ends within a result.
func (w *resultWriter) WriteResultList(list []byte) {
	for rest := list; len(rest) > 0; rest = rest[1+int(rest[0]):] {
		if rest[0] > application.MaxResultSize {
			w.oversizedResultSize = int(rest[0])
		}
		w.resultCount++
	}
	w.data = append(w.data, list...)
}
