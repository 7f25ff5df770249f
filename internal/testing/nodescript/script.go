// Package nodescript runs scripts against one production node. A script plays every peer, the clock and the disk,
// and holds the expected output below each command. docs/internals/scripted-tests.md lists the commands.
package nodescript

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

// checkpointBlocks is the checkpoint interval. It is short, so that a short history calls for a state transfer.
const checkpointBlocks = 100

// RunAll runs each script in the directory testdata of the calling package.
func RunAll(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &script{t: t, now: time.Hour}
		datadriven.RunTest(t, path, s.runCommand)
	})
}

// script is the state of one script. Everything but process survives a restart of the node.
type script struct {
	t    *testing.T
	self protocol.MemberID
	now  time.Duration
	// history holds the keys of every member, and the committed blocks of the command history.
	history    *chaintest.Chain
	blocks     blockTable
	peers      []peer
	transcript transcript
	fetches    fetchSummary

	disk, backup *memoryfs.FileSystem
	process      *process
	nonceCount   uint64
}

var commands = map[string]func(*script, command){
	"start":       (*script).startCluster,
	"restart":     (*script).restartProcess,
	"backup":      func(s *script, _ command) { s.backup = s.disk.Clone() },
	"block-log":   func(s *script, _ command) { s.process.isLogBlocked = true },
	"unblock-log": func(s *script, _ command) { s.process.isLogBlocked = false },
	"wait":        func(s *script, c command) { s.advanceTime(c.parseDuration(c.getOperand(0))) },
	"show":        func(s *script, c command) { s.transcript.prefixes = c.listOperands() },
	"status":      (*script).printStatus,
	"fetches":     func(s *script, _ command) { s.printFetches() },
	"block":       (*script).defineBlock,
	"history":     (*script).defineHistory,
	"connect":     (*script).connectPeers,
	"disconnect":  (*script).disconnectPeers,
	"configure":   (*script).configurePeers,
	"fail-views":  (*script).failViews,
	"receive":     (*script).receiveMessages,
}

func (s *script) runCommand(t *testing.T, data *datadriven.TestData) string {
	run := commands[data.Cmd]
	if run == nil {
		data.Fatalf(t, "unknown command %q", data.Cmd)
	}
	s.transcript.startedAt = s.now
	run(s, command{TestData: data, t: t})
	s.process.runTasks()
	return s.transcript.takeOutput()
}

func (s *script) getCommittee() *protocol.Committee { return s.history.Genesis }

func (s *script) getIdentity(member protocol.MemberID) *protocol.Identity {
	return s.history.Replicas[member]
}

func (s *script) startCluster(c command) {
	size := c.getNumber("size", 4)
	s.self = protocol.MemberID(c.getNumber("self", 0))
	s.history = chaintest.New(c.t, 1, size)
	s.getCommittee().CheckpointBlocks = checkpointBlocks
	s.peers = make([]peer, size)
	s.blocks = newBlockTable(s.getCommittee().Base)
	s.disk = memoryfs.New()

	var flags []storage.Register
	if c.getText("disk") == "unverified" {
		flags = append(flags, groupcommit.RegisterUnverifiedGenesis)
	}
	identity := storage.Identity{ClusterID: s.getCommittee().ClusterID, Replica: s.self}
	require.NoError(c.t, storage.Format(s.disk, identity, flags...))
	s.startProcess()
}

// restartProcess discards the node's queued writes and its connections.
func (s *script) restartProcess(c command) {
	switch disk := c.getText("disk"); disk {
	case "":
	case "empty":
		s.disk = memoryfs.New()
	case "backup":
		s.disk = s.backup.Clone()
	default:
		c.Fatalf(c.t, "disk is %q, expected empty or backup", disk)
	}
	s.disk.Kill()
	for member := range s.peers {
		s.peers[member].isConnected = false
	}
	s.startProcess()
}

func (s *script) startProcess() {
	s.process = &process{script: s, sentMessages: map[sentMessage]bool{}}
	replica, err := node.Open(node.Config{
		Committee:   s.getCommittee(),
		Self:        s.self,
		FindSigner:  func(signing.PublicKey) signing.Signer { return s.getIdentity(s.self).Signer },
		Environment: s.process,
		FileSystem:  s.disk,
		Application: &chaintest.Application{},
		Tuning:      environment.NewDefaultTuning(len(s.peers)),
		Logger:      slog.New(slog.DiscardHandler),
		Observer:    node.Observer{OnMark: func(name string) { s.transcript.addEvent(s.now, name, "") }},

		StorageOptions: storage.Options{SegmentSize: 32 << 10},
	})
	require.NoError(s.t, err)
	s.process.node = replica
	replica.Start()
	s.sendPeriodicStatuses()
}

func (s *script) advanceTime(duration time.Duration) {
	deadline := s.now + duration
	for s.process.runNextTimer(deadline) {
	}
	s.now = deadline
}

// printStatus prints the fields of the node's status that the operands name.
func (s *script) printStatus(c command) {
	status := s.process.node.GetStatus()
	quarantined := []int{}
	for _, peer := range status.Peers {
		if peer.Quarantined {
			quarantined = append(quarantined, peer.ID)
		}
	}
	values := map[string]any{
		"state": status.State, "voting": status.Voting, "installed-view": status.View, "entered-view": status.EnteredView,
		"certified": status.LastCertified, "executed": status.LastExecuted, "checkpoint": status.Checkpoint,
		"transfers": status.StateTransfers, "equivocators": status.Equivocators, "quarantined": quarantined,
		"timeout": time.Duration(status.TimeoutMs * float64(time.Millisecond)).Round(time.Millisecond),
	}
	var fields []string
	for _, name := range c.listOperands() {
		value, isKnown := values[name]
		if !isKnown {
			c.Fatalf(c.t, "unknown status field %q", name)
		}
		fields = append(fields, fmt.Sprintf("%s=%v", name, value))
	}
	s.transcript.addLine(strings.Join(fields, " "))
}
