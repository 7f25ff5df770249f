package chaos

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/testing/chaos/scenario"
)

// The runner and a Byzantine replica communicate through empty files in the Byzantine replica's directory, which outlast a restart.
const (
	activationFilePrefix = "liar-activated-"
	actionFilePrefix     = "liar-acted-"
)

// misbehavior holds what the runner knows about Byzantine replicas and misbehaving clients.
type misbehavior struct {
	clients          sync.WaitGroup
	cancelClients    context.CancelFunc
	counterReadings  []counterReading
	equivocatorCount int
}

// NewByzantineHooks returns the IsActivated and OnFirstAction hooks of the Byzantine replica that runs in directory.
func NewByzantineHooks(directory string, logger *slog.Logger) (isActivated func(behavior string) bool, onFirstAction func(behavior string)) {
	isActivated = func(behavior string) bool { return hasFile(directory, activationFilePrefix+behavior) }
	return isActivated, func(behavior string) {
		if err := os.WriteFile(filepath.Join(directory, actionFilePrefix+behavior), nil, 0o644); err != nil {
			logger.Error("cannot record an action", "behavior", behavior, "error", err)
		}
	}
}

func hasFile(directory, name string) bool {
	_, err := os.Stat(filepath.Join(directory, name))
	return err == nil
}

// prepareMisbehavior activates Byzantine replicas and clients with the load, unless a step does so later.
func (r *runner) prepareMisbehavior(ctx context.Context) error {
	r.readCounters(ctx)
	if r.scenario.HasAction(scenario.Activate) {
		return nil
	}
	return r.activateMisbehavior(ctx, nil)
}

// activateMisbehavior starts the Byzantine replicas' behaviors. If behaviors is empty, it starts all, and the misbehaving clients.
func (r *runner) activateMisbehavior(ctx context.Context, behaviors []string) error {
	if len(r.byzantineReplicas) > 0 || len(r.scenario.Clients) > 0 {
		r.recordFault()
	}
	if len(behaviors) == 0 {
		if err := r.startClients(ctx); err != nil {
			return err
		}
		behaviors = r.scenario.ListByzantineBehaviors()
	}
	for _, id := range r.byzantineReplicas {
		for _, behavior := range behaviors {
			if err := os.WriteFile(filepath.Join(config.GetReplicaPath(r.cluster.Directory, id), activationFilePrefix+behavior), nil, 0o644); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *runner) startClients(ctx context.Context) error {
	if r.cancelClients != nil {
		return nil
	}
	ctx, r.cancelClients = context.WithCancel(ctx)
	for _, clients := range r.scenario.Clients {
		members, err := r.scenario.ResolveMembers(clients)
		if err != nil {
			return err
		}
		for _, member := range members {
			r.clients.Go(func() {
				if err := r.options.RunClients(ctx, config.GetReplicaPath(r.cluster.Directory, member), clients.Behaviors); err != nil {
					r.addViolation(violationExpectation, "clients of member %d: %v", member, err)
				}
			})
		}
	}
	return nil
}

func (r *runner) stopClients() {
	if r.cancelClients != nil {
		r.cancelClients()
	}
	r.clients.Wait()
}

// checkMisbehavior ends the misbehaving clients, and requires that every behavior was exercised and
// that the evidence accuses only Byzantine replicas.
func (r *runner) checkMisbehavior(ctx context.Context) error {
	r.readCounters(ctx)
	r.stopClients()
	r.checkCounters()
	for _, behavior := range r.scenario.ListByzantineBehaviors() {
		if !slices.ContainsFunc(r.byzantineReplicas, func(id int) bool {
			return hasFile(config.GetReplicaPath(r.cluster.Directory, id), actionFilePrefix+behavior)
		}) {
			r.addViolation(violationExpectation, "no Byzantine replica exercised the behavior %s", behavior)
		}
	}
	return r.checkEvidence(ctx)
}

// checkEvidence exports the evidence of each replica that holds any, and verifies it as an operator would.
func (r *runner) checkEvidence(ctx context.Context) error {
	var holders []int
	r.monitor.updateLocked(func() {
		holders = slices.DeleteFunc(r.monitor.listConnected(), func(id int) bool {
			return !slices.ContainsFunc(r.monitor.replicas[id].status.Replicas, func(row admin.Replica) bool { return row.Equivocated })
		})
	})
	// r.cluster.Config also lists the joiners, so it is not the genesis committee.
	genesis, err := config.LoadClusterIn(r.cluster.Directory)
	if err != nil {
		return err
	}
	accused := map[int]bool{}
	for _, id := range holders {
		evidence, err := r.cluster.ReadAdminPage(ctx, id, "/v1/evidence")
		if err != nil {
			return err
		}
		proofs, err := admin.VerifyEvidence(genesis.GetEpochs(), bytes.NewReader(evidence))
		if err != nil {
			r.addViolation(violationExpectation, "the evidence of replica %d is invalid: %v", id, err)
		}
		for _, proof := range proofs {
			if accused[int(proof.Signer)] = true; !slices.Contains(r.byzantineReplicas, int(proof.Signer)) {
				r.addViolation(violationExpectation, "replica %d proves that the correct replica %d equivocated", id, proof.Signer)
			}
		}
	}
	if r.equivocatorCount = len(accused); len(holders) > 0 {
		r.addEvent(fmt.Sprintf("verified the evidence of %d replicas against %d Byzantine replicas", len(holders), len(accused)))
	}
	return nil
}
