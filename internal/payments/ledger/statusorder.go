package ledger

import "encoding/binary"

// statusOrder holds, for each account whose status was set from version 4 on, the highest read sequence of those changes.
type statusOrder struct {
	// encoded is the list of statusOrderEntry in order of the first change, so that a capture only copies bytes.
	encoded []byte
	// offsets maps an account to its Sequence in encoded.
	offsets map[uint32]int
}

type statusOrderEntry struct {
	Account  uint32
	Sequence uint64
}

// raiseSequence stores sequence for account, and reports whether it exceeds the stored one.
func (o *statusOrder) raiseSequence(account uint32, sequence uint64) bool {
	offset, exists := o.offsets[account]
	if !exists {
		if o.offsets == nil {
			o.offsets = map[uint32]int{}
		}
		o.encoded = binary.LittleEndian.AppendUint32(o.encoded, account)
		offset, o.offsets[account] = len(o.encoded), len(o.encoded)
		o.encoded = binary.LittleEndian.AppendUint64(o.encoded, 0)
	}
	stored := binary.LittleEndian.Uint64(o.encoded[offset:])
	binary.LittleEndian.PutUint64(o.encoded[offset:], max(stored, sequence))
	return sequence > stored
}

func (o *statusOrder) appendEncoding(buffer []byte) []byte {
	return append(appendValue(buffer, uint32(len(o.offsets))), o.encoded...)
}

func (d *stateDecoder) decodeStatusOrder(o *statusOrder) {
	for _, entry := range decodeList[statusOrderEntry](d) {
		o.raiseSequence(entry.Account, entry.Sequence)
	}
}
