package localcluster

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// Bounds on the pause between two rounds of status requests, which is the resolution of measurements.
const (
	pollInterval    = 20 * time.Millisecond
	maxPollInterval = 100 * time.Millisecond
)

// StartTimeout allows for the generation of many millions of accounts on a busy machine.
const StartTimeout = 2 * time.Minute

// WaitUntil polls the replicas in ids until check returns nil, and returns those samples. It fails if a
// replica exits by itself, or with the last error of check when ctx ends.
func (c *Cluster) WaitUntil(ctx context.Context, ids []int, check func([]Sample) error) ([]Sample, error) {
	return c.pollUntil(ctx, ids, statusTimeout, check)
}

// pollUntil is WaitUntil with a timeout for each round of requests.
func (c *Cluster) pollUntil(ctx context.Context, ids []int, roundTimeout time.Duration, check func([]Sample) error) ([]Sample, error) {
	lastErr := errors.New("no status received")
	for {
		if err := c.CheckProcesses(); err != nil {
			return nil, err
		}
		roundStart := time.Now()
		roundContext, cancel := context.WithTimeout(ctx, roundTimeout)
		samples := c.GetSamples(roundContext, ids)
		cancel()
		if ctx.Err() != nil {
			return nil, fmt.Errorf("%w: %w", context.Cause(ctx), lastErr)
		}
		if lastErr = check(samples); lastErr == nil {
			return samples, nil
		}
		// A slow round means a busy machine, which polling must not slow further.
		time.Sleep(max(pollInterval, min(time.Since(roundStart), maxPollInterval)))
	}
}

// WaitForView waits until every running replica is active in one view of at least minView, and returns
// the status of one of them.
func (c *Cluster) WaitForView(ctx context.Context, minView uint64) (Status, error) {
	return c.waitForAll(ctx, func(sample, first *Sample) error {
		if expected := max(minView, first.View); sample.View != expected {
			return fmt.Errorf("%s; expected view %d", sample, expected)
		}
		return nil
	})
}

// WaitForAgreement waits until every running replica is active and has executed the same last block with
// the same instruction count, and returns the status of one of them. The cluster must be idle.
func (c *Cluster) WaitForAgreement(ctx context.Context) (Status, error) {
	return c.waitForAll(ctx, func(sample, first *Sample) error {
		if sample.LastExecuted != sample.LastCommitted || sample.LastExecuted != first.LastExecuted ||
			sample.BlockHash != first.BlockHash || sample.ExecutedInstructions != first.ExecutedInstructions {
			return fmt.Errorf("%s, block hash %s, %d instructions; replica %d has sequence %d, block hash %s, %d instructions",
				sample, sample.BlockHash, sample.ExecutedInstructions,
				first.ID, first.LastExecuted, first.BlockHash, first.ExecutedInstructions)
		}
		return nil
	})
}

// waitForAll waits until every running replica is active and passes compare against the first of them.
func (c *Cluster) waitForAll(ctx context.Context, compare func(sample, first *Sample) error) (Status, error) {
	ids := c.ListRunning()
	if len(ids) == 0 {
		return Status{}, errors.Join(c.CheckProcesses(), errors.New("no replica is running"))
	}
	samples, err := c.WaitUntil(ctx, ids, func(samples []Sample) error {
		for index := range samples {
			sample := &samples[index]
			if sample.Err != nil || !sample.IsActive() {
				return fmt.Errorf("%s; expected active", sample)
			}
			if err := compare(sample, &samples[0]); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return Status{}, err
	}
	return samples[0].Status, nil
}
