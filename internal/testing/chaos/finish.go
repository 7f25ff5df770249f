package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/chaos/scenario"
)

// observationTime is how long the load continues after the last rejoin. It spans several view
// timeouts, so that a view change caused by a returned replica is counted.
const observationTime = 2 * time.Second

// finishScenario ends the remaining cuts and pauses under load, then requires the correct replicas to
// agree, and the returned ones to vote. Replicas that the scenario left stopped stay stopped.
func (r *runner) finishScenario(ctx context.Context) error {
	r.terminations.Wait()
	paused := slices.DeleteFunc(r.topology.listOthers(r.cluster.ListRunning()), func(id int) bool { return r.cluster.GetPID(id) == 0 })
	if err := r.signalReplicas(scenario.Resume, paused, 0); err != nil {
		return err
	}
	r.resumeHungDisks()
	if len(r.topology.cuts) > 0 {
		if err := r.runStep(ctx, &scenario.Step{Action: scenario.Heal}); err != nil {
			return err
		}
	}
	var connected []int
	if r.monitor.updateLocked(func() { connected = r.monitor.listConnected() }); connected == nil {
		return errors.New("the scenario leaves no quorum of running correct replicas with intact disks")
	}
	for _, condition := range []scenario.Condition{scenario.Rejoined, scenario.HistoryComplete} {
		if err := r.runStep(ctx, &scenario.Step{Action: scenario.Wait, Until: condition}); err != nil {
			return err
		}
	}
	if err := wait.Sleep(ctx, observationTime); err != nil {
		return err
	}
	if err := r.checkMisbehavior(ctx); err != nil {
		return err
	}
	if err := r.load.setRate(ctx, 0); err != nil {
		return err
	}
	if err := r.load.drainRequests(ctx); err != nil {
		return err
	}
	r.endMeasurement()
	if err := r.waitForAgreement(ctx); err != nil {
		return err
	}
	return r.proveVotes(ctx)
}

// endMeasurement closes the last phase and freezes the counts that the final stops would disturb.
func (r *runner) endMeasurement() {
	if r.end > 0 {
		return
	}
	r.end = time.Since(r.start)
	r.monitor.updateLocked(func() {
		r.result.ViewChanges = len(r.monitor.views) - 1
		for _, replica := range r.monitor.replicas {
			r.result.StateTransfers += replica.transferCount
		}
	})
}

// waitForAgreement waits until the connected replicas of an idle cluster are in one view at one block.
// The status record has then compared their block hashes and instruction counts.
func (r *runner) waitForAgreement(ctx context.Context) error {
	m := r.monitor
	return m.waitUntil(ctx, promisedRejoinTime, func() error {
		return m.checkReplicas(m.listConnected(), func(replica *replicaRecord) bool {
			return replica.status.IsActive() && replica.status.View == m.view && replica.status.LastExecuted == m.committed
		})
	})
}

// proveVotes stops the Byzantine replicas, then the replicas that returned least recently, until exactly a quorum
// remains. A request that is then saved needed the vote of every one of them.
func (r *runner) proveVotes(ctx context.Context) error {
	var correct []int
	r.monitor.updateLocked(func() {
		correct = r.monitor.listConnected()
		slices.SortStableFunc(correct, func(a, b int) int { return r.monitor.replicas[b].returnedAt.Compare(r.monitor.replicas[a].returnedAt) })
	})
	voters := correct[:r.topology.getQuorum()]
	slices.Sort(voters)
	r.addEvent(fmt.Sprint("prove the votes of ", voters))
	r.cluster.Kill(r.byzantineReplicas...)
	if err := r.signalReplicas(scenario.Stop, r.topology.listOthers(voters), 0); err != nil {
		return err
	}
	if err := r.load.submitRequest(ctx); err != nil {
		return fmt.Errorf("with exactly a quorum running: %w", err)
	}
	return r.waitForAgreement(ctx)
}
