package checker

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/cespare/xxhash/v2"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/tools/history"
)

// groupLength is the number of consecutive request numbers of a session that share one GroupSums.
const groupLength = 1024

// GroupID names the requests of a session with numbers from FirstNumber to FirstNumber+groupLength-1.
type GroupID struct {
	Key         uint32 `json:"key"`
	Session     uint64 `json:"session"`
	FirstNumber uint64 `json:"first_number"`
}

func (id GroupID) compare(other GroupID) int {
	return cmp.Or(cmp.Compare(id.Key, other.Key), cmp.Compare(id.Session, other.Session), cmp.Compare(id.FirstNumber, other.FirstNumber))
}

// GroupSums are sums of one hash per request, so they do not depend on the order of addition. The
// three hashes tell a lost request from a moved one and from a wrong result.
type GroupSums struct {
	Count     uint64 `json:"count"`
	Contents  uint64 `json:"contents"`
	Positions uint64 `json:"positions"`
	Outcomes  uint64 `json:"outcomes"`
}

// Group summarizes the saved requests of a GroupID.
type Group struct {
	GroupID
	GroupSums
}

// position is where a request's first instruction executed.
type position struct{ sequence, index uint64 }

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.sequence, other.sequence), cmp.Compare(p.index, other.index))
}

// executedRequest is a request as a client or the replay saw it. Its lists are packed.
type executedRequest struct {
	key             uint32
	session, number uint64
	digest          [32]byte
	position
	instructions, results []byte
}

type groupTable map[GroupID]GroupSums

func (t groupTable) addRequest(request *executedRequest) {
	id := GroupID{Key: request.key, Session: request.session, FirstNumber: request.number / groupLength * groupLength}
	hashWithNumber := func(fields ...[]byte) uint64 {
		var hasher xxhash.Digest
		hasher.ResetWithSeed(request.number)
		for _, field := range fields {
			_, _ = hasher.Write(field) // xxhash never returns an error.
		}
		return hasher.Sum64()
	}
	var encodedPosition [16]byte
	binary.BigEndian.PutUint64(encodedPosition[:], request.sequence)
	binary.BigEndian.PutUint64(encodedPosition[8:], request.index)
	t.addSums(id, GroupSums{
		Count: 1, Contents: hashWithNumber(request.digest[:], request.instructions),
		Positions: hashWithNumber(encodedPosition[:]), Outcomes: hashWithNumber(request.results),
	})
}

func (t groupTable) addSums(id GroupID, sums GroupSums) {
	old := t[id]
	t[id] = GroupSums{old.Count + sums.Count, old.Contents + sums.Contents, old.Positions + sums.Positions, old.Outcomes + sums.Outcomes}
}

func (t groupTable) listIDs() []GroupID { return slices.SortedFunc(maps.Keys(t), GroupID.compare) }

// ClientDigest summarizes client histories in about 150 bytes per groupLength saved requests.
type ClientDigest struct {
	Groups []Group `json:"groups"`
	// Refused and Unknown hold the first 8 bytes of the digest of each signed request with that outcome.
	Refused    []uint64   `json:"refused"`
	Unknown    []uint64   `json:"unknown"`
	Violations Violations `json:"violations"`
}

func shortenDigest(digest [32]byte) uint64 { return binary.BigEndian.Uint64(digest[:]) }

// Interval is a period in Unix nanoseconds on the clock of the history.
type Interval struct{ Start, End int64 }

// ClientDigester builds a ClientDigest, and checks the promises that a history shows by itself.
type ClientDigester struct {
	noQuorum []Interval
	digest   ClientDigest
	groups   groupTable
	// frontiers holds the highest saved position of each shard over time, at most one per millisecond.
	frontiers             map[uint32][]frontier
	instructions, results []byte
}

type frontier struct {
	time int64
	position
}

// NewClientDigester returns a digester for a run in which no quorum was connected during noQuorum.
func NewClientDigester(noQuorum []Interval) *ClientDigester {
	return &ClientDigester{noQuorum: noQuorum, groups: groupTable{}, frontiers: map[uint32][]frontier{}}
}

// AddRecord adds one record. The records of a shard come in the order in which they completed.
func (d *ClientDigester) AddRecord(record *history.Record) {
	switch isSigned := record.Digest != [32]byte{}; {
	case record.Outcome == history.Saved:
		d.addSavedRecord(record)
	case isSigned && record.Outcome == history.Refused:
		d.digest.Refused = append(d.digest.Refused, shortenDigest(record.Digest))
	case isSigned:
		d.digest.Unknown = append(d.digest.Unknown, shortenDigest(record.Digest))
	}
}

func (d *ClientDigester) addSavedRecord(record *history.Record) {
	d.instructions, d.results = packItems(d.instructions, record.Instructions), packItems(d.results, record.Results)
	saved := position{record.Sequence, record.Index}
	d.groups.addRequest(&executedRequest{
		key: record.Key, session: record.Session, number: record.Number, digest: record.Digest,
		position: saved, instructions: d.instructions, results: d.results,
	})
	for _, interval := range d.noQuorum {
		if record.Sent >= interval.Start && record.Done <= interval.End {
			d.digest.Violations.Add(CommitWithoutQuorum, "request %d of key %d was sent and saved at sequence %d while no quorum was connected",
				record.Number, record.Key, record.Sequence)
		}
	}
	d.checkRealTimeOrder(record, saved)
}

func packItems(buffer []byte, items [][]byte) []byte {
	buffer = buffer[:0]
	for _, item := range items {
		buffer = protocol.AppendItem(buffer, item)
	}
	return buffer
}

// checkRealTimeOrder requires a request to follow all that its shard had saved before it was sent.
// Shards are not compared, because their clocks differ.
func (d *ClientDigester) checkRealTimeOrder(record *history.Record, saved position) {
	frontiers := d.frontiers[record.Shard]
	earlierCount := sort.Search(len(frontiers), func(i int) bool { return frontiers[i].time >= record.Sent })
	if earlierCount > 0 && saved.compare(frontiers[earlierCount-1].position) <= 0 {
		earlier := frontiers[earlierCount-1]
		d.digest.Violations.Add(Reordered, "request %d of key %d is at sequence %d, index %d, but sequence %d, index %d was saved before it was sent",
			record.Number, record.Key, saved.sequence, saved.index, earlier.sequence, earlier.index)
	}
	next := frontier{record.Done, saved}
	if len(frontiers) > 0 {
		last := frontiers[len(frontiers)-1]
		if saved.compare(last.position) <= 0 {
			return
		}
		next.time = max(next.time, last.time)
		if next.time/int64(time.Millisecond) == last.time/int64(time.Millisecond) {
			frontiers = frontiers[:len(frontiers)-1]
		}
	}
	d.frontiers[record.Shard] = append(frontiers, next)
}

// GetDigest returns the digest of the records added so far.
func (d *ClientDigester) GetDigest() *ClientDigest {
	digest := d.digest
	for _, id := range d.groups.listIDs() {
		digest.Groups = append(digest.Groups, Group{id, d.groups[id]})
	}
	return &digest
}
