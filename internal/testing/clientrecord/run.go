package clientrecord

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/payment"
)

// progressTimeout bounds a step that hangs. It is not a speed goal.
const progressTimeout = time.Minute

// Options describe one run.
type Options struct {
	// Seed determines the choices of every client, proxy and fault. The timing of the processes still varies.
	Seed uint64
	// Duration is the length of the fault phase.
	Duration time.Duration
	// Directory must exist. It receives the data and the logs of the processes.
	Directory string
	// Binary is the viewsync under test, and ReleaseBinary that of the last release.
	Binary, ReleaseBinary string
	Builds                Builds
	Clients               []ClientKind
	// HasParticipants makes both banks of RunInstant participants.
	HasParticipants bool
	// FailsDisks replaces the process faults with failPayerDisk.
	FailsDisks bool
	// hasRealDays replaces dayLength and windowDays with the defaults of init.
	hasRealDays bool
	// isInstant gives a second bank gateways too, and routes all connections to replicas through partitionProxies.
	isInstant bool
}

// Builds says how many processes start from Options.ReleaseBinary.
type Builds struct {
	// One released replica keeps the cluster on the protocol version of its release.
	ReleasedReplicaCount int
	ReleasedGatewayCount int
	// Upgrades replaces the released processes during the fault phase.
	Upgrades bool
}

func (o *Options) selectBinary(isReleased bool) string {
	if isReleased {
		return o.ReleaseBinary
	}
	return o.Binary
}

// environment is the state that the clients, proxies and faults of one run share.
type environment struct {
	options    Options
	deployment deployment
	recorder   recorder
	seeds      *rand.Rand
	// faultPhase ends when faults stop. The proxies then deliver all that they hold.
	faultPhase context.Context
	// firstDay is the business day at the start of the run.
	firstDay struct {
		Date      string
		CloseTime time.Time `json:"close_time"`
	}
}

// Run starts a deployment, and records its clients under faults. It returns an error if a process fails, or if a
// client cannot pay at each gateway once the faults have stopped. The record is then incomplete, but never nil.
func Run(ctx context.Context, options Options) (*Record, error) {
	e := newEnvironment(options)
	err := e.runPhases(ctx)
	return &e.recorder.record, errors.Join(err, e.deployment.Close())
}

func newEnvironment(options Options) *environment {
	e := &environment{options: options, seeds: rand.New(rand.NewPCG(options.Seed, 0))}
	e.recorder.startTime = time.Now()
	e.recorder.record.WindowDays = windowDays
	if options.Builds.ReleasedGatewayCount > 0 {
		e.recorder.record.UpgradeTime = math.MaxInt64
	}
	return e
}

// newRandom returns a generator that Options.Seed and the number of earlier calls determine. It is not safe for concurrent use.
func (e *environment) newRandom() *rand.Rand { return rand.New(rand.NewPCG(e.seeds.Uint64(), 0)) }

// startDeployment returns once a gateway responds.
func (e *environment) startDeployment(ctx context.Context) error {
	if err := e.deployment.start(ctx, &e.options); err != nil {
		return err
	}
	gateway := e.deployment.gateways[gatewayCount-1]
	return retryUntilSuccess(ctx, func() error { return gateway.readJSON(ctx, "/v1/business-day", &e.firstDay) })
}

func (e *environment) runPhases(ctx context.Context) error {
	if err := e.startDeployment(ctx); err != nil {
		return err
	}
	gateway := e.deployment.gateways[gatewayCount-1]
	clientError := e.runClients(ctx)
	historyError := retryUntilSuccess(ctx, func() error { return e.readHistory(ctx, gateway) })
	balanceError := retryUntilSuccess(ctx, func() error { return e.readBalances(ctx, gateway) })
	return errors.Join(clientError, historyError, balanceError, e.readProtocolVersion(ctx))
}

func (e *environment) readProtocolVersion(ctx context.Context) error {
	return retryUntilSuccess(ctx, func() error {
		sample := e.deployment.cluster.GetSamples(ctx, []int{replicaCount - 1})[0]
		e.recorder.record.ProtocolVersion = sample.ProtocolVersion
		if sample.Err != nil || !sample.IsActive() {
			return fmt.Errorf("the last replica is not active: %v", &sample)
		}
		return nil
	})
}

func (e *environment) runClients(ctx context.Context) error {
	faultPhase, endFaultPhase := context.WithCancel(ctx)
	e.faultPhase = faultPhase
	injector := faultInjector{environment: e, random: e.newRandom(), gateways: e.deployment.gateways[:]}
	var clients errgroup.Group
	countsByKind := map[string]int{}
	for index, kind := range e.options.Clients {
		c := newClient(kind, index, startProxy(e, e.newRandom()), e.newRandom())
		c.proxy.usesKeepAlive = kind.usesKeepAlive
		indexInKind := countsByKind[kind.name]
		countsByKind[kind.name]++
		clients.Go(func() error {
			defer c.proxy.Close()
			return c.run(ctx, indexInKind)
		})
	}
	clients.Go(func() error {
		e.alternateSettlementAgent()
		return nil
	})
	err := injector.runSchedule()
	endFaultPhase()
	return errors.Join(err, clients.Wait())
}

// getDate returns the date that is dayOffset days after the current business day, by the wall clock.
func (e *environment) getDate(dayOffset int) string {
	elapsedDays := int((time.Since(e.firstDay.CloseTime) + dayLength) / dayLength)
	return formatDay(parseDay(e.firstDay.Date) + elapsedDays + dayOffset)
}

func (e *environment) readHistory(ctx context.Context, gateway *gatewayProcess) error {
	body, err := gateway.readPath(ctx, "/v1/stream")
	if err != nil {
		return err
	}
	var history []Entry
	for line := range bytes.Lines(body) {
		var event struct {
			Type string
			Entry
		}
		if err := json.Unmarshal(line, &event); err != nil {
			return err
		}
		switch event.Type {
		case "payment":
			history = append(history, event.Entry)
		case "end":
			e.recorder.record.History = history
			return nil
		}
	}
	return fmt.Errorf("the stream of %v has no end event", gateway)
}

func (e *environment) readBalances(ctx context.Context, gateway *gatewayProcess) error {
	record := &e.recorder.record
	record.OpeningBalances = map[string]int64{}
	record.ClosingBalances = map[string]int64{}
	for _, account := range []payment.Account{debtorAccount, creditorAccount} {
		var response struct{ Balance string }
		if err := gateway.readJSON(ctx, "/v1/accounts/"+account.ID, &response); err != nil {
			return err
		}
		balance, err := parseAmount(response.Balance)
		if err != nil {
			return err
		}
		record.OpeningBalances[account.ID] = account.Balance
		record.ClosingBalances[account.ID] = balance
	}
	return nil
}

// retryUntilSuccess returns the last error of step if no call succeeds within progressTimeout.
func retryUntilSuccess(ctx context.Context, step func() error) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	for {
		err := step()
		if err == nil || ctx.Err() != nil {
			return err
		}
		sleepFor(ctx, retryDelay)
	}
}

// parseAmount returns the minor units of a decimal with two fractional digits.
func parseAmount(text string) (int64, error) {
	return strconv.ParseInt(strings.Replace(text, ".", "", 1), 10, 64)
}

const secondsPerDay = 24 * 60 * 60

// parseDay returns the number of days from 1970-01-01 to date, or 0 if date is empty or invalid.
func parseDay(date string) int {
	parsed, err := time.Parse(time.DateOnly, date)
	if err != nil {
		return 0
	}
	return int(parsed.Unix() / secondsPerDay)
}

func formatDay(day int) string {
	return time.Unix(int64(day)*secondsPerDay, 0).UTC().Format(time.DateOnly)
}
