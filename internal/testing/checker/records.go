package checker

import (
	"hash"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// pendingRecord is a record of the current request that is not yet in digest, that of its partition.
type pendingRecord struct {
	payment.Record
	digest hash.Hash
}

// hashRecords adds each pending record to its digest by itself.
func (l *sequentialLedger) hashRecords() {
	for _, pending := range l.pendingRecords {
		pending.digest.Write(payment.AppendRecord(nil, &pending.Record))
	}
	l.pendingRecords = l.pendingRecords[:0]
}

// isRecordGroup reports whether the pending records are all of request, and of one partition.
func (l *sequentialLedger) isRecordGroup(request *protocol.Request) bool {
	var payload []byte
	for _, pending := range l.pendingRecords {
		if pending.digest == l.pendingRecords[0].digest {
			payload = protocol.AppendItem(payload, pending.Instruction)
		}
	}
	return len(l.pendingRecords) >= payment.MinGroupSize && len(payload) == len(request.Payload) &&
		len(l.pendingRecords[0].Result) <= payment.MaxFirstResultSize
}

// finishRequest hashes the pending records, and returns the results of request with the trailer of a group, if it is one.
func (l *sequentialLedger) finishRequest(version protocol.Version, request *protocol.Request, results []byte) []byte {
	if version < payment.GroupVersion || !l.isRecordGroup(request) {
		l.hashRecords()
		return results
	}
	first := l.pendingRecords[0]
	first.Instruction = nil
	first.Result = payment.AppendGroupTrailer(first.Result, len(l.pendingRecords), request.AppendHeader(nil))
	_, otherResults, _ := protocol.CutItem(results)
	first.digest.Write(payment.AppendRecordGroup(nil, &payment.RecordGroup{First: first.Record, OtherResults: otherResults, RequestDigest: request.Digest}))
	l.pendingRecords = l.pendingRecords[:0]
	return append(protocol.AppendItem(nil, first.Result), otherResults...)
}
