package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/chaos/scenario"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/internal/tools/membership"
)

// operators act for the members, with the code of "viewsync members" and "viewsync keys".
type operators struct {
	members       map[int]*membership.Member
	admittedCount int
	movedPorts    []*localcluster.PortReservation
	// isUpgraded holds the replicas that run the next protocol version's build from their next start.
	isUpgraded map[int]bool
	// outdatedReplicas holds those that have stopped because their build is too old.
	outdatedReplicas sync.Map
}

func (o *operators) closeOperators() {
	for _, member := range o.members {
		member.Close()
	}
	for _, ports := range o.movedPorts {
		ports.Release()
	}
}

func (r *runner) handleExit(id int, err error) {
	if r.scenario.HasAction(scenario.Upgrade) && strings.Contains(err.Error(), node.ErrUnsupportedVersion.Error()) {
		r.outdatedReplicas.Store(id, true)
	} else {
		r.addViolation(violationCrash, "%v", err)
	}
}

func (r *runner) getMember(ctx context.Context, id int) (*membership.Member, error) {
	if r.members[id] == nil {
		member, err := membership.Open(ctx, config.GetReplicaPath(r.cluster.Directory, id))
		if err != nil {
			return nil, err
		}
		r.members[id] = member
	}
	return r.members[id], nil
}

// changeMembership performs step for each of its replicas, or Count times, or else once.
func (r *runner) changeMembership(ctx context.Context, step resolvedStep) error {
	ids := step.ids
	if ids == nil {
		ids = make([]int, max(1, step.Count))
	}
	for _, id := range ids {
		changeContext, cancel := context.WithTimeout(ctx, conditionTimeout)
		err := r.performChange(changeContext, step, id)
		if cancel(); err != nil {
			return fmt.Errorf("%w: %w", cmp.Or(context.Cause(ctx), errStalled), err)
		}
	}
	return nil
}

func (r *runner) performChange(ctx context.Context, step resolvedStep, id int) error {
	switch step.Action {
	case scenario.RotateKeys:
		member, err := r.getMember(ctx, id)
		if err != nil {
			return err
		}
		return member.RotateKeys(ctx)
	case scenario.Move:
		return r.moveReplica(ctx, step, id)
	case scenario.Upgrade:
		r.isUpgraded[id], step.ids = true, []int{id}
		return r.restartReplicas(ctx, step)
	case scenario.AddMembers:
		return r.admitJoiner(ctx, &governance.Change{Kind: governance.KindAdd})
	case scenario.AddObservers:
		return r.admitJoiner(ctx, &governance.Change{Kind: governance.KindAddObserver})
	case scenario.RemoveMembers, scenario.ReplaceMembers:
		return r.removeMember(ctx, id, step.Action == scenario.ReplaceMembers)
	default:
		if step.Motion != "" {
			return r.decideChange(ctx, &governance.Change{Kind: governance.KindMotion, Words: strings.Fields(step.Motion)})
		}
		return r.setParameter(ctx, strings.Fields(step.Parameter))
	}
}

// decideChange lets exactly a quorum approve change, and returns once it is in force.
func (r *runner) decideChange(ctx context.Context, change *governance.Change, keyProofs ...protocol.Signature) error {
	var approvers []*membership.Member
	for _, id := range r.topology.findConnectedQuorum() {
		member, err := r.getMember(ctx, id)
		if err != nil {
			return err
		}
		// The first approver reads the outcome, which a leaver cannot.
		if approvers = append(approvers, member); approvers[0].GetID() == change.Member {
			slices.Reverse(approvers)
		}
	}
	if approvers == nil {
		return errors.New("no quorum is connected")
	}
	id, err := approvers[0].Propose(ctx, change, membership.DefaultLifetime, keyProofs...)
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, approver := range approvers[1:r.topology.getQuorum()] {
		group.Go(func() error { return approver.Approve(ctx, id) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	review, err := approvers[0].WaitWhile(ctx, id, func(stage governance.Stage) bool { return stage < governance.StageDone })
	if err == nil && review.Stage != governance.StageDone {
		err = fmt.Errorf("the proposal is %s", approvers[0].DescribeStage(review))
	}
	return err
}

func (r *runner) getNextJoiner() int { return r.scenario.ReplicaCount + r.admittedCount }

// admitJoiner starts the next joiner, which waits for its admission, and decides change with its descriptor.
func (r *runner) admitJoiner(ctx context.Context, change *governance.Change) error {
	id := r.getNextJoiner()
	if id == r.scenario.GetMemberCount() {
		return fmt.Errorf("joiners is %d, but the steps admit more", r.scenario.JoinerCount)
	}
	r.admittedCount++
	var version protocol.Version
	r.monitor.updateLocked(func() { version = protocol.Version(r.monitor.protocolVersion) })
	keyProofs, err := membership.LoadDescriptor(change, filepath.Join(config.GetReplicaPath(r.cluster.Directory, id), config.DescriptorFileName), version)
	if err != nil {
		return err
	}
	if err := r.cluster.Start(id); err != nil {
		return err
	}
	if err := r.decideChange(ctx, change, keyProofs...); err != nil || change.Kind == governance.KindAddObserver {
		return err
	}
	r.monitor.markNewDisk(id, r.start)
	r.setVoters(append(slices.Clone(r.topology.voters), id))
	return r.signalReplicas(scenario.Resume, []int{id}, 0)
}

func (r *runner) setVoters(voters []int) {
	r.topology.voters = voters
	r.roles.SetVoters(voters)
}

// removeMember gives the accounts and the load of member id to its replacement, or to the newest other voter.
func (r *runner) removeMember(ctx context.Context, id int, isReplaced bool) error {
	err := r.load.generator.BeginHandover(ctx, id)
	if err == nil && isReplaced {
		err = r.admitJoiner(ctx, &governance.Change{Kind: governance.KindReplace, Member: protocol.MemberID(id)})
	} else if err == nil {
		err = r.decideChange(ctx, &governance.Change{Kind: governance.KindRemove, Member: protocol.MemberID(id)})
	}
	if err != nil {
		return err
	}
	if leaver := r.members[id]; leaver != nil {
		leaver.Close()
		delete(r.members, id)
	}
	r.setVoters(slices.DeleteFunc(slices.Clone(r.topology.voters), func(voter int) bool { return voter == id }))
	successor := slices.Max(r.topology.voters)
	motion := &governance.Change{Kind: governance.KindMotion, Words: []string{"reassign-accounts", strconv.Itoa(id), strconv.Itoa(successor)}}
	if err := errors.Join(r.signalReplicas(scenario.Stop, []int{id}, 0), r.decideChange(ctx, motion)); err != nil {
		return err
	}
	return r.load.generator.CompleteHandover(ctx, id, successor)
}

// moveReplica announces new ports for replica id, and restarts it on them.
func (r *runner) moveReplica(ctx context.Context, step resolvedStep, id int) error {
	member, err := r.getMember(ctx, id)
	if err != nil {
		return err
	}
	ports, err := localcluster.ReservePorts(1)
	if err != nil {
		return err
	}
	r.movedPorts, step.ids = append(r.movedPorts, ports), []int{id}
	addresses := config.NewAddresses(config.LoopbackHost, ports.BasePort)
	if err := member.AnnounceAddresses(ctx, addresses.PeerAddress, addresses.ClientAddress); err != nil {
		return err
	}
	return r.restartReplicas(ctx, step)
}

// setParameter requires that a new protocol version stops each replica that was not upgraded, with that cause.
func (r *runner) setParameter(ctx context.Context, words []string) error {
	if err := r.decideChange(ctx, &governance.Change{Kind: governance.KindParameter, Words: words}); err != nil || words[0] != "protocol_version" {
		return err
	}
	outdated := slices.DeleteFunc(r.topology.findConnectedQuorum(), func(id int) bool { return r.isUpgraded[id] })
	if err := r.monitor.waitUntil(ctx, promisedRejoinTime, func() error {
		for _, id := range outdated {
			if _, hasStopped := r.outdatedReplicas.Load(id); !hasStopped {
				return fmt.Errorf("replica %d has not reported that its build is too old", id)
			}
		}
		return nil
	}); err != nil {
		return err
	}
	r.addEvent(fmt.Sprint("stopped as too old: ", outdated))
	return r.signalReplicas(scenario.Kill, outdated, 0)
}
