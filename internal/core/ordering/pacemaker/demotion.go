package pacemaker

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// demotionRounds is the number of turns that a demoted leader loses.
const demotionRounds = 3

// demotions lists the last f leaders that were heard but failed their views. A voter skips their views with its
// cumulative SUSPECT, so the leader of each view stays fixed and the list needs no agreement.
type demotions []demotion

type demotion struct {
	leader   protocol.MemberID
	lastView protocol.View
}

func (d demotions) addFailedView(committee *protocol.Committee, view protocol.View) demotions {
	added := demotion{leader: committee.Leader(view), lastView: view + protocol.View(demotionRounds*committee.VoterCount())}
	d = append(slices.DeleteFunc(d, func(other demotion) bool { return other.leader == added.leader }), added)
	return d[max(len(d)-committee.MaxFaulty(), 0):]
}

func (d demotions) isDemoted(leader protocol.MemberID, view protocol.View) bool {
	return slices.ContainsFunc(d, func(entry demotion) bool { return entry.leader == leader && view <= entry.lastView })
}
