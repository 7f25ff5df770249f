package protocol

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol/signing"
)

// Timestamp is a wall-clock time in nanoseconds since 1970 UTC. 0 means that there is none.
type Timestamp int64

// ToTime returns the time in UTC, or the zero time for 0.
func (t Timestamp) ToTime() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.Unix(0, int64(t)).UTC()
}

// ClockReading says that its signer's clock showed Time while it held a certificate of rank Basis. The
// rank of a NEW-VIEW is its view and the sequence of the epoch's base.
type ClockReading struct {
	Basis Rank
	Time  Timestamp
	ReplicaSignature
}

// Code implements Codable.
func (r *ClockReading) Code(c *Codec) {
	r.Basis.Code(c)
	Uint64(c, &r.Time)
	r.ReplicaSignature.Code(c)
}

func (r *ClockReading) getStatement(committee *Committee) signing.Digest {
	return committee.Statement(TagClockReading, Hash{}, uint64(r.Basis.View), uint64(r.Basis.Sequence), uint64(r.Time))
}

// NewClockReading signs a reading of the wall clock.
func (i *Identity) NewClockReading(basis Rank, now Timestamp) *ClockReading {
	reading := &ClockReading{Basis: basis, Time: now}
	reading.ReplicaSignature = i.SignStatement(reading.getStatement(i.Committee))
	return reading
}

// GetCheck implements Signed.
func (r *ClockReading) GetCheck(committee *Committee) signing.Check {
	return r.newCheck(committee, r.getStatement(committee))
}

// summarizeReadings returns the median time and the lowest basis. A quorum has at least f readings on
// each side of its median.
func summarizeReadings(readings []ClockReading) (median Timestamp, basis Rank) {
	times := make([]Timestamp, len(readings))
	for index := range readings {
		times[index] = readings[index].Time
	}
	slices.Sort(times)
	return times[len(times)/2], slices.MinFunc(readings, func(a, b ClockReading) int { return a.Basis.Compare(b.Basis) }).Basis
}
