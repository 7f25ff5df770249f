package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"mirova.example/viewsync/payment"
)

const (
	filterCellCount = 1 << 19
	filterCellSize  = 2
	// filterHashSize is the number of bytes of a key that select one of its cells.
	filterHashSize = 4

	undatedFilterSize = 1 << 20
	// maxUndatedKeys ends an agent's undated transfers. Its filter then has about 2% false positives.
	maxUndatedKeys = 1_000_000
)

// evictionFilter is a Bloom filter of the identifiers of one agent's evicted dated records. A cell holds the latest business
// day of its identifiers in place of a bit, so that they leave the filter with the duplicate window.
type evictionFilter struct {
	agent   uint16
	lastDay payment.Date
	cells   []byte
}

// newEvictionFilter returns a filter that holds every identifier for day.
func newEvictionFilter(agent uint16, day payment.Date) *evictionFilter {
	return &evictionFilter{agent, day, bytes.Repeat(binary.LittleEndian.AppendUint16(nil, uint16(day)), filterCellCount)}
}

func (f *evictionFilter) getCell(hash []byte) []byte {
	return f.cells[binary.LittleEndian.Uint32(hash)%filterCellCount*filterCellSize:]
}

func (f *evictionFilter) addKey(key shortHash, day payment.Date) {
	f.lastDay = max(f.lastDay, day)
	for offset := 0; offset < len(key); offset += filterHashSize {
		cell := f.getCell(key[offset:])
		binary.LittleEndian.PutUint16(cell, max(binary.LittleEndian.Uint16(cell), uint16(day)))
	}
}

func (f *evictionFilter) mayHoldKey(key shortHash, cutoff payment.Date) bool {
	for offset := 0; offset < len(key); offset += filterHashSize {
		if payment.Date(binary.LittleEndian.Uint16(f.getCell(key[offset:]))) < max(cutoff, 1) {
			return false
		}
	}
	return true
}

// undatedFilter is a Bloom filter of the identifiers of one agent's evicted undated records, which never expire.
type undatedFilter struct {
	keyCount uint32
	// bits is empty, or has undatedFilterSize bytes.
	bits []byte
}

func locateFilterBit(hash []byte) (index uint32, mask byte) {
	bit := binary.LittleEndian.Uint32(hash)
	return bit / 8 % undatedFilterSize, 1 << (bit % 8)
}

func (f *undatedFilter) addKey(key shortHash) {
	if len(f.bits) == 0 {
		f.bits = make([]byte, undatedFilterSize)
	}
	f.keyCount++
	for offset := 0; offset < len(key); offset += filterHashSize {
		index, mask := locateFilterBit(key[offset:])
		f.bits[index] |= mask
	}
}

func (f *undatedFilter) mayHoldKey(key shortHash) bool {
	for offset := 0; offset < len(key); offset += filterHashSize {
		if index, mask := locateFilterBit(key[offset:]); len(f.bits) == 0 || f.bits[index]&mask == 0 {
			return false
		}
	}
	return true
}

// isUndatedFilterFull reports whether agent must date its transfers. A saturated filter would stop every later agent for good.
func (x *liquidityIndex) isUndatedFilterFull(agent uint16) bool {
	return int(agent) < len(x.undatedFilters) && x.undatedFilters[agent].keyCount >= maxUndatedKeys
}

func (x *liquidityIndex) addToFilter(record *liquidityRecord) {
	if record.Partition == 0 {
		x.undatedFilters = extendList(x.undatedFilters, int(record.Agent)+1)
		filter := &x.undatedFilters[record.Agent]
		if filter.addKey(record.Keys[0]); record.Keys[1] != record.Keys[0] {
			filter.addKey(record.Keys[1])
		}
		return
	}
	index := slices.IndexFunc(x.filters, func(f *evictionFilter) bool { return f.agent == record.Agent })
	if index < 0 {
		index, x.filters = len(x.filters), append(x.filters, newEvictionFilter(record.Agent, 0))
	}
	for _, key := range record.Keys {
		x.filters[index].addKey(key, record.Partition)
	}
}

// createFilters covers the dated records that earlier versions evicted within the window. Their identifiers are lost.
func (x *liquidityIndex) createFilters(c *calendar) {
	for agent, evicted := range x.evicted {
		lastDay := payment.Date(min(int(c.Today), int(evicted.LatestDate)+int(c.WindowDays)))
		if len(x.records) == MaxLiquidityRecords && evicted.LatestDate != 0 && lastDay >= c.Cutoff {
			x.filters = append(x.filters, newEvictionFilter(uint16(agent), lastDay))
		}
	}
}

func (x *liquidityIndex) appendFilters(buffer []byte) []byte {
	buffer = appendValue(buffer, uint32(len(x.filters)))
	for _, f := range x.filters {
		buffer = appendList(appendValue(appendValue(buffer, f.agent), f.lastDay), f.cells)
	}
	buffer = appendValue(buffer, uint32(len(x.undatedFilters)))
	for _, filter := range x.undatedFilters {
		buffer = appendList(appendValue(buffer, filter.keyCount), filter.bits)
	}
	return appendList(buffer, x.unheldRejections)
}

func (d *stateDecoder) decodeFilters(x *liquidityIndex) {
	var count uint32
	for d.decodeValue(&count); count > 0 && d.err == nil; count-- {
		f := &evictionFilter{}
		d.decodeValue(&f.agent)
		d.decodeValue(&f.lastDay)
		if f.cells = decodeList[byte](d); d.err == nil && len(f.cells) != filterCellCount*filterCellSize {
			d.err = fmt.Errorf("the filter of agent %d has %d bytes, expected %d", f.agent, len(f.cells), filterCellCount*filterCellSize)
		}
		x.filters = append(x.filters, f)
	}
	for d.decodeValue(&count); count > 0 && d.err == nil; count-- {
		var filter undatedFilter
		d.decodeValue(&filter.keyCount)
		if filter.bits = decodeList[byte](d); d.err == nil && len(filter.bits) != 0 && len(filter.bits) != undatedFilterSize {
			d.err = fmt.Errorf("the undated filter of agent %d has %d bytes, expected 0 or %d", len(x.undatedFilters), len(filter.bits), undatedFilterSize)
		}
		x.undatedFilters = append(x.undatedFilters, filter)
	}
	x.unheldRejections = decodeList[evictedLiquidity](d)
}
