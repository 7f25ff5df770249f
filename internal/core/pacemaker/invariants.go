package pacemaker

import "fmt"

// CheckInvariants returns an error if the local state is inconsistent. No input from peers can cause that.
func (p *Pacemaker) CheckInvariants() error {
	switch {
	case p.view > p.engine.GetEnteredView():
		return fmt.Errorf("the entered view fell from %d to %d within an epoch", p.view, p.engine.GetEnteredView())
	case max(p.observedAt, p.enteredAt) > p.clock.Now():
		return fmt.Errorf("the quorum clock fell from %d to %d", max(p.observedAt, p.enteredAt), p.clock.Now())
	case p.backoff.doublings < 0 || p.backoff.doublings > maxDoublings:
		return fmt.Errorf("the timeout has %d doublings, expected 0 to %d", p.backoff.doublings, maxDoublings)
	case p.suspects.Get(p.identity.Self) != nil && !p.identity.IsVoter():
		return fmt.Errorf("member %d has signed a SUSPECT, but is not a voter", p.identity.Self)
	}
	return nil
}
