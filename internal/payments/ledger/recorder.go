package ledger

import (
	"hash"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// recorder writes the results of one request, and adds its records to their digests. It holds back consecutive
// records of one partition, because they are a payment.RecordGroup if they are the whole request.
type recorder struct {
	request *application.Request
	output  application.ResultWriter
	state   *state
	// writtenCount instructions have their result in output. The following heldCount are records of digest.
	writtenCount, heldCount int
	digest                  hash.Hash
	// heldResults holds the result of each of those after its size (1 byte).
	heldResults []byte
	buffer      []byte
}

func (r *recorder) beginRequest(s *state, request *application.Request, output application.ResultWriter) {
	r.state = s
	r.request = request
	r.output = output
}

func (r *recorder) finishRequest() {
	r.flushRecords()
	*r = recorder{heldResults: r.heldResults, buffer: r.buffer}
}

// getNextIndex returns the index in request of the instruction whose result is the next.
func (r *recorder) getNextIndex() int { return r.writtenCount + r.heldCount }

// writeResult writes the result of the next instruction, which is no record.
func (r *recorder) writeResult(result payment.Result) {
	r.flushRecords()
	if r.state == nil {
		r.buffer = payment.AppendVersion1Result(r.buffer[:0], result)
	} else {
		r.buffer = payment.AppendResult(r.buffer[:0], result)
	}
	r.output.WriteResult(r.buffer)
	r.writtenCount++
}

// addRecord takes the result of the next instruction, which is a record of the partition of digest.
func (r *recorder) addRecord(digest hash.Hash, result *payment.Result) {
	if digest != r.digest {
		r.flushRecords()
		r.digest = digest
	}
	start := len(r.heldResults)
	r.heldResults = payment.AppendTransferResult(append(r.heldResults, 0), result)
	r.heldResults[start] = byte(len(r.heldResults) - start - 1)
	r.heldCount++
}

// flushRecords passes the held records to the hasher, and their results to output.
func (r *recorder) flushRecords() {
	if r.heldCount == 0 {
		return
	}
	request := r.request
	mayFormGroup := r.state.version >= versionRecordGroups && request.Header != nil && r.heldCount >= payment.MinGroupSize
	isGroup := mayFormGroup && r.heldCount == len(request.Instructions) && int(r.heldResults[0]) <= payment.MaxFirstResultSize
	record := payment.Record{Sequence: request.Sequence, Index: uint32(request.Index + r.writtenCount), Time: request.Time.UnixNano()}
	unwritten := r.heldResults
	if isGroup {
		record.Result, unwritten = cutResult(unwritten)
		r.buffer = payment.AppendGroupTrailer(append(r.buffer[:0], record.Result...), r.heldCount, request.Header)
		record.Result = r.buffer
		r.state.hasher.addGroup(r.digest, &payment.RecordGroup{First: record, OtherResults: unwritten, RequestDigest: request.Digest})
		r.output.WriteResult(record.Result)
	} else {
		rest := unwritten
		for _, record.Instruction = range request.Instructions[r.writtenCount:][:r.heldCount] {
			record.Result, rest = cutResult(rest)
			r.state.hasher.addRecord(r.digest, &record)
			record.Index++
		}
	}
	writeResultList(r.output, unwritten)
	r.writtenCount += r.heldCount
	r.heldResults = r.heldResults[:0]
	r.heldCount = 0
}

// cutResult splits list, in which each result follows its size (1 byte), after the first.
func cutResult(list []byte) (result, rest []byte) {
	end := 1 + int(list[0])
	return list[1:end], list[end:]
}

func writeResultList(output application.ResultWriter, list []byte) {
	if writer, isListWriter := output.(application.ResultListWriter); isListWriter {
		writer.WriteResultList(list)
		return
	}
	for len(list) > 0 {
		var result []byte
		result, list = cutResult(list)
		output.WriteResult(result)
	}
}
