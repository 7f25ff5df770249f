package payment

import "encoding/binary"

// KindQueryUndatedAgents is only a query. Replicas of v0.5.0 take it for a malformed instruction.
const KindQueryUndatedAgents Kind = 0x27

// UndatedAgent is a member that has saved an undated funding or defunding which the ledger has evicted, or may evict.
type UndatedAgent struct {
	Member uint16
	// LastSequence is a block after which Member has no undated record, or the block of the query if that is earlier.
	LastSequence uint64
}

// AppendQueryUndatedAgents appends a query for the other members that are an UndatedAgent, up to block lastSequence. Only the
// settlement agent gets the response of EncodeUndatedAgents.
func AppendQueryUndatedAgents(buffer []byte, lastSequence uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, byte(KindQueryUndatedAgents)), lastSequence)
}

// DecodeQueryUndatedAgents is the inverse of AppendQueryUndatedAgents.
func DecodeQueryUndatedAgents(query []byte) (lastSequence uint64, isValid bool) {
	if len(query) != 9 || Kind(query[0]) != KindQueryUndatedAgents {
		return 0, false
	}
	return binary.LittleEndian.Uint64(query[1:]), true
}

// EncodeUndatedAgents returns the kind of the query, and the fields of each agent.
func EncodeUndatedAgents(agents []UndatedAgent) []byte {
	return appendFixedValue([]byte{byte(KindQueryUndatedAgents)}, agents)
}

// DecodeUndatedAgents is the inverse of EncodeUndatedAgents. It returns ErrMalformed for any other data.
func DecodeUndatedAgents(data []byte) ([]UndatedAgent, error) {
	agentSize := binary.Size(UndatedAgent{})
	if len(data)%agentSize != 1 || Kind(data[0]) != KindQueryUndatedAgents {
		return nil, ErrMalformed
	}
	agents := make([]UndatedAgent, len(data)/agentSize)
	_, err := binary.Decode(data[1:], binary.LittleEndian, agents)
	return agents, err
}
