package admin

import "slices"

// CountAvailableWithout returns the size of a set of available replicas, other than stoppedID, that all claim to reach
// each other. Such a set of quorum size makes progress under any of its leaders. The largest set is a maximum clique, so
// this drops the replica with the most lost links until none is left, which can only understate it.
func (s *Status) CountAvailableWithout(stoppedID int) int {
	lostLinks := map[int]map[int]bool{}
	var remaining []int
	for id, replica := range s.Replicas {
		if replica.Condition == ConditionAvailable && id != stoppedID {
			lostLinks[id], remaining = map[int]bool{}, append(remaining, id)
		}
	}
	for _, id := range remaining {
		claim := s.Replicas[id].Claim
		if claim == nil {
			continue
		}
		for _, peer := range claim.UnreachableVoters {
			if lostLinks[peer] != nil {
				lostLinks[id][peer], lostLinks[peer][id] = true, true
			}
		}
	}
	for len(remaining) > 0 {
		dropped := slices.MaxFunc(remaining, func(a, b int) int { return len(lostLinks[a]) - len(lostLinks[b]) })
		if len(lostLinks[dropped]) == 0 {
			break
		}
		for peer := range lostLinks[dropped] {
			delete(lostLinks[peer], dropped)
		}
		remaining = slices.DeleteFunc(remaining, func(id int) bool { return id == dropped })
	}
	return len(remaining)
}
