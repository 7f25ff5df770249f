package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"mirova.example/viewsync/payment"
)

// MaxLiquidityRecords is the number of settled fundings and defundings whose identifiers the ledger holds.
const MaxLiquidityRecords = 1 << 14

// shortHash is a prefix of a SHA-256 hash.
type shortHash [16]byte

// liquidityRecord describes a settled funding or defunding.
type liquidityRecord struct {
	// Keys holds the hashes of the ID and of the UETR. Without a UETR, both are that of the ID.
	Keys            [2]shortHash
	Content         shortHash
	Agent, Owner    uint16
	Date, Partition payment.Date
	Execution       payment.Execution
}

var liquidityRecordSize = binary.Size(liquidityRecord{})

// evictedLiquidity bounds the records of one agent that are no longer held.
type evictedLiquidity struct {
	LatestDate payment.Date
	HasUndated bool
}

// liquidityIndex keeps a settlement agent from repeating a transfer of another agent, which its outbox does
// not hold. See journal/liquidity-ids.md.
type liquidityIndex struct {
	// records is sorted from oldest to newest. encoded holds the same, so that a capture only copies bytes.
	records []liquidityRecord
	encoded []byte
	// evicted is indexed by member.
	evicted []evictedLiquidity
	// offsets maps a key to its latest record, at that offset minus evictedCount.
	offsets      map[shortHash]int
	evictedCount int
}

func computeShortHash(domain string, data []byte) shortHash {
	digest := sha256.Sum256(append(append(make([]byte, 0, 256), domain...), data...))
	return shortHash(digest[:])
}

func newLiquidityRecord(agent int, transfer *payment.Instruction) *liquidityRecord {
	content, _ := payment.AppendTransfer(nil, transfer.CopyTransfer()) // A decoded transfer is valid.
	id := computeShortHash("id ", transfer.ID)
	record := &liquidityRecord{Keys: [...]shortHash{id, id}, Content: computeShortHash("", content), Agent: uint16(agent), Date: transfer.Date}
	if len(transfer.UETR) > 0 {
		record.Keys[1] = computeShortHash("uetr ", transfer.UETR)
	}
	return record
}

// appendEncoding is appendValue without reflection.
func (r *liquidityRecord) appendEncoding(buffer []byte) []byte {
	order := binary.LittleEndian
	buffer = append(append(append(buffer, r.Keys[0][:]...), r.Keys[1][:]...), r.Content[:]...)
	for _, value := range [...]uint16{r.Agent, r.Owner, uint16(r.Date), uint16(r.Partition)} {
		buffer = order.AppendUint16(buffer, value)
	}
	return order.AppendUint64(order.AppendUint32(order.AppendUint64(buffer, r.Execution.Sequence), r.Execution.Index), uint64(r.Execution.Time))
}

func (r *liquidityRecord) isExpired(cutoff payment.Date) bool {
	return r.Partition != 0 && r.Partition < cutoff
}

// checkDuplicate returns the refusal of candidate if another agent has, or may have, used one of its
// identifiers. Otherwise the Reason is ReasonNone.
func (x *liquidityIndex) checkDuplicate(candidate *liquidityRecord, cutoff payment.Date) payment.Result {
	for _, key := range candidate.Keys {
		offset, isHeld := x.offsets[key]
		if !isHeld {
			continue
		}
		switch held := &x.records[offset-x.evictedCount]; {
		case held.Agent == candidate.Agent || held.isExpired(cutoff):
		case held.Content == candidate.Content:
			return payment.Result{Reason: payment.ReasonDuplicateID, CreditorMember: int(held.Owner), Repeated: held.Execution}
		default:
			return payment.Result{Reason: payment.ReasonDuplicateID}
		}
	}
	for member, evicted := range x.evicted {
		mayBeEvicted := candidate.Date == 0 && evicted.HasUndated || candidate.Date != 0 && candidate.Date <= evicted.LatestDate
		if mayBeEvicted && member != int(candidate.Agent) {
			return payment.Result{Reason: payment.ReasonExpiredDate}
		}
	}
	return payment.Result{}
}

func (x *liquidityIndex) addRecord(record *liquidityRecord) {
	if x.offsets == nil {
		x.offsets = make(map[shortHash]int)
	}
	for _, key := range record.Keys {
		x.offsets[key] = x.evictedCount + len(x.records)
	}
	x.records, x.encoded = append(x.records, *record), record.appendEncoding(x.encoded)
}

// evictRecords removes the oldest records while they are expired or exceed MaxLiquidityRecords.
func (x *liquidityIndex) evictRecords(cutoff payment.Date) {
	for len(x.records) > 0 {
		oldest := &x.records[0]
		if !oldest.isExpired(cutoff) && len(x.records) <= MaxLiquidityRecords {
			return
		}
		for _, key := range oldest.Keys {
			if x.offsets[key] == x.evictedCount {
				delete(x.offsets, key)
			}
		}
		x.evicted = extendList(x.evicted, int(oldest.Agent)+1)
		evicted := &x.evicted[oldest.Agent]
		evicted.LatestDate, evicted.HasUndated = max(evicted.LatestDate, oldest.Date), evicted.HasUndated || oldest.Date == 0
		x.records, x.encoded, x.evictedCount = x.records[1:], x.encoded[liquidityRecordSize:], x.evictedCount+1
	}
}

func (x *liquidityIndex) appendEncoding(buffer []byte) []byte {
	return append(appendValue(appendList(buffer, x.evicted), uint32(len(x.records))), x.encoded...)
}

func (d *stateDecoder) decodeLiquidity(x *liquidityIndex) {
	x.evicted = decodeList[evictedLiquidity](d)
	for _, record := range decodeList[liquidityRecord](d) {
		x.addRecord(&record)
	}
}
