package api

import (
	"mirova.example/viewsync/internal/protocol"
)

// The types of a StreamEvent.
const (
	EventPayment  = "payment"
	EventProgress = "progress"
	EventEnd      = "end"
	EventError    = "error"
)

// StreamEvent is one line of the payment stream.
type StreamEvent struct {
	Type string `json:"type"`
	// OrderedPayment is set in EventPayment.
	*OrderedPayment
	// NextSequence is set in EventProgress and EventEnd: every earlier block has been delivered.
	NextSequence protocol.Sequence `json:"next_sequence,omitzero"`
	// Cursor resumes the stream after this event. EventError has none.
	Cursor string `json:"cursor,omitempty"`
	// Message is set in EventError.
	Message string `json:"message,omitempty"`
}

// StreamPage is a part of the payment stream as one JSON document.
type StreamPage struct {
	Payments []*OrderedPayment `json:"payments"`
	// Cursor selects the next page.
	Cursor string `json:"cursor"`
	// IsLast means that the page reaches past every payment that was saved before the call.
	IsLast bool `json:"is_last"`
}
