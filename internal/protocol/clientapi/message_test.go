package clientapi

import (
	"bytes"
	"errors"
	"testing"

	"mirova.example/viewsync/internal/protocol"
)

var sampleHeader = SubmitHeader{Stream: 1, Attempt: 2, FirstNumber: 3}

func listSampleMessages() []Message {
	request := &protocol.Request{Key: 2, Session: 5, Number: 3, InstructionCount: 1, Payload: protocol.AppendItem(nil, []byte("pay"))}
	return []Message{
		&Ping{}, &Announce{Size: 70000}, &Submit{SubmitHeader: sampleHeader, Requests: []*protocol.Request{request}},
		&Refusal{SubmitHeader: sampleHeader, IsOverloaded: true}, &Subscribe{Stream: 1, Session: 5, FirstNumber: 3}, &Unsubscribe{Stream: 1},
		&Replies{Stream: 1, Replies: []protocol.Reply{{Key: 2, Session: 5, Number: 3, Sequence: 9, Results: []byte{1, 0}}}},
		&Query{ID: 7, Payload: []byte("question")}, &Response{ID: 7, IsLast: true, Data: []byte("answer")},
		&Schedule{SubmitHeader: sampleHeader, Delay: 12, Interval: 14},
	}
}

func TestEveryTruncationIsMalformed(t *testing.T) {
	for _, message := range listSampleMessages() {
		frame := Encode(message)
		if _, err := Decode(frame); err != nil {
			t.Errorf("%T: %v", message, err)
		}
		for size := range frame {
			if _, err := Decode(frame[:size]); !errors.Is(err, protocol.ErrMalformed) {
				t.Errorf("%T cut to %d bytes: error = %v, expected ErrMalformed", message, size, err)
			}
		}
	}
}

func TestGetReplySizeMatchesTheEncoding(t *testing.T) {
	reply := &protocol.Reply{Results: make([]byte, 5)}
	if actual, expected := GetReplySize(reply), len(protocol.Encode(reply)); actual != expected {
		t.Fatalf("GetReplySize = %d, expected %d", actual, expected)
	}
}

func FuzzDecode(f *testing.F) {
	for _, message := range listSampleMessages() {
		f.Add(Encode(message))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		header, hasHeader := PeekSubmitHeader(frame)
		message, err := Decode(frame)
		if err != nil {
			return
		}
		if !bytes.Equal(Encode(message), frame) {
			t.Fatalf("%T does not encode to the frame that it was decoded from", message)
		}
		if submit, isSubmit := message.(*Submit); isSubmit != hasHeader || isSubmit && submit.SubmitHeader != header {
			t.Fatalf("PeekSubmitHeader = %v, %v for %+v", header, hasHeader, message)
		}
	})
}
