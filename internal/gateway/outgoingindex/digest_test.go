package outgoingindex_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// newGroupRecords returns a group and a single record after it, with their digest as the ledger computes it.
func newGroupRecords() (records []outgoingindex.Record, digest [sha256.Size]byte) {
	request := protocol.Request{Key: 3, Session: 4, Number: 5, Acknowledged: 2, InstructionCount: payment.MinGroupSize, OmitsSignature: true}
	var group payment.RecordGroup
	for index := range payment.MinGroupSize {
		result := payment.AppendResult(nil, payment.Result{CreditorMember: index, Partition: 20826})
		records = append(records, outgoingindex.Record{Sequence: 7, Index: uint32(10 + index), Time: 9, Instruction: make([]byte, 125+index), Result: result})
		request.Payload = protocol.AppendItem(request.Payload, records[index].Instruction)
		if index > 0 {
			group.OtherResults = protocol.AppendItem(group.OtherResults, result)
		}
	}
	records[0].Result = payment.AppendGroupTrailer(records[0].Result, len(records), request.AppendHeader(nil))
	group.First = payment.Record{Sequence: 7, Index: 10, Time: 9, Result: records[0].Result}
	group.RequestDigest = request.ComputeDigest(request.Key)
	single := outgoingindex.Record{Sequence: 20, Time: 9, Instruction: []byte("single"), Result: records[1].Result}
	return append(records, single), sha256.Sum256(single.AppendEncoding(payment.AppendRecordGroup(nil, &group)))
}

// summarizeRecords clones, encodes and decodes the summary after every record.
func summarizeRecords(t *testing.T, records []outgoingindex.Record) [sha256.Size]byte {
	summary := &outgoingindex.Summary{}
	for index := range records {
		summary.AddRecord(&records[index])
		encoded := protocol.Encode(summary.Clone())
		summary = &outgoingindex.Summary{}
		require.NoError(t, protocol.Decode(encoded, summary))
	}
	return summary.GetDigest()
}

func TestSummaryResumesAnywhereInAGroup(t *testing.T) {
	records, expected := newGroupRecords()
	require.Equal(t, summarizeRecords(t, records), expected)
}

func TestDigestCoversEveryFieldOfAGroup(t *testing.T) {
	records, genuine := newGroupRecords()
	for field, alterRecord := range map[string]func(*outgoingindex.Record){
		"sequence":    func(record *outgoingindex.Record) { record.Sequence++ },
		"index":       func(record *outgoingindex.Record) { record.Index++ },
		"time":        func(record *outgoingindex.Record) { record.Time++ },
		"instruction": func(record *outgoingindex.Record) { record.Instruction = append([]byte{1}, record.Instruction[1:]...) },
		"result":      func(record *outgoingindex.Record) { record.Result = record.Result[:len(record.Result)-1] },
	} {
		for index := range records {
			altered := slices.Clone(records)
			alterRecord(&altered[index])
			if summarizeRecords(t, altered) == genuine {
				t.Errorf("the digest ignores the %s of record %d", field, index)
			}
		}
	}
}
