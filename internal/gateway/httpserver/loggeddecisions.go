package httpserver

import (
	"sync"

	"mirova.example/viewsync/internal/gateway/audit"
	"mirova.example/viewsync/payment"
)

// loggedGenerationSize bounds the memory of loggedDecisions to about 16 MiB.
const loggedGenerationSize = 1 << 16

// loggedDecision is one subject of an audit line.
type loggedDecision struct {
	tokenName   string
	action      audit.Action
	reservation payment.Position
}

// loggedDecisions holds the latest decisions whose audit lines are written, so that their repeats add no line.
// It is safe for concurrent use.
type loggedDecisions struct {
	mutex sync.Mutex
	// previous is dropped when current has reached loggedGenerationSize.
	current, previous map[loggedDecision]struct{}
}

func (l *loggedDecisions) hasDecision(decision loggedDecision) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, isCurrent := l.current[decision]
	_, isPrevious := l.previous[decision]
	return isCurrent || isPrevious
}

func (l *loggedDecisions) addDecisions(decisions map[loggedDecision]bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.current == nil || len(l.current) >= loggedGenerationSize {
		l.previous = l.current
		l.current = map[loggedDecision]struct{}{}
	}
	for decision := range decisions {
		l.current[decision] = struct{}{}
	}
}
