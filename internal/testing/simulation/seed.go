package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/byzantine"
)

// ByzantinePolicy says whether a random run has faulty replicas.
type ByzantinePolicy string

// Policies. With ByzantineMixed, about half of the seeds have Byzantine replicas or twins.
const (
	ByzantineMixed  ByzantinePolicy = "mixed"
	ByzantineAlways ByzantinePolicy = "always"
	ByzantineNever  ByzantinePolicy = "never"
)

// Seed determines one random run completely.
type Seed struct {
	Number uint64
	// Size is the number of replicas. With 0, the seed chooses one, usually 4, 5 or 7.
	Size int
	// Byzantine defaults to ByzantineMixed.
	Byzantine ByzantinePolicy
}

// FormatReplayCommand returns the shell command that repeats the run.
func (s Seed) FormatReplayCommand() string {
	command := fmt.Sprintf("go run ./cmd/viewsync-simulate --first-seed %d --seed-count 1", s.Number)
	if s.Size != 0 {
		command += fmt.Sprintf(" --size %d", s.Size)
	}
	if s.Byzantine != "" && s.Byzantine != ByzantineMixed {
		command += fmt.Sprintf(" --liars %s", s.Byzantine)
	}
	return command + " --trace"
}

// RunSeed draws a cluster, a load and a subset of the fault kinds from seed, injects faults for a few
// seconds, ends them, and calls RequireRecovery. Byzantine replicas misbehave throughout. Trace may be nil.
func RunSeed(seed Seed, trace io.Writer) (Result, error) {
	config := generateConfig(seed)
	config.Trace = trace
	result, err := Run(config, func(s *Simulation) {
		s.tracef("size %d, Byzantine replicas %v, twins %v, checkpoint every %d blocks or %d bytes, network %+v, tuning %+v",
			config.Size, config.Byzantine, config.Twins, config.CheckpointBlocks, config.CheckpointBytes, config.Network, s.Tuning)
		load := generateLoad(s)
		s.StartLoad(load)
		s.RunFor(s.drawLatency(Latency{0, 400 * time.Millisecond}))
		injector := newFaultInjector(s)
		injector.run(s.drawLatency(Latency{time.Second, 6 * time.Second}))
		if s.drawEvent(0.3) && s.getPendingChange() == nil && !config.HasOperators {
			injector.requireProgressOfBareQuorum()
		}
		// A view change would hide a lost message that nobody resends. With correct leaders none is needed.
		s.FreezeViewTimers(!slices.ContainsFunc(s.processes, (*process).mayMislead) && s.drawEvent(0.7))
		s.WaitForRecovery()
		s.waitForLateDecisions()
		if s.drawEvent(0.3) {
			// One timeout lets the deadlines that began during the faults expire. A slow disk is a fault until
			// its last slow write has ended.
			s.RunFor(max(s.slowTasksEndAt-s.Now(), 0) + s.Committee.BaseTimeout)
			s.StartLoad(load)
			s.RequireStableLeaders(3 * s.Committee.BaseTimeout)
			s.StopLoad()
		}
		if s.Tuning.FreezeViewTimers {
			// ProveVoting may stop the leader. Without timers, only a refusal during contact with a quorum replaces it.
			s.waitForContact()
		}
		s.ProveVoting(injector.listRejoiners()...)
	})
	if err != nil {
		err = fmt.Errorf("seed %d (%d replicas, Byzantine replicas %v, twins %v) failed %w\nreplay: %s",
			seed.Number, config.Size, config.Byzantine, config.Twins, err, seed.FormatReplayCommand())
	}
	return result, err
}

func chooseOne[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func generateConfig(seed Seed) Config {
	const ms = time.Millisecond
	random := rand.New(rand.NewPCG(seed.Number, 1))
	config := Config{
		Seed:                 seed.Number,
		Size:                 chooseOne(random, 4, 4, 4, 4, 4, 4, 4, 4, 4, 5, 5, 5, 6, 7, 7, 7, 7, 7, 7, 10),
		CheckpointBlocks:     chooseOne[uint64](random, 1, 3, 8, 8, 20, 20, 50, 1000),
		CheckpointBytes:      chooseOne[uint64](random, 2<<10, 16<<10, 1<<30),
		ClientCount:          1 + random.IntN(3),
		RetryTimeout:         chooseOne(random, NoRetryTimeout, NoRetryTimeout, 1500*ms),
		ByzantineMessageRate: chooseOne(random, 20, 50, 200),
		Network: Conditions{
			Delay:          chooseOne(random, Latency{ms / 10, ms / 2}, Latency{ms / 10, 5 * ms}, Latency{8 * ms, 12 * ms}, Latency{ms, 30 * ms}),
			MaxRedialDelay: chooseOne(random, 0, 20*ms, 250*ms),
			ReorderRate:    chooseOne(random, 0, 0, 0.2),
			ReorderDelay:   10 * ms,
		},
		DurabilityCheckRate:     0.02,
		HasIncrementalSnapshots: seed.Number%2 == 1,
		// A run has epoch changes if it has spare machines.
		SpareCount: chooseOne(random, 0, 0, 0, 1, 2, 3),
		Version:    chooseOne(random, protocol.Version1, 0, 0, 0, 0, 0, 0, 0),
	}
	if random.IntN(10) == 0 {
		config.Resources = Resources{UplinkRate: 100 * Megabit, DownlinkRate: 100 * Megabit, DiskRate: 100 << 20, CPURate: 500 << 20}
		config.StateChunkCount, config.StateChunkSize = chooseOne(random, 8, 200), 256
	}
	if seed.Size != 0 {
		config.Size = seed.Size
	}
	generated := environment.NewDefaultTuning(config.Size)
	config.LaneWeight = generateTuning(rand.New(rand.NewPCG(random.Uint64(), 2)), &generated)
	config.HasOperators = config.SpareCount > 0 && seed.Number%4 >= 2
	if config.Version == protocol.Version1 || config.HasOperators {
		// An upgrade or a vote keeps the parameters, so they must be valid.
		config.LaneWeight = 0
	}
	config.AdjustTuning = func(tuning *environment.Tuning) { *tuning = generated }
	if hasByzantineReplicas := random.IntN(2) == 0; seed.Byzantine == ByzantineAlways || hasByzantineReplicas && seed.Byzantine != ByzantineNever {
		generateByzantineReplicas(random, &config, seed.Byzantine != ByzantineAlways)
	}
	return config
}

func generateTuning(random *rand.Rand, tuning *environment.Tuning) (laneWeight int) {
	tuning.BroadcastVotes = random.IntN(3) == 0
	tuning.ProposeEagerly = random.IntN(3) > 0
	tuning.PacingPercent = chooseOne(random, 0, tuning.PacingPercent)
	tuning.VerifyAllBatches = random.IntN(3) == 0
	tuning.DirectBytesPerSecond = chooseOne(random, 0, tuning.DirectBytesPerSecond)
	tuning.PipelineDepth = chooseOne(random, 1, 2, 4, tuning.PipelineDepth, environment.MaxPipelineDepth)
	tuning.BatchInterval = chooseOne(random, 0, tuning.BatchInterval, 20*time.Millisecond)
	tuning.BlockInterval = chooseOne(random, 0, tuning.BlockInterval, 20*time.Millisecond)
	laneWeight = chooseOne(random, 16<<10, 0)
	tuning.DirectBytesPerSecond = chooseOne(random, 0, tuning.DirectBytesPerSecond)
	return laneWeight
}

// generateByzantineReplicas makes up to f replicas faulty: often exactly f, often consecutive leaders, and often
// with the same behaviors. If mayBeOnlyTwins is false, at least one is a Byzantine replica.
func generateByzantineReplicas(random *rand.Rand, config *Config, mayBeOnlyTwins bool) {
	maxFaulty := (config.Size - 1) / 3
	count := chooseOne(random, maxFaulty, 1+random.IntN(maxFaulty))
	order := random.Perm(config.Size)
	if random.IntN(2) == 0 {
		// View 1 is led by replica 1, so these are the first leaders or nearly so.
		for index, first := 0, 1+random.IntN(2); index < len(order); index++ {
			order[index] = (first + index) % config.Size
		}
	}
	config.Byzantine = map[protocol.MemberID][]string{}
	behaviors, areColluding := generateBehaviors(random), random.IntN(2) == 0
	for index, replica := range order[:count] {
		if random.IntN(5) == 0 && (mayBeOnlyTwins || index > 0) {
			config.Twins = append(config.Twins, protocol.MemberID(replica))
			continue
		}
		if !areColluding {
			behaviors = generateBehaviors(random)
		}
		config.Byzantine[protocol.MemberID(replica)] = behaviors
	}
}

func generateBehaviors(random *rand.Rand) []string {
	names := slices.DeleteFunc(byzantine.ListBehaviors(), byzantine.IsDownloadBehavior) // They add nothing to flood-requests on unlimited links.
	random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	return names[:1+random.IntN(4)]
}

// generateLoad keeps the total request rate independent of the number of clients.
func generateLoad(s *Simulation) Load {
	random, config := s.random, &s.config
	if config.Size <= 7 && s.Committee.LaneWeight >= protocol.MaxBatchWeight && random.IntN(200) == 0 {
		// This is enough weight for the mempool to count as busy.
		return Load{Interval: Latency{0, 4 * time.Millisecond * time.Duration(config.ClientCount)}, Window: 64, MaxExtraInstructions: 999}
	}
	meanInterval := chooseOne(random, 15*time.Millisecond, 40*time.Millisecond, 40*time.Millisecond, 100*time.Millisecond, 700*time.Millisecond)
	return Load{
		Interval:             Latency{0, 2 * meanInterval * time.Duration(config.ClientCount)},
		Window:               chooseOne(random, 1, 4, 16),
		MaxExtraInstructions: random.IntN(4),
		PaddingSize:          chooseOne(random, 0, 0, 90),
	}
}
