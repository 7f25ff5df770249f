package protocol

// Acknowledgment tells the leader up to which position the sender holds each listed lane.
type Acknowledgment struct {
	Lanes []LanePosition
}

// Code implements Codable.
func (a *Acknowledgment) Code(c *Codec) { List(c, &a.Lanes, MaxReplicas) }

// Overdue tells the leader that the sender holds and has checked each listed lane up to a position,
// and will suspect the view unless it is ordered. Recoveries lists overdue recovery requests.
type Overdue struct {
	Lanes      []LanePosition
	Recoveries []RecoveryRequest
	// Change is an overdue epoch change, or nil.
	Change *EpochChange
}

// Code implements Codable. In a decoded message, Recoveries is sorted by ascending signer.
func (o *Overdue) Code(c *Codec) {
	List(c, &o.Lanes, MaxReplicas)
	List(c, &o.Recoveries, MaxReplicas)
	Optional(c, &o.Change)
	for index := 1; c.IsDecoding() && index < len(o.Recoveries); index++ {
		if signer := o.Recoveries[index].Signer; signer <= o.Recoveries[index-1].Signer {
			c.Fail("overdue recovery request of member %d is repeated or out of order", signer)
		}
	}
}

// LaneRequest asks for the consecutive batches that follow a position.
type LaneRequest struct {
	After LanePosition
}

// Code implements Codable.
func (r *LaneRequest) Code(c *Codec) { r.After.Code(c) }

// LaneResponse answers a LaneRequest.
type LaneResponse struct {
	Batches []*Batch
}

// Code implements Codable.
func (r *LaneResponse) Code(c *Codec) { PointerList(c, &r.Batches, MaxFetchItems) }

// RelayRequest carries a batch from its origin to Relay and to each of Direct. Relay forwards it to the rest.
type RelayRequest struct {
	Relay  MemberID
	Direct []MemberID
	Batch  *Batch
}

// Code implements Codable.
func (r *RelayRequest) Code(c *Codec) {
	Uint16(c, &r.Relay)
	ListFunc(c, &r.Direct, MaxReplicas, func(member *MemberID) { Uint16(c, member) })
	Pointer(c, &r.Batch)
}

// MissedBatch tells an origin that the sender had to fetch its batch at Position.
type MissedBatch struct {
	Position
}

// LateBatch tells the leader that the sender's vote waits for a proposed batch.
type LateBatch struct {
	LanePosition
}
