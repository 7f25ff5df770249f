package clientrecord

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"mirova.example/viewsync/internal/config"
)

const (
	maxFaultInterval = time.Second
	// takeoverDuration exceeds the 750 ms after which a standby replaces a silent paying gateway.
	takeoverDuration = 1200 * time.Millisecond
)

// faultInjector applies process faults to a deployment, one at a time. Each fault ends with every process running.
type faultInjector struct {
	*environment
	random *rand.Rand
	// gateways are those of one member.
	gateways []*gatewayProcess
	// sparesReplicas leaves the replicas to another injector.
	sparesReplicas bool
	// remainingFaults is the rest of a permutation of all faults, so that a short run repeats none.
	remainingFaults []func() error
}

// injectFaults returns after duration, or at the end of the fault that is then in progress.
func (f *faultInjector) injectFaults(duration time.Duration) error {
	ctx, cancel := context.WithTimeout(f.faultPhase, duration)
	defer cancel()
	for {
		sleepFor(ctx, maxFaultInterval/4+drawDuration(f.random, maxFaultInterval*3/4))
		if ctx.Err() != nil {
			return f.faultPhase.Err()
		}
		injectFault := f.drawFault()
		if err := injectFault(); err != nil {
			return err
		}
	}
}

func (f *faultInjector) drawFault() func() error {
	if f.options.FailsDisks {
		return f.failPayerDisk
	}
	if len(f.remainingFaults) == 0 {
		faults := []func() error{f.killPayer, f.pausePayer, f.deletePayerOutbox, f.deleteAllOutboxes, f.separateGateways}
		if !f.sparesReplicas {
			faults = append(faults, f.killReplica, f.haltCluster)
		}
		for _, index := range f.random.Perm(len(faults)) {
			f.remainingFaults = append(f.remainingFaults, faults[index])
		}
	}
	fault := f.remainingFaults[0]
	f.remainingFaults = f.remainingFaults[1:]
	return fault
}

// findPayer returns a random gateway if none reports that it is paying.
func (f *faultInjector) findPayer() *gatewayProcess {
	ctx, cancel := context.WithTimeout(f.faultPhase, time.Second)
	defer cancel()
	payer := drawElement(f.random, f.gateways)
	for _, gateway := range f.gateways {
		var status struct{ Role string }
		err := gateway.readJSON(ctx, "/v1/status", &status)
		if err == nil && status.Role == "paying" {
			payer = gateway
		}
	}
	return payer
}

// restartGateways kills gateways, applies change to each, and starts them again.
func (f *faultInjector) restartGateways(description string, change func(*gatewayProcess) error, gateways ...*gatewayProcess) error {
	f.recorder.addFault(fmt.Sprintf("%s: %v", description, gateways))
	for _, gateway := range gateways {
		if err := gateway.kill(); err != nil {
			return err
		}
		if err := change(gateway); err != nil {
			return err
		}
	}
	sleepFor(f.faultPhase, drawDuration(f.random, 200*time.Millisecond))
	for _, gateway := range gateways {
		if err := gateway.start(); err != nil {
			return err
		}
	}
	return nil
}

func (f *faultInjector) killPayer() error {
	return f.restartGateways("kill", func(*gatewayProcess) error { return nil }, f.findPayer())
}

func (f *faultInjector) pausePayer() error {
	payer := f.findPayer()
	f.recorder.addFault(fmt.Sprint("pause: ", payer))
	if err := payer.command.Process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	sleepFor(f.faultPhase, takeoverDuration)
	return payer.command.Process.Signal(syscall.SIGCONT)
}

func deleteOutbox(gateway *gatewayProcess) error {
	return os.RemoveAll(filepath.Join(gateway.directory, config.DataDirectoryName))
}

func (f *faultInjector) deletePayerOutbox() error {
	return f.restartGateways("delete the outbox", deleteOutbox, f.findPayer())
}

func (f *faultInjector) deleteAllOutboxes() error {
	return f.restartGateways("delete the outbox", deleteOutbox, f.gateways...)
}

// separateGateways makes the gateways take the paying session from each other.
func (f *faultInjector) separateGateways() error {
	toggleReachability := func(gateway *gatewayProcess) error {
		gateway.isUnreachable = !gateway.isUnreachable
		return nil
	}
	if err := f.restartGateways("separate", toggleReachability, f.gateways...); err != nil {
		return err
	}
	sleepFor(f.faultPhase, takeoverDuration)
	return f.restartGateways("reconnect", toggleReachability, f.gateways...)
}

func (f *faultInjector) killReplica() error {
	return f.restartReplica("kill", f.random.IntN(replicaCount))
}

func (f *faultInjector) restartReplica(description string, id int) error {
	f.recorder.addFault(fmt.Sprintf("%s: replica %d", description, id))
	f.deployment.cluster.Kill(id)
	return f.deployment.cluster.Start(id)
}

// haltCluster kills the paying gateway while its signed requests wait for a quorum.
func (f *faultInjector) haltCluster() error {
	ids := f.random.Perm(replicaCount)[:2]
	f.recorder.addFault(fmt.Sprint("pause: replicas ", ids))
	f.deployment.cluster.Pause(ids...)
	defer f.deployment.cluster.Resume(ids...)
	sleepFor(f.faultPhase, drawDuration(f.random, dayLength))
	return f.killPayer()
}

func (f *faultInjector) upgradeGateways() error {
	replaceBinary := func(gateway *gatewayProcess) error {
		gateway.binary = f.options.Binary
		return nil
	}
	for _, gateway := range f.gateways[:f.options.Builds.ReleasedGatewayCount] {
		if err := f.restartGateways("upgrade", replaceBinary, gateway); err != nil {
			return err
		}
	}
	f.recorder.record.UpgradeTime = f.recorder.getTime()
	return nil
}

func (f *faultInjector) upgradeReplicas() error {
	for id := range f.options.Builds.ReleasedReplicaCount {
		f.deployment.replicaBinaries[id] = f.options.Binary
		if err := f.restartReplica("upgrade", id); err != nil {
			return err
		}
	}
	return nil
}

// runSchedule injects faults for Options.Duration. An upgrade replaces the released gateways after a third of that
// time, and the released replicas after two thirds.
func (f *faultInjector) runSchedule() error {
	var upgradeSteps []func() error
	if f.options.Builds.Upgrades {
		upgradeSteps = []func() error{f.upgradeGateways, f.upgradeReplicas}
	}
	stageDuration := f.options.Duration / time.Duration(len(upgradeSteps)+1)
	for _, upgradeProcesses := range upgradeSteps {
		if err := f.injectFaults(stageDuration); err != nil {
			return err
		}
		if err := upgradeProcesses(); err != nil {
			return err
		}
	}
	return f.injectFaults(stageDuration)
}

// alternateSettlementAgent votes members 0 and 1 the settlement agent in turn, until the fault phase ends.
func (e *environment) alternateSettlementAgent() {
	const quorum = 3
	for agent := 0; e.faultPhase.Err() == nil; agent = 1 - agent {
		for member := range quorum {
			directory := config.GetReplicaPath(e.deployment.cluster.Directory, member)
			_, err := runProgram(e.faultPhase, e.options.Binary, "members", "propose", "--dir", directory, "motion", "settlement-agent", fmt.Sprint(agent))
			if err != nil && e.faultPhase.Err() == nil {
				e.recorder.addFault(fmt.Sprint("a vote failed: ", err))
			}
		}
		sleepFor(e.faultPhase, dayLength/2)
	}
}
