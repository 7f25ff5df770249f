package simulation

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Envelope is a message between the processes at two addresses. The message must not be modified.
type Envelope struct {
	From, To protocol.MemberID
	Message  protocol.Message
}

// Match selects messages. An empty field matches everything.
type Match struct {
	From, To  []protocol.MemberID
	Kinds     []protocol.Kind
	Predicate func(Envelope) bool
}

// MatchKinds selects the messages of kinds.
func MatchKinds(kinds ...protocol.Kind) Match { return Match{Kinds: kinds} }

// MatchPhase selects the votes and the certificates of phase, among those of kinds if any are given.
func MatchPhase(phase protocol.Phase, kinds ...protocol.Kind) Match {
	return Match{Kinds: kinds, Predicate: func(envelope Envelope) bool {
		switch message := envelope.Message.(type) {
		case *protocol.Vote:
			return message.Phase == phase
		case *protocol.Certificate:
			return message.Phase == phase
		}
		return false
	}}
}

// SentBy returns m restricted to senders.
func (m Match) SentBy(senders ...protocol.MemberID) Match {
	m.From = senders
	return m
}

// SentTo returns m restricted to receivers.
func (m Match) SentTo(receivers ...protocol.MemberID) Match {
	m.To = receivers
	return m
}

func (m *Match) matches(envelope Envelope) bool {
	return isListed(m.Kinds, envelope.Message.Kind()) && isListed(m.From, envelope.From) && isListed(m.To, envelope.To) &&
		(m.Predicate == nil || m.Predicate(envelope))
}

func isListed[T comparable](list []T, value T) bool {
	return len(list) == 0 || slices.Contains(list, value)
}

// Filter acts on matching messages when they are sent, before any cut or loss. Filters apply in the
// order of their creation, and the first that drops, holds or delays a message ends the search.
type Filter struct {
	// Matched lists the messages that have reached the filter and matched.
	Matched []Envelope

	network *network
	match   Match
	// take reports whether the filter took the message, which transmit passes on.
	take func(envelope Envelope, transmit func()) bool
	held []func()
}

func (f *Filter) intercept(envelope Envelope, transmit func()) bool {
	f.Matched = append(f.Matched, envelope)
	return f.take(envelope, transmit)
}

func (s *Simulation) addFilter(match Match, take func(Envelope, func()) bool) *Filter {
	filter := &Filter{network: &s.network, match: match, take: take}
	s.network.filters = append(slices.Clip(s.network.filters), filter)
	return filter
}

// Drop discards matching messages.
func (s *Simulation) Drop(match Match) *Filter {
	return s.addFilter(match, func(Envelope, func()) bool { return true })
}

// Hold keeps matching messages until the filter is removed.
func (s *Simulation) Hold(match Match) (filter *Filter) {
	filter = s.addFilter(match, func(_ Envelope, transmit func()) bool {
		filter.held = append(filter.held, transmit)
		return true
	})
	return filter
}

// Delay adds delay to matching messages.
func (s *Simulation) Delay(match Match, delay time.Duration) *Filter {
	return s.addFilter(match, func(_ Envelope, transmit func()) bool {
		s.After(delay, transmit)
		return true
	})
}

// Record lists matching messages in Filter.Matched and lets them pass.
func (s *Simulation) Record(match Match) *Filter {
	return s.addFilter(match, func(Envelope, func()) bool { return false })
}

// OnNext calls callback once, directly after the event that sends the next matching message.
func (s *Simulation) OnNext(match Match, callback func(Envelope)) (filter *Filter) {
	filter = s.addFilter(match, func(envelope Envelope, _ func()) bool {
		filter.Remove()
		s.After(0, func() { callback(envelope) })
		return false
	})
	return filter
}

// Remove ends the filter and sends the messages that it holds.
func (f *Filter) Remove() {
	// The copy keeps a running iteration over the filters valid.
	f.network.filters = slices.DeleteFunc(slices.Clone(f.network.filters), func(other *Filter) bool { return other == f })
	for _, transmit := range f.held {
		transmit()
	}
	f.held = nil
}

// RemoveFilters removes every filter.
func (s *Simulation) RemoveFilters() {
	for _, filter := range s.network.filters {
		filter.Remove()
	}
}
