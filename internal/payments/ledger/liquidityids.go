package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"mirova.example/viewsync/payment"
)

// MaxLiquidityRecords is the number of fundings and defundings whose identifiers the ledger holds.
const MaxLiquidityRecords = 1 << 14

// shortHash is a prefix of a SHA-256 hash.
type shortHash [16]byte

// The domains of the hashes in liquidityRecord.Keys.
const (
	idHashDomain   = "id "
	uetrHashDomain = "uetr "
)

// rejectionFlag is set in liquidityRecord.Owner of a rejected transfer, whose other bits hold the reason.
const rejectionFlag = 1 << 15

// liquidityRecord describes an agent's funding or defunding that settled or, from version 4, was rejected.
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

// addUnheldDate extends bounds, which is indexed by member, to a transfer of agent that has date.
func addUnheldDate(bounds []evictedLiquidity, agent int, date payment.Date) []evictedLiquidity {
	bounds = extendList(bounds, agent+1)
	bounds[agent] = evictedLiquidity{max(bounds[agent].LatestDate, date), bounds[agent].HasUndated || date == 0}
	return bounds
}

// hasUnheldDate reports whether the element of bounds for another agent covers the date of candidate.
func hasUnheldDate(bounds []evictedLiquidity, candidate *liquidityRecord) bool {
	for member, bound := range bounds {
		mayHaveDate := candidate.Date == 0 && bound.HasUndated || candidate.Date != 0 && candidate.Date <= bound.LatestDate
		if mayHaveDate && member != int(candidate.Agent) {
			return true
		}
	}
	return false
}

// liquidityIndex keeps a settlement agent from repeating a transfer of another agent, which its outbox does
// not hold. See journal/liquidity-ids.md.
type liquidityIndex struct {
	// records is sorted from oldest to newest. encoded holds the same, so that a capture only copies bytes.
	records []liquidityRecord
	encoded []byte
	// evicted is indexed by member.
	evicted []evictedLiquidity
	// filters has at most one filter for each agent, from version 4.
	filters []*evictionFilter
	// undatedFilters is indexed by member, from version 4.
	undatedFilters []undatedFilter
	// unheldRejections is indexed by member, and bounds the transfers that were rejected before version 4.
	unheldRejections []evictedLiquidity
	keys             keyChains
	// lastAgentCount counts the latest records, held or evicted, that have the same agent.
	lastAgentCount int
}

func computeShortHash(domain string, data []byte) shortHash {
	digest := sha256.Sum256(append(append(make([]byte, 0, 256), domain...), data...))
	return shortHash(digest[:])
}

func newLiquidityRecord(agent int, transfer *payment.Instruction) *liquidityRecord {
	content := transfer.AppendLiquidityContent(make([]byte, 0, 256))
	id := computeShortHash(idHashDomain, transfer.ID)
	record := &liquidityRecord{Keys: [...]shortHash{id, id}, Content: computeShortHash("", content), Agent: uint16(agent), Date: transfer.Date}
	if len(transfer.UETR) > 0 {
		record.Keys[1] = computeShortHash(uetrHashDomain, transfer.UETR)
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

func (r *liquidityRecord) getOutcome() payment.FirstOutcome {
	if r.Owner&rejectionFlag != 0 {
		return payment.FirstOutcome{Execution: r.Execution, Result: payment.Result{Reason: payment.Reason(r.Owner &^ rejectionFlag)}}
	}
	return payment.FirstOutcome{Execution: r.Execution, Result: payment.Result{CreditorMember: int(r.Owner)}}
}

// findRecord returns the record of another agent that holds an identifier of candidate, or nil.
func (x *liquidityIndex) findRecord(candidate *liquidityRecord, cutoff payment.Date) *liquidityRecord {
	if len(x.records) == 0 || x.lastAgentCount >= len(x.records) && x.records[0].Agent == candidate.Agent {
		return nil
	}
	for _, key := range candidate.Keys {
		if held := x.keys.findLatestRecord(x.records, &key); held != nil && held.Agent != candidate.Agent && !held.isExpired(cutoff) {
			return held
		}
	}
	return nil
}

// mayBeEvicted reports whether an evicted record of another agent may hold an identifier of candidate. search
// has found no such record, and is the result of findSearch.
func (x *liquidityIndex) mayBeEvicted(candidate *liquidityRecord, cutoff payment.Date, search payment.LiquiditySearch) bool {
	for member, filter := range x.undatedFilters {
		if !search.CoversUndated && member != int(candidate.Agent) && slices.ContainsFunc(candidate.Keys[:], filter.mayHoldKey) {
			return true
		}
	}
	return hasUnheldDate(x.evicted, candidate) || search.LastSequence == 0 && slices.ContainsFunc(x.filters, func(f *evictionFilter) bool {
		return f.agent != candidate.Agent && (f.mayHoldKey(candidate.Keys[0], cutoff) || f.mayHoldKey(candidate.Keys[1], cutoff))
	})
}

func (x *liquidityIndex) addRecord(record *liquidityRecord) {
	if count := len(x.records); count == 0 || x.records[count-1].Agent != record.Agent {
		x.lastAgentCount = 0
	}
	x.lastAgentCount++
	for _, key := range record.Keys {
		x.keys.addKey(&key)
	}
	x.records, x.encoded = append(x.records, *record), record.appendEncoding(x.encoded)
}

// evictRecords removes the oldest records while they are expired or exceed MaxLiquidityRecords.
func (x *liquidityIndex) evictRecords(c *calendar, usesFilters bool) {
	cutoff := c.Cutoff
	x.filters = slices.DeleteFunc(x.filters, func(f *evictionFilter) bool { return f.lastDay < cutoff })
	for len(x.records) > 0 {
		oldest := &x.records[0]
		if !oldest.isExpired(cutoff) && len(x.records) <= MaxLiquidityRecords {
			return
		}
		x.keys.evictKeys(len(oldest.Keys))
		if usesFilters && !oldest.isExpired(cutoff) {
			x.addToFilter(oldest)
		}
		x.evicted = addUnheldDate(x.evicted, int(oldest.Agent), oldest.Date)
		x.records, x.encoded = x.records[1:], x.encoded[liquidityRecordSize:]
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
