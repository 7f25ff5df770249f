package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/support/wait"
)

// BeginHandover prepares for the removal of member, also during Offer. Other sessions take over its share of
// the load, and payments to its accounts may find them blocked or reassigned. It returns once the member
// has no request in flight.
func (g *Generator) BeginHandover(ctx context.Context, member int) error {
	for _, s := range g.streams {
		if s.member != member {
			continue
		}
		g.isHandedOver[s.source.member].Store(true)
		s.mutex.Lock()
		s.isSuspended = true
		s.mutex.Unlock()
		for s.pendingCount.Load() > 0 {
			if err := wait.Sleep(ctx, time.Millisecond); err != nil {
				return err
			}
		}
	}
	return nil
}

// CompleteHandover resumes the load of member with the keys of successor, which now owns its accounts.
func (g *Generator) CompleteHandover(ctx context.Context, member, successor int) error {
	successorClient, err := g.addClient(successor)
	if err != nil {
		return err
	}
	for _, opened := range g.clients {
		if leaver, isClient := opened.(*client.Client); isClient && leaver.Member() == member {
			leaver.Close()
		}
	}
	for _, s := range g.streams {
		if s.member != member {
			continue
		}
		options := g.options.Session
		if s.origin != member {
			options.Origin = &s.origin
		}
		session, err := successorClient.OpenSession(ctx, options)
		if err != nil {
			return err
		}
		s.mutex.Lock()
		s.member, s.sender, s.isSuspended = successor, sessionSender{session}, false
		s.mutex.Unlock()
	}
	return nil
}

// sendRequest sends the next request of preferred or, during its handover, of another stream.
func (g *Generator) sendRequest(preferred *stream, dueTime time.Time, onDone func()) error {
	for s := preferred; ; s = g.streams[rand.IntN(len(g.streams))] {
		if s.mutex.Lock(); !s.isSuspended {
			err := s.sendRequest(g.recorder, dueTime, onDone)
			s.mutex.Unlock()
			return err
		}
		s.mutex.Unlock()
	}
}
