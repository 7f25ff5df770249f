package participants

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/server"
	"mirova.example/viewsync/internal/testing/byzantine"
)

const (
	correctReplica, byzantineReplica = "correct-replica", "byzantine-replica"
	// A Byzantine replica logs these once it has misbehaved in each way.
	hiddenPaymentMessage, forgedReplyMessage = "hid a payment", "forged a reply"
)

// TestMain runs a replica or a group of gateways if it has the arguments of getReplicaCommand or getGatewayCommand.
func TestMain(m *testing.M) {
	var err error
	switch {
	case len(os.Args) == 3 && (os.Args[1] == correctReplica || os.Args[1] == byzantineReplica):
		err = runReplica(os.Args[2], os.Args[1] == byzantineReplica)
	case len(os.Args) > 4 && os.Args[1] == gatewayGroup:
		err = runGatewayGroup(os.Args[2], os.Args[3], os.Args[4:])
	default:
		m.Run()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// getReplicaCommand makes the last f of replicaCount replicas Byzantine.
func getReplicaCommand(replicaCount int) func(id int, directory string) []string {
	return func(id int, directory string) []string {
		if isByzantine(id, replicaCount) {
			return []string{os.Args[0], byzantineReplica, directory}
		}
		return []string{os.Args[0], correctReplica, directory}
	}
}

func isByzantine(id, replicaCount int) bool { return id >= replicaCount-(replicaCount-1)/3 }

func runReplica(path string, isByzantine bool) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	directory, err := config.LoadDirectory(path)
	if err != nil {
		return err
	}
	correct, err := ledgerconfig.NewLedger(directory)
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	options := server.Options{Application: correct, Logger: logger}
	if isByzantine {
		options.Application = &byzantineLedger{correct, sync.OnceFunc(func() { logger.Info(hiddenPaymentMessage) })}
		options.Intercept = func(inner environment.Environment, identity protocol.Identity) (server.Interceptor, error) {
			return byzantine.New(inner, byzantine.Config{
				Identity: identity, Behaviors: []string{"false-replies"}, OnFirstAction: func(string) { logger.Info(forgedReplyMessage) },
			})
		}
	}
	server.TuneGarbageCollector()
	return server.Run(ctx, directory, options)
}

// byzantineLedger executes correctly, and gives false answers to queries. All Byzantine replicas give the same ones.
type byzantineLedger struct {
	*ledger.Ledger
	reportHiddenPayment func()
}

// AppendLinks hides the payments of every other block from their payees.
func (l *byzantineLedger) AppendLinks(links []application.Link, result []byte, sequence uint64) []application.Link {
	links = l.Ledger.AppendLinks(links, result, sequence)
	if len(links) == 2 && sequence%2 == 0 {
		l.reportHiddenPayment()
		return links[:1]
	}
	return links
}

// Query gives some participants the answer for another one.
func (l *byzantineLedger) Query(caller application.Context, query []byte) ([]byte, error) {
	if caller.Member%4 == 1 {
		caller.Member--
	}
	return l.Ledger.Query(caller, query)
}
