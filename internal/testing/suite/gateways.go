package suite

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// The durations at a time scale of 1.
const (
	gatewayPeakDuration = 10 * time.Second
	gatewayCostDuration = 10 * time.Second
)

const (
	singleP50TargetMs = 40
	gatewayPeakTarget = 500_000
	// answerDeadline is that of an instant payment.
	answerDeadline = 7 * time.Second
	// The targets for a gateway's CPU time per payment, in microseconds.
	batchCostTarget  = 10
	repeatCostTarget = 15
	singleCostTarget = 60
	streamCostTarget = 25
)

// The gateway-cost part uses a cluster of four, in which only costPayer sends, and replica 1 leads.
const (
	costReplicaCount = 4
	costPayer        = 0
	costFollower     = 3
	// busiestMemberPercent is the busiest member's share of the standard load.
	busiestMemberPercent = 29
)

// requireGateways returns a part that skips measure for a build without gateways.
func requireGateways(measure func(*runner, context.Context) error) func(*runner, context.Context) error {
	return func(r *runner, ctx context.Context) error {
		if !r.build.HasGateways {
			fmt.Fprintln(r.Progress, "skipped: only the replicas of --binary run gateways")
			return nil
		}
		return measure(r, ctx)
	}
}

func (r *runner) measureGatewayLatency(ctx context.Context) error {
	batches := ProbeLoad{Rate: r.Rate, RequestSize: r.RequestSize, UsesGateways: true}
	single := ProbeLoad{Rate: r.Rate, RequestSize: 1, UsesGateways: true}
	return errors.Join(
		r.runLatencyProbe(ctx, "HTTP batches", batches, requireAtMost(p50TargetMs), p99TargetMs),
		r.runLatencyProbe(ctx, "Single HTTP payments", single, requireAtMost(singleP50TargetMs), singleP99TargetMs))
}

func (r *runner) measureGatewayPeak(ctx context.Context) error {
	uniform := ProbeLoad{RequestSize: r.RequestSize, UsesGateways: true, IsUniform: true}
	skewed := ProbeLoad{RequestSize: r.RequestSize, UsesGateways: true}
	_, uniformErr := r.runPeakProbe(ctx, "HTTP peak with equal senders", uniform, gatewayPeakDuration, gatewayPeakTarget)
	_, skewedErr := r.runPeakProbe(ctx, "HTTP peak with one busy firm", skewed, gatewayPeakDuration, gatewayPeakTarget)
	return errors.Join(uniformErr, skewedErr)
}

// measureGatewayOverload offers twice the peak, and counts the payments that are answered within answerDeadline.
func (r *runner) measureGatewayOverload(ctx context.Context) error {
	load := ProbeLoad{RequestSize: r.RequestSize, UsesGateways: true}
	peak, err := r.runPeakProbe(ctx, "Sustained HTTP peak", load, sustainedDuration, gatewayPeakTarget)
	if err != nil {
		return err
	}
	load.Rate = 2 * peak
	load.ShedsLoad = true
	probe, err := r.runProbe(ctx, load, sustainedDuration)
	if err != nil {
		return err
	}
	const name = "Twice the HTTP peak"
	timelyRate := float64(probe.CountSavedWithin(answerDeadline)) / probe.ElapsedSeconds
	r.result.addValue(fmt.Sprint(name, ": answered within ", answerDeadline), 100*timelyRate/float64(peak), "% of the peak", requireAtLeast(overloadTargetPercent))
	r.result.addValue(name+": p99", probe.P99Ms, "ms", nil)
	r.addHealth(name, probe)
	return nil
}

// measureGatewayCost measures the CPU time that a gateway spends on one payment sent and about one received:
// the time of its replica's process, less that of a follower whose gateway is idle.
func (r *runner) measureGatewayCost(ctx context.Context) error {
	batches := newCostLoad(r.Rate, r.RequestSize)
	batches.IDSeed = rand.Uint64() | 1
	return r.runOnNewCluster(ctx, costReplicaCount, func(ctx context.Context, cluster *localcluster.Cluster) error {
		const fillRequestSize = 1000
		for heldCount := int64(0); heldCount < int64(r.HeldIDCount); {
			probe, err := r.probeCluster(ctx, cluster, newCostLoad(0, fillRequestSize), r.scaleDuration(gatewayCostDuration))
			if err != nil {
				return err
			}
			heldCount += probe.Saved
		}
		for _, row := range []struct {
			name     string
			load     ProbeLoad
			isRepeat bool
			target   float64
		}{
			{"a payment in a batch", batches, false, batchCostTarget},
			{"a repeated payment in a batch", batches, true, repeatCostTarget},
			{"a single payment", newCostLoad(getShare(r.Rate, busiestMemberPercent), 1), false, singleCostTarget},
		} {
			probe, err := r.probeCluster(ctx, cluster, row.load, r.scaleDuration(gatewayCostDuration))
			if err != nil {
				return err
			}
			if probe.Saved == 0 || row.isRepeat && probe.Repeated != probe.Saved {
				return fmt.Errorf("cannot measure %s: %d payments were saved, of which %d were repeated", row.name, probe.Saved, probe.Repeated)
			}
			r.addGatewayCost(row.name, probe, row.target)
		}
		return nil
	})
}

// newCostLoad returns a load that only costPayer sends.
func newCostLoad(rate, requestSize int) ProbeLoad {
	return ProbeLoad{Rate: rate, RequestSize: requestSize, UsesGateways: true, IdleMembers: []int{1, 2, 3}}
}

func (r *runner) addGatewayCost(name string, probe *Probe, target float64) {
	gatewaySeconds := probe.CPUSeconds[costPayer] - probe.CPUSeconds[costFollower]
	r.result.addValue("Gateway CPU time of "+name, 1e6*gatewaySeconds/float64(probe.Saved), "µs", requireAtMost(target))
}

// measurePaymentStream measures the cost of a streamed payment as measureGatewayCost does, and then the standard load.
func (r *runner) measurePaymentStream(ctx context.Context) error {
	err := r.runOnNewCluster(ctx, costReplicaCount, func(ctx context.Context, cluster *localcluster.Cluster) error {
		load := newCostLoad(r.Rate, 1)
		load.UsesPaymentStreams = true
		probe, err := r.probeCluster(ctx, cluster, load, r.scaleDuration(gatewayCostDuration))
		if err == nil {
			r.addGatewayCost("a streamed payment", probe, streamCostTarget)
		}
		return err
	})
	// A gateway of v0.4.0 refuses the stream's query parameter before it reports the unknown route.
	if api.HasCode(err, api.CodeInvalidRequest) {
		fmt.Fprintln(r.Progress, "skipped: the gateways have no payment stream")
		return nil
	}
	load := ProbeLoad{Rate: r.Rate, RequestSize: 1, UsesGateways: true, UsesPaymentStreams: true}
	return errors.Join(err, r.runLatencyProbe(ctx, "Streamed payments", load, requireAtMost(p50TargetMs), p99TargetMs))
}
