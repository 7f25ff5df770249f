package localcluster

import (
	"cmp"
	"context"

	"mirova.example/viewsync/internal/tools/bench"
)

// RunUnderLoad offers rate instructions per second for as long as scenario runs, then waits for the
// outstanding answers. The caller should check Result.Err.
func RunUnderLoad(ctx context.Context, options bench.Options, rate int, scenario func(context.Context) error) (*bench.Result, error) {
	generator, err := bench.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	loadContext, stopLoad := context.WithCancel(ctx)
	offerErrors := make(chan error)
	go func() { offerErrors <- generator.Offer(loadContext, bench.Load{Rate: rate}) }()
	scenarioErr := scenario(ctx)
	stopLoad()
	offerErr := <-offerErrors

	// After a failed scenario the cluster may have no quorum, so the answers are not awaited.
	drainContext := ctx
	if scenarioErr != nil {
		drainContext = loadContext
	}
	result, err := generator.Finish(drainContext)
	return result, cmp.Or(scenarioErr, offerErr, err)
}
