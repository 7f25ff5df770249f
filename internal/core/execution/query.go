package execution

import (
	"errors"
	"fmt"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
)

var errStateNotLoaded = errors.New("the replica has not loaded its state")

// Query answers a query from the holder of key, on the state after the block at sequence. It is safe
// for concurrent use with every other method.
func (e *Executor) Query(key protocol.KeyID, query []byte) (answer []byte, sequence protocol.Sequence, err error) {
	querier, isQuerier := e.application.(application.Querier)
	if !isQuerier {
		return nil, 0, errors.New("the application answers no queries")
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch committee := e.state.committee; {
	case committee == nil:
		return nil, 0, errStateNotLoaded
	case key.IsParticipant() && int(key-protocol.FirstParticipantKey) >= len(e.state.participantKeys.keys),
		!key.IsParticipant() && (int(key) >= len(committee.ClientKeys) || committee.ClientKeys[key].IsRetired):
		return nil, 0, fmt.Errorf("client key %d is retired or unknown", key)
	}
	failure := callApplication("Query", func() { answer, err = querier.Query(e.getContext(key), query) })
	if len(answer) > application.MaxAnswerSize {
		failure = fmt.Errorf("%w: Query returned %d bytes, expected at most %d", ErrApplication, len(answer), application.MaxAnswerSize)
	}
	if e.recordFailure(failure) != nil {
		return nil, 0, ErrApplication
	}
	return answer, e.state.sequence, err
}
