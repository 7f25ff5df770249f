package checker

import (
	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/protocol"
)

// disposition says whether an ordered request must execute, or why it must not.
type disposition string

const (
	mustExecute     disposition = "next in its session"
	alreadyExecuted disposition = "already executed"
	orderedEarly    disposition = "ahead of its turn"
	sessionNotOpen  disposition = "outside any open session"
	sessionControl  disposition = "a session request"
)

// sessionTable applies the exactly-once rule to ordered requests.
type sessionTable struct {
	keys map[protocol.KeyID]*keySessions
	// clock orders the uses of sessions, for eviction.
	clock uint64
}

type keySessions struct {
	highest uint64
	open    map[uint64]*openSession
}

type openSession struct{ executedCount, lastUse uint64 }

func (t *sessionTable) applyRequest(request *protocol.Request) disposition {
	key := t.keys[request.Key]
	if key == nil {
		key = &keySessions{open: map[uint64]*openSession{}}
		t.keys[request.Key] = key
	}
	t.clock++
	session := key.open[request.Session]
	switch request.Kind {
	case protocol.RequestOpen, protocol.RequestFence:
		key.registerSession(request, t.clock)
		return sessionControl
	case protocol.RequestClose:
		if session != nil && request.Number <= session.executedCount+1 {
			delete(key.open, request.Session)
		}
		return sessionControl
	}
	switch {
	case session == nil:
		return sessionNotOpen
	case request.Number <= session.executedCount:
		return alreadyExecuted
	case request.Number > session.executedCount+1:
		return orderedEarly
	}
	session.executedCount++
	session.lastUse = t.clock
	return mustExecute
}

func (k *keySessions) registerSession(request *protocol.Request, now uint64) {
	if request.Session <= k.highest {
		return
	}
	if request.Kind == protocol.RequestFence {
		clear(k.open)
	}
	k.highest = request.Session
	k.open[request.Session] = &openSession{lastUse: now}
	if len(k.open) > execution.MaxSessionsPerKey {
		oldest := request.Session
		for number, session := range k.open {
			if session.lastUse < k.open[oldest].lastUse {
				oldest = number
			}
		}
		delete(k.open, oldest)
	}
}
