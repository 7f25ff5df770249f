package execution

import (
	"encoding/binary"
	"fmt"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
)

// resultWriter builds the results of one block. It implements application.ResultWriter.
type resultWriter struct {
	sequence    protocol.Sequence
	data        []byte
	resultCount uint32
}

func newResultWriter(sequence protocol.Sequence, requestCount, instructionCount int) resultWriter {
	const typicalEntrySize, typicalItemSize = 4, 4
	data := make([]byte, 0, 1+requestCount*typicalEntrySize+instructionCount*typicalItemSize)
	return resultWriter{sequence: sequence, data: append(data, protocol.ResultsVersion)}
}

// getOutcome returns the outcome of a request that takes effect now.
func (w *resultWriter) getOutcome(request *protocol.Request) outcome {
	return outcome{digest: request.Digest, sequence: w.sequence, index: w.resultCount}
}

func (w *resultWriter) skipRequest() { w.data = append(w.data, 0) }

func (w *resultWriter) beginRequest(member protocol.MemberID, previousSequence protocol.Sequence) {
	w.data = binary.AppendUvarint(w.data, uint64(member)+1)
	w.data = binary.AppendUvarint(w.data, uint64(w.sequence-previousSequence))
}

// WriteResult implements application.ResultWriter.
func (w *resultWriter) WriteResult(result []byte) {
	if len(result) > application.MaxResultSize {
		panic(fmt.Sprintf("the application wrote a result of %d bytes, expected at most %d", len(result), application.MaxResultSize))
	}
	w.data = protocol.AppendItem(w.data, result)
	w.resultCount++
}
