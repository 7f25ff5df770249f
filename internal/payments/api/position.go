package api

import (
	"fmt"
	"strconv"
	"strings"

	"mirova.example/viewsync/internal/protocol"
)

// FormatPosition returns position as SEQUENCE-INDEX, which is also its clearing system reference in ISO 20022.
func FormatPosition(position Position) string {
	return strconv.FormatUint(uint64(position.Sequence), 10) + "-" + strconv.FormatUint(uint64(position.Index), 10)
}

// ParsePosition is the inverse of FormatPosition.
func ParsePosition(text string) (Position, error) {
	sequenceText, indexText, _ := strings.Cut(text, "-")
	sequence, sequenceError := strconv.ParseUint(sequenceText, 10, 64)
	index, indexError := strconv.ParseUint(indexText, 10, 32)
	if sequenceError != nil || indexError != nil || sequence == 0 {
		return Position{}, fmt.Errorf("position is %.60q, expected SEQUENCE-INDEX with a sequence from 1, such as 5-0", text)
	}
	return Position{Sequence: protocol.Sequence(sequence), Index: uint32(index)}, nil
}

// GetReceiptPath returns the path of the receipt of the payment at position.
func GetReceiptPath(position Position) string { return "/v1/receipts/" + FormatPosition(position) }

// Position locates an instruction in the cluster's order.
type Position struct {
	Sequence protocol.Sequence `json:"sequence"`
	// Index counts the instructions that the block executed before this one.
	Index uint32 `json:"index"`
}

// Precedes reports whether p is earlier than other.
func (p Position) Precedes(other Position) bool {
	return p.Sequence < other.Sequence || p.Sequence == other.Sequence && p.Index < other.Index
}

// GetNext returns the position directly after p.
func (p Position) GetNext() Position { return Position{Sequence: p.Sequence, Index: p.Index + 1} }
