package server

import (
	"errors"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/server/frontend"
	"mirova.example/viewsync/internal/storage"
)

var errStopped = errors.New("the replica has stopped")

// Interceptor stands between the node and the outside world, so that fault tests can run a Byzantine
// replica whose code is not part of the product.
type Interceptor interface {
	environment.Environment
	// Start is called on the loop after the node has started.
	Start(submitRequests func([]*protocol.Request) (int, error))
	// AcceptMessage is called on the loop and reports whether the node receives message.
	AcceptMessage(from protocol.MemberID, message protocol.Message) bool
	// If IsForgingReplies, clients get ForgeReplies instead of the node's replies. Both are called concurrently.
	IsForgingReplies() bool
	ForgeReplies(requests []*protocol.Request) []protocol.Reply
}

// InterceptorFactory returns an Interceptor that acts through inner.
type InterceptorFactory func(inner environment.Environment, identity protocol.Identity) (Interceptor, error)

// startNode recovers the node from disk and starts it. It runs on the loop.
func (s *server) startNode(fileSystem storage.FileSystem) (err error) {
	var nodeEnvironment environment.Environment = s.loop
	if s.Intercept != nil {
		if s.interceptor, err = s.Intercept(s.loop, s.identity); err != nil {
			return err
		}
		nodeEnvironment = s.interceptor
	}
	if err := s.openArchive(); err != nil {
		return err
	}
	origin, err := loadClockOrigin(s.getClockPath())
	if err != nil {
		s.Logger.Warn("cannot load the clock origin, so only the peers can reveal a clock step", "error", err)
	}
	n, err := node.Open(node.Config{
		Committee: s.identity.Committee, Self: s.identity.Self,
		FindSigner: s.keys.findSigner, EpochProofs: s.epochs.Load().ListProofs(0),
		Environment: nodeEnvironment, FileSystem: fileSystem, Application: s.Application,
		Tuning: s.directory.Settings.Tuning, Logger: s.Logger, Archive: &s.archive, GetLoss: s.transport.GetLoss,
		VersionLimit: s.VersionLimit,
		GetReception: s.transport.GetReception,
		ClockOrigin:  origin, SaveClockOrigin: func(trusted time.Time) { s.clockOrigin.Store(&trusted) },
		Observer: node.Observer{OnExecuted: s.OnExecuted, OnReplies: s.routeReplies, OnMark: s.counters.countEvent, OnStage: s.counters.observeStage},
	})
	if err != nil {
		return err
	}
	s.node.Store(n)
	s.enterEpoch(n.GetEpochs())
	s.queries = s.newQueryHandler(n)
	n.Start()
	if s.interceptor != nil {
		s.interceptor.Start(n.SubmitRequests)
	}
	return nil
}

func (s *server) submitRequests(verified []*protocol.Request) (acceptedCount int, err error) {
	if s.isForgingReplies() {
		s.frontend.HandleReplies(s.interceptor.ForgeReplies(verified))
	}
	if !s.loop.runEvent(func() { acceptedCount, err = s.node.Load().SubmitRequests(verified) }) {
		return 0, errStopped
	}
	if errors.Is(err, node.ErrOverloaded) {
		err = frontend.ErrOverloaded
	}
	return acceptedCount, err
}

func (s *server) getSubmitTime() (delay, interval time.Duration) {
	s.loop.runEvent(func() { delay, interval = s.node.Load().GetSubmitTime() })
	return delay, interval
}

func (s *server) routeReplies(block protocol.ExecutedBlock, replies []protocol.Reply) {
	if !s.isForgingReplies() {
		s.frontend.HandleBlock(block, replies)
	}
}

func (s *server) isForgingReplies() bool {
	return s.interceptor != nil && s.interceptor.IsForgingReplies()
}
