package suite

import (
	"context"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/testing/chaos/scenario"
)

const (
	// maxLagMs fails a run in which a replica that has rejoined falls this far behind again.
	maxLagMs = 2000
	// linkOutageDuration is the length of the cut and of the stop, at a time scale of 1.
	linkOutageDuration = 4 * time.Second
	// linkRejoinTarget is the promised bound, since most combinations have no target of their own.
	linkRejoinTarget = 10 * time.Second
)

// listLinkScenarios returns one scenario for each combination of round trip, loss and jitter.
func (o *Options) listLinkScenarios() (scenarios []*scenario.Scenario) {
	for _, roundTrip := range o.RoundTrips {
		for _, lossPercent := range o.LossPercents {
			for _, jitterPercent := range o.JitterPercents {
				jitter := time.Duration(float64(roundTrip) * jitterPercent / 100)
				scenarios = append(scenarios, o.newLinkScenario(roundTrip, jitter, lossPercent))
			}
		}
	}
	return scenarios
}

// newLinkScenario returns a scenario in which one distant voter rejoins after a cut, a restart and an empty disk,
// and must stay caught up after each. The final backfill runs on a clean link.
func (o *Options) newLinkScenario(roundTrip, jitter time.Duration, lossPercent float64) *scenario.Scenario {
	const distant = "distant"
	outage := scenario.Duration{Duration: o.scaleDuration(linkOutageDuration)}
	target := scenario.Duration{Duration: linkRejoinTarget}
	settle := o.getSettleDuration()
	s := o.newScenario(fmt.Sprintf("link-%s-loss-%g-jitter-%s", roundTrip, lossPercent, jitter), o.Rate, []scenario.Step{
		{
			Action: scenario.SetLink, Replicas: "followers:1", Name: distant,
			RoundTrip: scenario.Duration{Duration: roundTrip}, Jitter: scenario.Duration{Duration: jitter}, LossPercent: lossPercent,
		},
		{After: settle, Action: scenario.Isolate, Replicas: distant},
		{After: outage, Action: scenario.Heal, Until: scenario.Rejoined, RejoinTarget: target},
		{After: settle, Action: scenario.Kill, Replicas: distant},
		{After: outage, Action: scenario.Start, Replicas: distant, Until: scenario.Rejoined, RejoinTarget: target},
		{After: settle, Action: scenario.Kill, Replicas: distant},
		{Action: scenario.EraseDisk, Replicas: distant},
		{Action: scenario.Start, Replicas: distant, Until: scenario.Rejoined, RejoinTarget: target},
		{After: settle, Action: scenario.SetLink, Replicas: distant},
	}...)
	s.Description = "A distant voter rejoins after a cut, a restart and an empty disk."
	s.Expect.MaxLagMs = new(maxLagMs)
	return s
}

func (r *runner) measureLinks(ctx context.Context) error {
	return r.recordScenarios(ctx, r.listLinkScenarios())
}
