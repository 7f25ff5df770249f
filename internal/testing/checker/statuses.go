package checker

// Status is what a correct replica reported at one instant.
type Status struct {
	Replica              int
	ProcessID            int
	Epoch                uint32
	View                 uint64
	LastExecuted         uint64
	BlockHash            string
	ExecutedInstructions uint64
}

// isAfter compares epochs first, since an epoch may begin in an earlier view than its predecessor reached.
func (s Status) isAfter(epoch uint32, view uint64) bool {
	return s.Epoch > epoch || s.Epoch == epoch && s.View > view
}

// StatusRecord checks the statuses of correct replicas while they run. It covers blocks that a
// replica executed and then lost with its disk. The zero value is an empty record.
type StatusRecord struct {
	Violations Violations

	latest     map[int]Status
	bySequence map[uint64]Status
	highest    Status // the first status with the highest view
}

// AddStatus adds a status. Those of one replica come in order.
func (r *StatusRecord) AddStatus(status Status) {
	if r.latest == nil {
		r.latest, r.bySequence = map[int]Status{}, map[uint64]Status{}
	}
	if old := r.latest[status.Replica]; old.ProcessID == status.ProcessID && (old.isAfter(status.Epoch, status.View) || status.LastExecuted < old.LastExecuted) {
		r.Violations.Add(Regressed, "replica %d went from view %d, sequence %d to view %d, sequence %d",
			status.Replica, old.View, old.LastExecuted, status.View, status.LastExecuted)
	}
	r.latest[status.Replica] = status
	if status.isAfter(r.highest.Epoch, r.highest.View) {
		r.highest = status
	}
	if status.LastExecuted == 0 {
		return
	}
	if other, found := r.bySequence[status.LastExecuted]; found {
		r.Violations.compareStatus(status, other.BlockHash, other.ExecutedInstructions)
	} else {
		r.bySequence[status.LastExecuted] = status
	}
}

func (v *Violations) compareStatus(status Status, blockHash string, instructionCount uint64) {
	if status.BlockHash != blockHash || status.ExecutedInstructions != instructionCount {
		v.Add(Forked, "replica %d reported block %.12s and %d instructions at sequence %d, but another has block %.12s and %d",
			status.Replica, status.BlockHash, status.ExecutedInstructions, status.LastExecuted, blockHash, instructionCount)
	}
}
