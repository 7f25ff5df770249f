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
	// records holds the encoded records, oldest first.
	records []byte
	// evicted is indexed by member.
	evicted []evictedLiquidity
	// offsets maps a key to its latest record, at that offset minus evictedSize.
	offsets     map[shortHash]int
	evictedSize int
}

func computeShortHash(domain string, data []byte) shortHash {
	digest := sha256.Sum256(append([]byte(domain), data...))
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

func (r *liquidityRecord) isExpired(cutoff payment.Date) bool {
	return r.Partition != 0 && r.Partition < cutoff
}

func (x *liquidityIndex) decodeRecord(offset int) (record liquidityRecord) {
	_, _ = binary.Decode(x.records[offset-x.evictedSize:], binary.LittleEndian, &record) // offset is that of a whole record.
	return record
}

// checkDuplicate returns the refusal of candidate if another agent has, or may have, used one of its
// identifiers. Otherwise the Reason is ReasonNone.
func (x *liquidityIndex) checkDuplicate(candidate *liquidityRecord, cutoff payment.Date) payment.Result {
	for _, key := range candidate.Keys {
		offset, isHeld := x.offsets[key]
		if !isHeld {
			continue
		}
		switch held := x.decodeRecord(offset); {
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
		x.offsets[key] = x.evictedSize + len(x.records)
	}
	x.records = appendValue(x.records, record)
}

// evictRecords removes the oldest records while they are expired or exceed MaxLiquidityRecords.
func (x *liquidityIndex) evictRecords(cutoff payment.Date) {
	for len(x.records) > 0 {
		oldest := x.decodeRecord(x.evictedSize)
		if !oldest.isExpired(cutoff) && len(x.records) <= MaxLiquidityRecords*liquidityRecordSize {
			return
		}
		for _, key := range oldest.Keys {
			if x.offsets[key] == x.evictedSize {
				delete(x.offsets, key)
			}
		}
		x.evicted = extendList(x.evicted, int(oldest.Agent)+1)
		evicted := &x.evicted[oldest.Agent]
		evicted.LatestDate, evicted.HasUndated = max(evicted.LatestDate, oldest.Date), evicted.HasUndated || oldest.Date == 0
		x.records, x.evictedSize = x.records[liquidityRecordSize:], x.evictedSize+liquidityRecordSize
	}
}

func (x *liquidityIndex) appendEncoding(buffer []byte) []byte {
	return append(appendValue(appendList(buffer, x.evicted), uint32(len(x.records)/liquidityRecordSize)), x.records...)
}

func (d *stateDecoder) decodeLiquidity(x *liquidityIndex) {
	x.evicted = decodeList[evictedLiquidity](d)
	for _, record := range decodeList[liquidityRecord](d) {
		x.addRecord(&record)
	}
}
