package protocol

import "slices"

// Candidate is a configuration that may become the next epoch.
type Candidate struct {
	Next Configuration
	// Joiners are the observers that it makes voters. A correct replica approves it only after they have,
	// which shows that they have caught up.
	Joiners []MemberID
	// IsUnilateral is set if the change needed no vote.
	IsUnilateral bool
}

// ListClientKeys returns the keys of member that are not retired, in ascending order.
func (g *Configuration) ListClientKeys(member MemberID) (keys []KeyID) {
	for id := range g.ClientKeys {
		if key := &g.ClientKeys[id]; key.Member == member && !key.IsRetired {
			keys = append(keys, KeyID(id))
		}
	}
	return keys
}

// FindSuccessorKey returns the key that replaces key in next, the epoch after g, if next retires key. The
// keys that a member gains replace those that it loses, in order.
func (g *Configuration) FindSuccessorKey(next *Configuration, key KeyID) (successor KeyID, exists bool) {
	if int(key) >= len(g.ClientKeys) || g.ClientKeys[key].IsRetired || !next.ClientKeys[key].IsRetired {
		return 0, false
	}
	member := g.ClientKeys[key].Member
	lost := slices.DeleteFunc(g.ListClientKeys(member), func(id KeyID) bool { return !next.ClientKeys[id].IsRetired })
	gained := slices.DeleteFunc(next.ListClientKeys(member), func(id KeyID) bool { return int(id) < len(g.ClientKeys) })
	if index := slices.Index(lost, key); index < len(gained) {
		return gained[index], true
	}
	return 0, false
}

// FindLatestKey returns the last of the successors of key, or key itself, and the last block before its epoch.
func (e *Epochs) FindLatestKey(key KeyID) (latest KeyID, addedAfter Sequence) {
	for index, next := range e.committees[1:] {
		if successor, exists := e.committees[index].FindSuccessorKey(&next.Configuration, key); exists {
			key, addedAfter = successor, next.Base.Sequence
		}
	}
	return key, addedAfter
}
