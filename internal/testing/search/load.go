package search

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/simulation"
)

const (
	// requestWindow and paymentWindow are the numbers of unsaved requests at which a client waits.
	requestWindow = 8
	paymentWindow = 64
	// instructionsPerRequest makes each request change four chunks of the state, and instructionsPerPayment one.
	instructionsPerRequest = 64
	instructionsPerPayment = 16
	// maxOwnChangesPerMember bounds the cost of a run. It exceeds what the members' votes accept in a month.
	maxOwnChangesPerMember = 32

	correctClient   protocol.KeyID = 0
	byzantineClient protocol.KeyID = 1
	// Each member has one more client, from firstPaymentClient, if the schedule has payments.
	firstPaymentClient protocol.KeyID = 2
)

// load holds the requests of a run.
type load struct {
	// pending holds the unsaved requests of each client.
	pending [][]*simulation.Submission
	// payments holds, for each phase, those of the members that have no outage.
	payments                                [][]*simulation.Submission
	paymentCount, noOpCount, ownChangeCount int
}

// getPaymentClient returns the key from firstPaymentClient on that the simulator gives to member.
func (r *runner) getPaymentClient(member protocol.MemberID) protocol.KeyID {
	if key := protocol.KeyID(member); key >= firstPaymentClient {
		return key
	}
	return protocol.KeyID(int(member) + r.schedule.Size)
}

// openPaymentSessions keeps the registrations out of the latencies.
func (r *runner) openPaymentSessions() {
	for _, member := range r.others {
		r.SubmitToPreferredOrigin(r.getPaymentClient(member), 1, 0)
	}
	r.WaitForSavedRequests(simulation.ConvergenceTimeout)
}

// countDue returns how many of count evenly spaced events in stepCount steps fall on step. The first falls on step 0.
func countDue(step, count, stepCount int) int {
	return ((step+1)*count+stepCount-1)/stepCount - (step*count+stepCount-1)/stepCount
}

// submitClientLoad submits what the clients send at step of the stepCount steps of phase.
func (r *runner) submitClientLoad(phase *Phase, step, stepCount int) {
	isDue := func(count int) bool { return count > 0 && step*count%stepCount < count }
	if isDue(phase.RequestCount) {
		r.submitCorrectRequest()
	}
	if isDue(phase.ByzantineRequestCount) && len(r.byzantineReplicas) > 0 {
		r.submitRequest(byzantineClient, r.byzantineReplicas[0])
	}
	for range countDue(step, phase.PaymentCount, stepCount) {
		r.submitPayment()
	}
}

func (r *runner) submitCorrectRequest() { r.submitRequest(correctClient, r.others[len(r.others)-1]) }

func (r *runner) submitRequest(key protocol.KeyID, origin protocol.MemberID) {
	if len(r.pending[key]) < requestWindow {
		r.pending[key] = append(r.pending[key], r.SubmitInstructions(key, origin, instructionsPerRequest))
	}
}

// submitPayment gives one member a quarter of the payments, and all members the rest in turn.
func (r *runner) submitPayment() {
	member := r.others[0]
	if r.paymentCount++; r.paymentCount%4 != 0 {
		member = r.others[(r.paymentCount-r.paymentCount/4)%len(r.others)]
	}
	if key := r.getPaymentClient(member); len(r.pending[key]) < paymentWindow {
		payment := r.SubmitToPreferredOrigin(key, instructionsPerPayment, r.schedule.PaymentSize/instructionsPerPayment)
		r.pending[key], r.payments[r.phaseIndex] = append(r.pending[key], payment), append(r.payments[r.phaseIndex], payment)
	}
}

// submitByzantineLoad submits the no-ops and own changes of step. A refusal by an origin only lowers their rate.
func (r *runner) submitByzantineLoad(phase *Phase, step int) {
	if len(r.byzantineReplicas) == 0 {
		return
	}
	if count := countDue(step, phase.NoOpRate, int(time.Second/stepInterval)); count > 0 && !r.isOverBudget() {
		r.noOpCount++
		origin := r.chooseByzantineOrigin(r.byzantineReplicas[r.noOpCount%len(r.byzantineReplicas)])
		_, _ = r.SubmitNoOps(origin, origin, count)
	}
	if phase.OwnChangeIntervalMs == 0 {
		return
	}
	for range min(countDue(step, int(stepInterval.Milliseconds()), phase.OwnChangeIntervalMs), maxOwnChangesPerMember*len(r.byzantineReplicas)-r.ownChangeCount) {
		member, submitChange := r.byzantineReplicas[r.ownChangeCount%len(r.byzantineReplicas)], r.AnnounceAddress
		// The first members have clients, and a request that is in flight across two rotations may have an unknown outcome.
		if phase.RotatesOwnKeys && protocol.KeyID(member) >= firstPaymentClient {
			submitChange = r.RotateOwnKeys
		}
		if submitChange(member, r.chooseByzantineOrigin(member)) == nil {
			r.ownChangeCount++
		}
	}
}

// chooseByzantineOrigin returns the leader if it is Byzantine, since no rule can keep its own batches from it, or else member.
func (r *runner) chooseByzantineOrigin(member protocol.MemberID) protocol.MemberID {
	if leader := protocol.MemberID(r.GetStatus(member).Leader); r.isByzantine(leader) {
		return leader
	}
	return member
}

func (r *runner) removeSavedRequests() {
	for key := range r.pending {
		for len(r.pending[key]) > 0 && r.pending[key][0].IsSaved() {
			r.pending[key] = r.pending[key][1:]
		}
	}
}

// listOldestRequests returns the oldest unsaved request of each client of a correct member.
func (r *runner) listOldestRequests() (oldest []*simulation.Submission) {
	for key, pending := range r.pending {
		if protocol.KeyID(key) != byzantineClient && len(pending) > 0 {
			oldest = append(oldest, pending[0])
		}
	}
	return oldest
}
